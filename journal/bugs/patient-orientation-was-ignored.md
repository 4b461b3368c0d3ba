# `PatientOrientation` was ignored

**How it showed.** An X-ray marked `R\F` was read with left and right exchanged. pydicom's real radiograph `RG3_UNCR.dcm` is one.

**Cause.** Only `ImageOrientationPatient` turned a flat picture, and X-rays seldom have it.

**Fix.** A picture or a clip is turned by that tag, or else by the first letters of `PatientOrientation`. Its mask is turned with it, and a predicted mask is turned back.
Letters that name no two directions are refused, and a word such as `MLO` counts as no tag. A lateral view has the patient's front at its left, like a sagittal slice. The usual views would lay a
craniocaudal mammogram on its side, so mammograms are turned as they are hung, by their laterality.

**Test.** `test_a_picture_and_its_masks_follow_its_patient_orientation` and the three after it in `tests/scans/test_places.py`.

**Cost.** A stored model still gets pictures as they are stored: it may have learned from lateral views that all face the other way. A file without
either tag, such as a PNG, cannot be turned to match.
