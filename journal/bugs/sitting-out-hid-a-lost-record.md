# On one machine, sitting a run out hid a retired hospital's lost record

**How it showed.** A tester of the fixes found it. The hospital returned in a third run with a larger held-out share,
and 17 of the 25 studies that it held out had trained the trunk.

**Cause.** `run` looked only at the hospitals of the new job, and only one run back.

**Fix.** Each run passes on a note of the lost record. `run` and `admit` refuse that hospital.

**Test.** `test_nor_can_it_after_it_has_sat_a_run_out` in `tests/scans/test_inherited_models.py`.

**Cost.** None.
