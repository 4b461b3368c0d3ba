# One cut link took a job's turn away

**Found by.** An independent test of the queue.

**How it showed.** A hospital could not reach one of three servers while it got ready. That server ended the job's turn.

**Cause.** Each server went by the calls that it had had itself.

**Fix.** The servers tell each other how long ago each hospital called.

**Test.** `tests/installation/test_giving_way.py`, `test_a_job_keeps_its_turn_unless_its_hospital_is_absent`.
