# A replaced member's old machine still voted, so two members could commit

**How it showed.** A member's old machine woke just after the new machine's etcd had been promoted. An entry was
committed on those two and one other member, and was lost with that member's next disk.

**Cause.** Parking an ID does not silence its etcd, which dials the others itself. Between the promotion and the removal
of the old ID, two of five voters were one member's. The model checked only that there were four voters.

**Fix.** A stand-in, under which no etcd runs, holds the vote. The old ID is removed before the new one is added, and no
etcd starts if the cluster lists another ID of its member that could have one. A stand-in's address names the IDs that
it replaces, so a process can finish what an earlier one began. Otherwise a sixth voter would stop the cluster.
`spec/member_ids.pml` now also checks that at most one etcd of a member votes, and finds the old order as a planted bug.

**Test.** `tests/ledger/test_member_ids.py::test_two_etcds_of_a_member_never_both_vote_wherever_its_processes_die`, and
`tests/test_spec.py`.

**Cost.** A join takes six changes of membership instead of four.
