# Masks in an alpha channel, or of 2 or 4 bits, got wrong classes

**How it showed.** A tester of the hospital's side suspected it. A mask that was drawn in its transparency was read as
one class throughout. In a PNG file of 2 bits, the class 3 was read as 1, and in one of 4 bits as 51.

**Cause.** The alpha channel was dropped. Pillow stretches greys of fewer bits to 8.

**Fix.** A mask is refused if its transparency hides a structure, or differs within one grey. So is one with greys of 2 or
4 bits, unless it is empty.

**Test.** `tests/scans/test_odd_masks.py`.

**Cost.** Such masks must be saved again with 8 bits.

**Tried and failed.** At first we read those greys as they are stored. A tester of that fix found that ImageMagick stores
the class 17 in 4 bits as 1, which was then trained as class 1.
