# A retired hospital lost its earlier snapshots with its state disk

**Found by.** An independent reading of the runbook.

**How it showed.** A retired hospital lost its state disk. A job that started from an earlier snapshot then failed
there.

**Cause.** The servers compute nothing for a retired hospital, and the hospital sealed only its last snapshot.

**Fix.** A hospital that has left a job seals every snapshot, and goes on mending its state folder and its mirror from
each other. The servers still compute nothing for it, as a retired hospital must not go on using the trunk. So a
hospital that loses its only copy before it is retired cannot get those weights back. The runbook had promised that, and
now says so.

**Test.** `tests/installation/test_upkeep.py`, `test_a_hospital_that_no_server_will_help_seals_every_snapshot`.

**Cost.** One more file among the credentials for each snapshot.
