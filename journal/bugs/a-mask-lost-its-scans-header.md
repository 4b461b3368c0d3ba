# A written mask lost its scan's header

**How it showed.** A registered scan had a qform and another sform. ITK placed the scan by the first, and its predicted mask by the second, 14 mm away.

**Cause.** The mask's header was made anew from one affine.

**Fix.** The mask has its scan's version of NIfTI, both forms with their codes, and its spacing and units. It has none of the scan's texts or
extensions, which may name the patient. The mask of a DICOM series has both forms in the scanner's millimetres, or only the sform if the gantry was
tilted, which a qform cannot express. This holds for stored models too.

**Test.** `test_a_written_mask_has_its_scans_grid_and_nothing_else_of_it` and the one before it in `tests/scans/test_places.py`.
