# Two rare kinds of DICOM table got the wrong shades

**How it showed.** A tester of the fix for lookup tables found it. A table of 40,000 entries was cut short in a file
with signed pixels and implicit VR. A VOI table that begins above 32,767 made a picture all white if the intercept was
negative.

**Cause.** pydicom reads that count as negative. The table's first value was taken as signed even where no value could
then reach the table.

**Fix.** The count is always unsigned, and the first value is signed only if some value would reach the table.

**Test.** The last two tests in `tests/scans/test_lookup_tables.py`.

**Cost.** None.
