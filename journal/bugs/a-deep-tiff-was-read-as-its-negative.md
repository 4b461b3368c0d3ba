# A 16-bit TIFF in which 0 is white was read as its negative

**How it showed.** A tester of the clients and connectors found it. One picture scored 0.576 as a PNG and 0.305 as such
a TIFF.

**Cause.** Pillow inverts such files only up to 8 bits.

**Fix.** The file is refused. The documentation has never promised TIFF.

**Test.** `test_a_deep_tiff_in_which_zero_is_white_is_refused` in `tests/scans/test_images.py`.

**Cost.** Such files must be converted, and every cache of scans is filled again once.
