# A grey mask with a palette was read by its indices

**How it showed.** Such a mask had its classes exchanged. One with three channels of 16 bits was all background.

**Cause.** Pillow's array has the indices in the one case, and the high bytes in the other.

**Fix.** A palette of greys is applied, and all 16 bits are read. A palette of colours still gives its indices.

**Test.** `tests/scans/test_masks.py`: `test_a_grey_mask_is_read_by_its_greys_however_it_is_stored` and
`test_a_palette_of_colours_is_one_even_where_a_mask_uses_only_its_greys`.

**Cost.** None.

**Tried and failed.** Judging a palette by the colours that a mask uses. With a white background and a red structure, an
empty mask was all grey, and was read as all structure. The whole palette now decides.
