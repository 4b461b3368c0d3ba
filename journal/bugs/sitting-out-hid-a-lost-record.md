# On one machine, sitting a run out hid a retired hospital's lost record

**How it showed.** A tester of the fixes found it. The hospital returned in a third run with a larger held-out share,
and 17 of the 25 studies that it held out had trained the trunk.

**Cause.** `run` looked only at the hospitals of the new job, and only one run back.

**Fix.** At first, each run passed on a note of the lost record. [A new name got past it](a-new-name-got-past-a-lost-record.md),
so `run` now refuses the second run already.

**Test.** `test_nor_can_others_as_they_may_have_its_studies` in `tests/scans/test_inherited_models.py`.

**Cost.** None.
