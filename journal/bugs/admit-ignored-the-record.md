# On one machine, `admit` ignored what had trained the starting weights

**How it showed.** A tester of the fixes found it. A hospital that was admitted under a new name held out 20 pictures
that had all trained the trunk. One that was admitted under its old name refused such studies only when it started,
which ended the run for everyone.

**Cause.** Only the hospitals of the job file were given the pictures of all, and `admit` checked the studies without
any record.

**Fix.** `admit` gives the hospital that record, and checks its studies against it.

**Test.** `test_a_hospital_is_not_admitted_with_trained_studies_held_out` in `tests/scans/test_inherited_models.py`.

**Cost.** None.
