# One failed system call broke a pool of threads, or ended the copying of a job's log

**How it showed.** It was found by reading, and shown with calls that fail once. After a failed `setpriority`, a pool
refused all work. Work for which no thread could be started was reported as failed, and was done later all the same.
After one failed read, `serve` copied no more of a job's log, and so missed its error.

**Cause.** A `ThreadPoolExecutor` is broken for good if its initialiser raises, and it queues work before it starts a
thread. The thread that copies the log caught no error of a read.

**Fix.** A thread that cannot lower its priority works at the usual one. Work whose caller has had an error is skipped.
A failed read of a job's output is tried again.

**Test.** `tests/contracts/test_threads.py`

**Cost.** None.
