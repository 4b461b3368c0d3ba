# A retired hospital lost its earlier snapshots with its state disk

**Found by.** An independent reading of the runbook.

**How it showed.** A retired hospital lost its state disk. A job that started from an earlier snapshot then failed
there.

**Cause.** The servers compute nothing for a retired hospital, and the hospital sealed only its last snapshot.

**Fix.** A hospital that has left a job seals every snapshot, and goes on mending its state folder and its mirror from
each other. That did not help a hospital which had lost its only copy before, so [the servers now help it too](a-retired-hospital-was-not-helped.md).

**Test.** `tests/installation/test_upkeep.py`, `test_a_hospital_that_no_server_will_help_seals_every_snapshot`.

**Cost.** One more file among the credentials for each snapshot.
