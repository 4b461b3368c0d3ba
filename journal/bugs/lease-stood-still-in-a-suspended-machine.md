# A lease stood still while its server's virtual machine was suspended (open in part)

**How it showed.** With a lease of 4 s, 11 steps were saved 13 to 23 s after their activations had left, by the time of
day. The machine had stood still, and only its time of day had made up for that.

**Cause.** A hypervisor can hide a pause from `CLOCK_BOOTTIME`, which was the only clock of a lease.

**Fix.** A server notes at the grant how far its time of day is ahead of that clock. If that has grown by the time of
the `Seal`, the difference counts against the lease. A time of day that is set back changes nothing. A pause that
neither clock shows by then cannot be known to the server, and is still not counted.

**Test.** In `tests/trunk/test_proposals.py`: `test_a_lease_runs_while_only_the_time_of_day_does` and
`test_a_server_notices_that_its_time_of_day_is_set_forward`.

**Cost.** When a server's time of day is set forward by more than a lease, its open steps are refused and trained again.
`test_steps_are_saved_while_clocks_are_a_day_out` had demanded that no jump costs a lease, which rules out any fix, since
the server sees the same in both cases. It now allows the one open step at each jump forward, and nothing else.

**What is left.** The simulator shows the pause that neither clock sees, in `tests/simulation/test_unseen_faults.py`. The hospital must be
away too, as it otherwise has the step refused after 2 s of silence. The step is then saved late, but once and everywhere, and nobody has
been told that it was refused. Another machine's clock could show the pause of one server. If all machines are suspended together, no
node can know of it, so no complete fix exists. We did not build the partial one.

We looked again at whose clock could serve, by reading. etcd puts no time on an entry. It can expire a lease of its own, but it renews every lease at each change of leader, so
that bounds nothing. The coordinator drops a silent server, so a server could refuse all steps from before its present link. That would refuse the open steps at every
failover, and still miss a pause that is too short to break the link. The coordinator could instead tell the server how long it was silent. That costs no sound step,
but it misses the same short pauses, and a suspended host that holds both servers.
