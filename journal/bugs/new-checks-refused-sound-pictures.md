# New checks refused sound pictures, and missed a marker

**Found by** an independent test of the fixes for pictures, before their release.

**How it showed.** An MR cine in one file, a PET in PNG and a compressed file with a wrong `HighBit` were refused, although 0.3.0
read them rightly. A marker on 0.2% of an X-ray still took a prediction from 1.00 to 0.00.

**Cause.** The checks went by the modality, by the span of the shades and by the header alone. The largest marker was set too small.

**Fix.** A file with a frame time is a clip. A marker is [told from a tracer by its form](../readers-do-not-guess.md). The pixels
show which bits they fill, compressed or not.

**Test.** `test_a_marker_is_told_from_a_tracer`, and new cases of two other tests, in `tests/scans/test_doubtful_pictures.py`.
