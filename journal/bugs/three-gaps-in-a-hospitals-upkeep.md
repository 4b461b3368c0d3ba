# Three gaps in a hospital's upkeep of its jobs

**Found by.** Independent tests of the hospital's tools and of faults under load. The first gap was found by reading.

**How it showed.** An emptied mirror stayed without a closed job for up to a day. After a lost disk, `export` lacked the code
of a job that the hospital had declined. And two quick changes of `max_total_label_epsilon` made the job count as failing.

**Cause.** Only the daily check looked at the mirror. Only jobs that could still train had their code fetched. A process ends
at a new total so that `serve` can check it, and that counted as an error.

**Fix.** `serve` lists each job's files in the mirror every 30 s, and repairs the job if one has gone. It keeps the code of
every job in which the hospital had a turn. It starts a process again at once, and counts no error, if the total has changed
meanwhile.

**Test.** The tests of an emptied mirror, of the code and of a new total in `tests/installation/test_upkeep.py`.

**Cost.** One listing of the mirror for each job every 30 s.
