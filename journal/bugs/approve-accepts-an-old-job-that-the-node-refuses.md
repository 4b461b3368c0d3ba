# Open: `approve` accepts a protected job of 0.3.0 that the hospital then refuses

**Found by.** An independent test of the operator's tools.

**How it shows.** Release 0.3.0 offered a protected job. After the upgrade, a hospital with a blank label approved the job, and its
process [refused it](blank-cells-gave-the-labels-away.md). No tensor left, but the job's ε stayed counted. The same job, submitted
again, was then above `max_total_label_epsilon`.

**Cause.** `approve` does not count blanks and copies, as that needs every scan decoded and the studies divided. And a job counts once
it has begun, because a lost disk could hide what the hospital has sent.

**What was tried.** No fix was built. To look only at the table would miss the copies, and would refuse a job for a blank that is held
out. To discount the job would make the total too low after a restore. As it is, the total is too high, which is the safe side.

**Test.** `test_nor_is_an_earlier_job_that_would_show_a_blank` in `tests/scans/test_doubtful_tables.py`, which is expected to fail.
