# A job that was slow to start kept all others from beginning

**Found by.** An independent test of the queue.

**How it showed.** One job's code stalled at the servers. Another hospital's job still waited after 150 s.

**Cause.** A job whose process had not said how much memory it needs counted as having no room beside it.

**Fix.** It counts as having room. If it later says otherwise, the later job gives up its turn, and is not opened beside
it on a guess again.

**Test.** `tests/installation/test_giving_way.py`,
`test_a_job_makes_way_for_an_earlier_one_that_was_slow_to_say_what_it_needs`. One row of the test before it demanded the
bug, and was changed.
