# A job that was cancelled during a theft waited again after the revocation

**How it showed.** A thief with an operator's key offered a job with the highest attempt. The true operator then submitted
a job, and cancelled it. After the next revocation, that job was no longer cancelled.

**Cause.** The operator signed an attempt above the ceiling, which all nodes read as the ceiling. The cancellation named the
attempt as it was read. The revocation raised the ceiling, and so changed the attempt.

**Fix.** A node signs no counter above the ceiling.

**Test.** `tests/installation/test_after_a_revocation.py`:
`test_a_job_that_is_cancelled_during_a_theft_stays_so_after_the_revocation`.

**Cost.** None.
