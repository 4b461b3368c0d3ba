# A flat scan was read as stored, whatever its position

**How it showed.** A 2D NIfTI file from dcm2niix was upside down against the DICOM file that it came from. The mean
AUROC on such files was 0.70, against 0.84.

**Cause.** Only volumes were turned. A flat scan's affine served only to lay its mask on it.

**Fix.** A flat scan that records its position is turned to the nearest usual view, after its mask has been laid on it.
A predicted mask is turned back. A file that dcm2niix wrote without a position is refused.

**Test.** `tests/scans/test_flat_views.py`.
