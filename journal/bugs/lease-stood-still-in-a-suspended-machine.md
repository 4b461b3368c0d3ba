# A lease stood still while its server's virtual machine was suspended

**How it showed.** With a lease of 4 s, 11 steps were saved 13 to 23 s after their activations had left, by the time of
day. The machine had stood still, and only its time of day had made up for that.

**Cause.** A hypervisor can hide a pause from `CLOCK_BOOTTIME`, which was the only clock of a lease.

**Fix.** A server notes at the grant how far its time of day is ahead of that clock. If that has grown by the time of
the `Seal`, the difference counts against the lease. A time of day that is set back changes nothing.

**Test.** In `tests/trunk/test_proposals.py`: `test_a_lease_runs_while_only_the_time_of_day_does` and
`test_a_server_notices_that_its_time_of_day_is_set_forward`.

**Cost.** When a server's time of day is set forward by more than a lease, its open steps are refused and trained again.
`test_steps_are_saved_while_clocks_are_a_day_out` had demanded that no jump costs a lease, which rules out any fix, since
the server sees the same in both cases. It now allows the one open step at each jump forward, and nothing else.

**A pause that neither clock shows** stayed open for three releases. The hospital must be away too, as it otherwise has the step refused after 2 s of silence. A server now also
reads another machine's clock, before the grant and after the `Save` (`trunk/passes/clocks.py`), and the `Seal` has the lesser time. That costs each step one round trip to the nearest other machine.
[The design](../one-wrong-server.md#a-suspended-machine) has the options, and `tests/simulation/test_unseen_faults.py` has the tests.

**What is left.** If all the servers' machines are suspended together, and no time of day shows it, no server can know of the pause. The step is then saved late, but once and everywhere, and nobody has
been told that it was refused. The same holds if the machine that is asked was suspended too. A pause of under half a second can go unseen, and then makes a step late by less than that.
