# etcd dropped a change of members that followed another at once

**How it showed.** `test_two_members_commit_nothing_while_a_third_changes_its_id` hung for 11 minutes in one of three full runs.
The members' logs said nothing. We suspected the slow leader's hand-over, and a task that swallowed its cancellation. Both guesses were wrong.

**Cause.** The write-ahead logs showed it. The cluster committed throughout, in one term. Entry 72 removes a stand-in, and entry 75, which
should remove the parked ID, is empty. etcd answers a change just before its Raft counts it as applied. Raft turns a change that arrives
in that moment into an empty entry, and etcd never answers it. Beside two busy loops, 1 of 111 admissions hung so, with etcd 3.4.23.

The test calls `be_admitted` with no deadline. A real member has one, so it lost up to 6 s and tried again.

**Fix.** The gateway commits a write before each change. That write commits only after the leader has finished the change before it.
The test that hung is unchanged.

Two members that change their IDs at once can still lose a request. With four real members, 3 of 16 changes that we sent in pairs waited for
the whole deadline of 6 s. The gateway now gives a change up once three later writes have overtaken it, and the member tries again. That took
0.79 s at most, for 7 dropped changes of 16. A slow cluster delays those writes too, so it loses no change in this way.

**Test.** `test_no_change_of_members_is_dropped_for_following_another_at_once` in `tests/ledger/test_gateway.py`, against a stand-in.

**Cost.** Six more calls in each join, each on a new connection.
