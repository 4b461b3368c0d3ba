# A DICOM header's shades were believed

**How it showed.** A VOI table that said 16 bits and held 12 made every picture nearly black. On 320 synthetic studies,
the mean AUROC fell from 0.84 to 0.35, and `predict` exited with 0. One pixel of padding, a window that missed every
pixel, a slope of 0 and `PresentationLUTShape` also gave wrong pictures in silence. An empty `RescaleSlope` was refused
in Python's words. CT without a window was scaled by its brightest voxel.

**Cause.** The reader followed the standard, and nothing looked at the picture that resulted.

**Fix.** `data/dicom_shades.py` mends a header that can mean only one picture, and refuses one on which viewers
disagree. `data/contrast.py` checks the result. [The design](../pictures.md) has the options.

**Test.** `tests/scans/test_shades.py`.
