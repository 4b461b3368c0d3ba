# A mask without a palette was read as all background

**How it showed.** A tester of the clients and connectors found it. Masks that Pillow had saved in mode "P", with no
palette, trained to a Dice score of 0.

**Cause.** Their palette has one black entry, so it counted as a palette of greys, and every index became black.

**Fix.** A mask is refused if two of the indices that it uses have the same grey.

**Test.** `test_a_mask_whose_palette_merges_classes_is_refused` in `tests/scans/test_odd_masks.py`.

**Cost.** Every cache of scans is made again once.
