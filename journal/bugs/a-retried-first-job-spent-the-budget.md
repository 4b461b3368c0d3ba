# `retry` spent the budget of a hospital that never joined the first job

**Found by.** An independent test of the queue, by reading.

**How it showed.** The first job had failed before a hospital joined it, and that hospital trained in a later job. After `retry`,
the first job counted towards the hospital's total, although its policy refused that job. An unprotected first job thus spent
everything.

**Cause.** The hospital's note that it had never joined held for one attempt, because a backup with that note could hide a later
attempt.

**Fix.** The note holds until the hospital itself takes it back. A hospital with the note puts a sealed approval of the first job
into the queue before it starts that job, so no backup can hide it. The note is also made if the policy refuses the first job.

**Test.** `test_a_retried_first_job_counts_only_once_the_site_is_about_to_join_it` in `tests/installation/test_consent.py`.

**Cost.** Such a hospital waits for the ledger once, also under `start`.
