# One pixel blanked a picture

**Found by** an independent test of the known issues.

**How it showed.** One pixel of 65,535 in PNG X-rays of 12 bits took the sensitivity from 1.00 to 0.00.

**Cause.** Only DICOM X-rays were checked for what a stretch had left of them.

**Fix.** `images._read` checks every stretched picture, whichever decoder made it. A volume is refused only if the few
extreme pixels lie far from all others, since a tracer is rightly bright.

**Test.** `test_one_pixel_does_not_set_every_shade` in `tests/scans/test_doubtful_pictures.py`.
