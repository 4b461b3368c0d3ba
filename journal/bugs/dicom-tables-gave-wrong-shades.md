# Some of DICOM's lookup tables gave wrong shades

**How it showed.** A tester of the hospital's side suspected it. A palette with entries of 8 bits in words of 16 gave an
almost black picture. A long palette of 8 bits and a Modality LUT of signed values gave wrong shades. So did a VOI table
that began below zero, in a file with implicit VR and unsigned pixels.

**Cause.** The palette was scaled by the size of its words. pydicom holds a table's indices in 8 or 16 bits, where they
wrap. It takes the sign of a VOI table's first value from the stored pixels, where the standard takes it from the
rescaled ones.

**Fix.** One function looks up all three kinds of table, with indices of 64 bits. A palette is scaled by its largest
entry's size, and the sign follows the rescaled range.

**Test.** `tests/scans/test_lookup_tables.py`.

**Cost.** Caches are filled again. A segmented palette with more than 256 entries of 8 bits is refused.
