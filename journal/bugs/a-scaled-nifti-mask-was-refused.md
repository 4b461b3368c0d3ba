# A NIfTI mask of floats was refused if it had its scan's header

**How it showed.** A tester of the clients and connectors found it. The error said that the mask had the value 1.00002.

**Cause.** nibabel scales floats into the header's integers.

**Fix.** A mask of scaled integers is rounded if all its values are within one of its steps of whole numbers.

**Test.** `test_a_mask_of_floats_may_be_saved_with_its_scans_header` in `tests/scans/test_masks.py`.

**Cost.** None.

**Tried and failed.** We first rounded any mask within 0.01 of whole numbers. A tester of that fix showed that it read a
task's map of small densities as empty (`test_a_map_of_small_values_is_not_rounded`).
