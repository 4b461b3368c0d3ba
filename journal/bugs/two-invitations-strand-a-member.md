# Two invitations at once stranded a member for 16 s

**How it showed.** In one of six [renewals on real processes](../renewal-pause.md#the-hospitals-gap), two members invited at once, and a guest accepted
the invitation that failed. It joined the others only after 16 s. They committed meanwhile, but the loss of one of them would have stopped training.
Nothing is lost by it.

**Cause.** A member invites at once if its name is the first among those whose disks it has seen. So ledger-1 may begin just before ledger-0 has read its
disk. All hosts ask ledger-3 first, and it accepts ledger-1's invitation. But ledger-0 needs only two guests, and may still win ledger-2 and ledger-1 itself.

ledger-3 then runs an etcd whose cluster never begins. Such an etcd does not say which cluster it is in, so its member cannot see that the others
commit in another. `_until_stalled` in `ledger/member/process.py` takes it for one that lags, and waits for four times `MEMBER_PATIENCE_S`.

**In the simulator.** With the two invitations timed so, the member votes again after 16.2 to 16.4 s, in twelve seeds. Of 30 renewals that were
left to themselves, one had two hosts, and none stranded a member.

**Fix.** While the others commit, a member waits for one patience, and not four, if the etcd that it was invited to start has neither answered nor voted. Giving up an etcd is always safe.
As a trial, that took 4.2 to 4.4 s in six seeds.

**Cost.** A fourth etcd that is only slow to start is given up, and its member joins as a learner instead.

**Test.** `test_all_members_vote_soon_after_two_have_invited_at_once` in `tests/simulation/test_known_delays.py`.
