# A short cut of the operator's link made `replay` report a lost sum

**How it showed.** An independent test under load found it. `replay` exited with status 1 although nothing was lost.

**Cause.** A fetch that failed counted as "this server lacks the sum" if the server answered again just afterwards.

**Fix.** A sum is lost only if every server has said that it lacks it. Otherwise the check is incomplete, and exits with status 3.

**Test.** `test_a_sum_is_lost_only_if_every_server_has_said_so` in `tests/audit/test_keepers.py`.
