# One hostile server could make a hospital's `verify` use unlimited memory

**How it showed.** A server told of snapshot 2,147,483,647, and `verify` began to make that many objects. A feed without
end, or a vast count of studies, did the same, and other false facts ended in a traceback.

**Cause.** The checking commands read a feed without the guards that the node has. A second server's feed only had to be
a prefix of the liar's.

**Fix.** `audit/sources/telling.py` checks each fact as it comes, and bounds the whole feed by the size of the job. A
server that tells of the impossible is not believed, and another is asked. Both servers must confirm the whole feed, or
the result is that it could not be checked. The fuzzer now spoils the feeds, logs and histories that the checks read.

**Test.** `tests/audit/test_hostile_feed.py`, and `tests/fuzzing/checks.py`.

**Cost.** A true feed with more than 200,000 facts, plus four for each of the hospital's steps, could not be checked from
its kit. A hospital of the main job has 625 to 5,625 steps, so that took some 200,000 refused steps. The bound now also grows by one fact for each line of the
hospital's own history, so only a hospital that has lost its history can meet it (`test_a_long_spell_of_refused_steps_can_be_checked`).

An operator's checks copied a log without an end in the same way. They now stop with status 3 once the copy would take
half of the free memory (`tests/audit/test_passing_faults.py`,
`test_a_log_without_an_end_cannot_use_all_of_the_operators_memory`).
