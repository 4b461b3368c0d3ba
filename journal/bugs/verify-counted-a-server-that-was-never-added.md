# `verify` counted a server that was started and never added

**How it showed.** In an independent test under load, the operator's `verify` noted too few replicas of a sound job. By the code, a real shortage would have been only a note too.

**Cause.** Every server that answered counted as one of the job's. Such a server never settles, so the job seemed to be still repairing.

**Fix.** Only the servers in the job's log count, and those that keep a closed job.

**Test.** `test_a_server_that_was_started_and_never_added_unsettles_nothing` in `tests/audit/test_keepers.py`.
