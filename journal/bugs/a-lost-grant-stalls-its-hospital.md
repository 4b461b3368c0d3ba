# A grant that was lost on a cut link stalled its hospital

**Who found it.** An independent test of the step protocol.

**How it showed.** With `in_flight = 1`, a hospital saved nothing for 30 s, although it reached two idle servers.

**Cause.** An `Ask` names no step, so the hospital had nothing to have refused. The server kept the credit, which counted against `in_flight`.

**Fix.** The server takes back an unused grant once its hospital has been silent for `timing.silence_s`. It adds the time of the hospital's
other steps in flight, up to 10 s, as keepalives may wait behind those on a thin link. Eight cuts on real processes then cost at most 2.3 s.

**Test.** `test_a_grant_that_is_lost_on_a_cut_link_does_not_stall_its_hospital` in `tests/simulation/test_cut_links.py`.

**Cost.** A hospital that is paused for 2 s just after a grant has that step refused, although its lease has time left.
