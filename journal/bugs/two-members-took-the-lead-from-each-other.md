# Two members with a slow link took the lead from each other for ever

**How it showed.** We found it by reading, and then with simulated members. With 200 ms between the leader and one follower, and quick
links elsewhere, the lead changed hands 36 times in every 200 s. Nothing is lost, but commits wait during each hand-over.

**Cause.** A follower times the members only from its own end. So each end of the link finds the other far slower than the rest, and
rested for only 10 s after taking the lead.

**Fix.** The rest doubles whenever a member takes the lead again soon after it. The other two members can still relieve a leader that
is really slow.

**Test.** `test_two_members_with_a_slow_link_take_the_lead_ever_less_often` in `tests/ledger/test_slow_leader.py`.

The test with real members in that file had a race. It could see the new leader before the hand-over was logged, slow that one
instead, and later take the old line for a new one. It now waits for the line, and counts only new ones.
