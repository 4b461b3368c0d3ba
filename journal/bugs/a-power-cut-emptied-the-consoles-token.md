# The console did not start again after a power cut

**How it showed.** An independent test of power cuts and failing calls found it. A cut soon after the first start left
an empty token, which the next start refused.

**Cause.** The token was written in place, and not synced.

**Fix.** It is written like a key, and an empty file counts as none.

**Test.** The test of an empty token in `tests/operating/test_trying_again.py`.

**Cost.** None.
