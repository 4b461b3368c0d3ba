# Commands on several closed jobs all failed

**Found by.** An independent test of the queue.

**How it showed.** Two `export` commands of one operator, or three hospitals' `evaluate`, all ended with "has not
reopened this job yet".

**Cause.** A caller's second wish replaced its first after 5 s, and a third job ended the oldest after 30 s. Both ended
processes that were still starting.

**Fix.** Wishes wait in line. A job's turn counts only from when it answers, and doubles if it is cut short. A
hospital's command waits up to four minutes for a job that is starting.

Our first version let one caller with many wishes end the turn of another, which a second reader of the changed test
found. A caller that has a place can now take only its own. A command also gave up if the server changed over to its
network just as a long wait ended, so its patience now counts from its first failure.

**Test.** `tests/installation/test_closed_jobs.py`, `test_every_wish_is_fulfilled_however_long_each_takes`. It comes
with a new `test_no_caller_can_keep_others_from_a_closed_job`, as the old one demanded the replacement after 5 s.
