# A failed job's mirror was never written again

**How it showed.** A tester of the core found it. Under `serve`, a job that had been pruned failed. A hospital's mirror
was emptied, and only the copies of the finished jobs were written again. When the state disk was lost later, so were the
hospital's weights, and `retry` could not go on. The same happened with the two losses in the other order.

**Cause.** A hospital's `serve` looked after only the jobs that have a final snapshot.

**Fix.** It keeps every closed job that it takes part in, as a trunk server does. For one without a final snapshot it runs
`hospital --unfinished`, which mends the state folder and the mirror from each other, and needs no code, study or server.
It does so when the job stops, when `serve` starts, when the state disk is replaced, and once a day. Its log lists the job
as being repaired until that has worked. A running job in which the hospital is done is kept like a finished one.

**Test.** `tests/installation/test_unfinished_jobs.py`.

**Cost.** The mirror of such a job is written anew once a day. If the mirror cannot be reached, the next try is ten minutes later.

**Tried and failed.** Nothing.
