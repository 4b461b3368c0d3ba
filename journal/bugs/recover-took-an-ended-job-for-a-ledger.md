# `recover` said that the ledger works, of a job that had ended

**How it showed.** A tester of the core found it. The ledger of a later job was lost, and the operator gave `recover`
the alliance's folder. The command exited with 0, and said that the ledger works.

**Cause.** That folder is the first job's, whose servers are ready without a ledger once it is closed.

**Fix.** `recover` says that the job has ended, and where a later job's folder is.

**Test.** `tests/ledger/test_recovery_rules.py`: `test_a_job_that_has_ended_says_nothing_of_the_running_jobs_ledger`.

**Cost.** None.
