# Masks in an alpha channel, or of 2 or 4 bits, got wrong classes

**How it showed.** A tester of the hospital's side suspected it. A mask that was drawn in its transparency was read as
one class throughout. In a PNG file of 2 bits, the class 3 was read as 1, and in one of 4 bits as 51.

**Cause.** The alpha channel was dropped. Pillow stretches greys of fewer bits to 8.

**Fix.** A mask is refused if its transparency hides a structure, or differs within one grey. Greys of 2 or 4 bits are
read as they are stored.

**Test.** `tests/scans/test_odd_masks.py`.

**Cost.** A black and white mask of 2 or 4 bits now has the class 3 or 15, and is refused by a job with fewer classes.
