# A patient who was named in two ways could be on both sides

**How it showed.** One study had a patient in the table, and another had only the same DICOM `PatientID` or folder. They
counted as two patients.

**Cause.** An overruled ID was forgotten.

**Fix.** An overruled ID still links studies, unless it is overruled by several different patients, as `ANONYMOUS` would
be. Capitals no longer count.

**Test.** `tests/scans/test_sides.py`: `test_a_patient_who_is_named_in_two_ways_is_one_patient`.

**Cost.** None.
