# A hospital that was left out of the middle job of a chain could not rebuild the last

**How it showed.** A tester of the fixes found it. It had no mirror, and lost its disk. It could also decline the first
job, and so lose the way back.

**Cause.** Whether a hospital needs an earlier job was asked only of the jobs in which it still takes part, and only one
job back.

**Fix.** `Queue.is_needed_by` follows the chain.

**Test.** `test_a_job_is_needed_through_a_later_one_that_the_site_was_left_out_of` in
`tests/installation/test_retired_heirs.py`.

**Cost.** None.
