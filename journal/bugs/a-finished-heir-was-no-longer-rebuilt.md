# A hospital that had been retired from one job could no longer rebuild its model of the next

**How it showed.** A tester of the fixes found it. It had no mirror, lost its machine, and restored old credentials. Its
studies had never changed.

**Cause.** [An earlier fix](a-retired-hospitals-lost-record-counted-as-empty.md) demanded the first job's record of
studies even for a job that had finished.

**Fix.** A finished job is rebuilt without it, since the rebuild shows whether the studies are divided as they were. A
later job still refuses to begin.

**Test.** `test_a_finished_job_is_rebuilt_without_it_but_no_later_one_begins` in `tests/installation/test_heirs.py`.

**Cost.** If that job is still running, such a hospital cannot go on in it without a mirror or a later backup.
