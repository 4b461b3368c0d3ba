# The NIfTI mask of a 2D scan could be upside down

**How it showed.** A mask whose rows ran the other way, as after dcm2niix, had no overlap with its structure.

**Cause.** The position of a single slice was dropped as it was read.

**Fix.** If both files have a position, the mask is turned onto the scan. If it runs in other directions and does not
lie on the scan, it is refused. The identity matrix counts as no position.

**Test.** `tests/scans/test_masks.py`: `test_a_flat_mask_is_turned_onto_its_scan`.

**Cost.** None.
