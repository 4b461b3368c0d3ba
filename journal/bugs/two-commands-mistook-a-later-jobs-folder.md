# `admit` and `verify` mistook a later job's folder

**Who found it.** An independent test of operations.

**What happened.** `admit` on a later job asked for a line under `admitted` that the alliance file already had. On gathered kits, `verify` exited with 2 because a hospital that the job
had never invited had not approved its code.

**The cause.** A later job's node files have no `admitted`, as only the first job can admit. And every hospital with a node file in the job's folder had a say on the code.

**The fix.** `admit` says that only the first job takes a newcomer. An uninvited hospital has a say only if no invited one is in the folder, so a job still cannot escape the policy of a single kit.

**The test.** `tests/installation/test_later_job_folders.py`.
