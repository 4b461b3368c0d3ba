# A hospital that shared its evaluation never said that it was done

**Found by.** An independent test of the hospital's tools.

**How it showed.** With `share_evaluation`, `serve` ran the job's process and `evaluate` in turn until the servers stopped
waiting for it.

**Cause.** [An earlier fix](damage-was-noted-as-whole.md) compares the state folder before and after `evaluate`. Reading the
records leaves SQLite's index and an empty journal there, which counted as a change. Any command that read a closed job's
records had that job checked again, for the same reason.

**Fix.** The folder's digest leaves out those two files, which hold no data.

**Test.** `test_a_command_that_only_reads_the_records_leaves_the_job_whole` in `tests/installation/test_upkeep.py`.

**Cost.** None.
