# With `retire_after_s`, an absent majority was no longer retired (open in part)

**Who found it.** A comparison of the promises with those of release 0.3.0.

**How it showed.** A job waited for ever if most of its hospitals had lost power, had never come, or had been stopped before the
present coordinator was elected.

**Cause.** [An earlier fix](a-running-hospital-was-retired-as-absent.md) took every absent majority for a cut of the servers' own
link, unless the coordinator itself had seen those programs end.

**Fix.** Two more facts now rule out such a cut. Each server's port remembers when and how each hospital last left, so any coordinator can tell that the last departure was a
hang-up. And a hospital that no port has seen, and that never joined the job, has not fallen silent. A coordinator also forgets what
it saw in an earlier term, as the hospital may have come back since.

**What is left.** Most hospitals vanish without closing a connection. The servers then get the very same
packets as behind a cut uplink with one hospital beside them, so no rule can be right in both cases. Retiring cannot be undone, and
waiting can, so the job waits and `status` says what to do. We thought through four guesses. We built the first, and took it out again after a second reading:

| guess | whom it would retire wrongly |
|---|---|
| Servers in two named zones that hear each other are not behind one link (9e9dff26). | All others, if a cloud's zones share one gateway. The simulator showed that. |
| Two connected hospitals show that the link works. | All others, if two sites of one trust share a campus with the servers. |
| A connection from a public address has crossed the link. | All others, if the campus has public addresses. |
| Hospitals that fell silent at different times were not cut off together. | All others, if a hospital beside the servers restarts during the cut. |

A majority that was stopped counts as silent too, if the coordinator has changed since and a server has restarted or is down.

**Test.** In `tests/simulation/test_retiring.py`, `test_a_majority_that_left_before_the_job_is_retired_unless_it_fell_silent` and
`test_a_majority_that_has_lost_power_is_retired`, which is expected to fail. Also `tests/installation/test_roll.py`.

**Cost.** A server's report has one more field.
