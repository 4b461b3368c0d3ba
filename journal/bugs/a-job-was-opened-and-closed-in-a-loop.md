# Two servers opened and closed a job in a loop

**How it showed.** By reading, and then in a test. A job gives up its turn when it has kept the ledger from being trimmed for 8,000
entries. A server that had restarted within those entries opened the job again at once, and the first server would have closed it
again. The job was never closed for long enough to be kept, and each round used up notices of both certificates.

**Cause.** Each server judged by its own count whether the job might open again, and that count begins when the server starts.

**Fix.** The `Close` gives the reason. No `Open` then counts until the job is kept or retried, or the ledger is recovered.

**Test.** `test_a_job_that_stores_nothing_while_another_fills_the_ledger_waits_until_it_is_kept`, in
`tests/installation/test_giving_way.py`.
