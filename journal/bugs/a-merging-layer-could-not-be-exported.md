# A layer that merges in `eval` could not be exported

**How it showed.** An independent test of users' models found it. `export` blamed random constants, or ended in a `KeyError`.

**Cause.** The search for the last bias put the very network into `eval` whose weights were then written.

**Fix.** The search uses a twin.

**Test.** `tests/learning/test_every_pass.py`.

**Cost.** One more build of the network.
