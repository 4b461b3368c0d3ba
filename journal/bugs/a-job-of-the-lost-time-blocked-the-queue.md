# After a restore, a job that had finished since the backup blocked the queue

**Found by.** An independent test of the operator's tools.

**How it showed.** The job was open again, with steps left. Its hospital logged that its work was done, and never connected.
The job neither failed nor gave up its turn, so the next job never began.

**Cause.** A hospital that had finished believed its own disk, and asked no server. Its `serve` kept calling, so it was not
absent either. A `serve` that had been retired in the lost time did the same from memory.

**Fix.** If a server says that the job is under way, a finished hospital asks for news once, with the chain hash that it last
heard. It then stops with `a log that differs`, like any other hospital, so the job fails and the queue goes on. `rewind` and
`retry` continue the job. `serve` also forgets what it had concluded about the jobs whenever its queue is replaced.

We did not rewind by ourselves, as that sets a finished model aside on the servers' word.

**Test.** `tests/simulation/test_finished_in_a_lost_time.py`, and the last two tests of
`tests/installation/test_restored_queue.py`.

**Cost.** One more request when a finished hospital restarts in an open job.
