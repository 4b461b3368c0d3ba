# A grey mask with a palette was read by its indices

**How it showed.** Such a mask had its classes exchanged. One with three channels of 16 bits was all background.

**Cause.** Pillow's array has the indices in the one case, and the high bytes in the other.

**Fix.** A palette of greys is applied, and all 16 bits are read. A palette of colours still gives its indices.

**Test.** `tests/scans/test_masks.py`: `test_a_grey_mask_is_read_by_its_greys_however_it_is_stored`.

**Cost.** None.
