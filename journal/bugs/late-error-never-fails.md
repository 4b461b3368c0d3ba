# A job whose error took over 30 s to appear blocked the queue for ever

**How it showed.** Each hospital stopped after 45 s, because every step overran its lease, and was started again for
ever. `jobs` showed the job as running.

**Cause.** `serve` forgot a process's errors once the next process had lived for 30 s.

**Fix.** It forgets them only once the job has also saved a step since that process started.

**Test.** `tests/installation/test_duties.py`,
`test_errors_that_are_slow_to_come_count_unless_steps_are_saved_between_them`.

**Cost.** A node that has been mended counts as failing until the job saves its next step.
