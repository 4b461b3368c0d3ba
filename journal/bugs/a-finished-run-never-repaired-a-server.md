# A finished `run` never repaired a trunk server

**Found by.** An independent test of the storage.

**How it showed.** One of three servers lost its folder. `run` said that it had already finished, and `verify` failed
from then on.

**Cause.** `run` looked only at the hospitals' files.

**Fix.** It also makes the checks of `verify` on the servers' folders, and starts the nodes if they find anything. If a
sum is on no disk, it stops with that reason, as the servers would wait for ever.

**Test.** `tests/audit/test_a_finished_run_that_lacks_something.py`, the last two tests.

**Cost.** `run` on a finished run reads all the servers' files once.
