# A header's window decided the shades of CT and PET

**How it showed.** Each slice of a PET series had its own window. 12,000, 2,500 and 1,500 Bq/ml were all read as white, without a word. Two CT
files with the same values and other windows gave different scans, and noisy CT in a NIfTI file was stretched like an MRI.

**Cause.** Every DICOM file was shown through its own window, and a series through its middle slice's. Other formats were judged by their pixels.

**Fix.** [The values alone decide](../physical-units.md), in single files, series and enhanced files, whose frames are now read as slices. A new job that
cannot know the unit asks for `scans.window`.

**Test.** `tests/scans/test_physical_units.py`.

**Cost.** A new job on NIfTI, TIFF or PNG of over 8 bits usually needs a line in `[scans]`. A stored model keeps the shading that it learned.
