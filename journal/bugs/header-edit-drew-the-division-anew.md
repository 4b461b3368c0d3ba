# Correcting one `PatientID` drew the whole division anew

**How it showed.** After one header was corrected, only 4 of a run's 20 held-out studies were still held out, and
`evaluate` blamed files that had not changed.

**Cause.** The division was drawn at every start, by the groups' places in the list. A draw by ID would still move the
corrected study.

**Fix.** Once a hospital has joined, its record of sides overrules the draw. A drawn study that turns out to be a
trained patient's is left out of both sides, with a warning.

**Test.** `tests/scans/test_sides.py`: `test_a_header_may_be_edited_during_a_run`.

**Cost.** A change of `scans.held_out_share` in a node file takes effect only in the next job.
