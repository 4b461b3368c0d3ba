# ITK's channels were refused

**Found by** an independent test of scans and tables.

**How it showed.** Every NIfTI file with channels from SimpleITK got "it has 5 axes".

**Cause.** The format puts a vector on the fifth axis, and the reader knew only the fourth.

**Fix.** A fourth axis of length 1 is dropped first.

**Test.** `test_channels_may_lie_on_the_fifth_axis` in `tests/scans/test_doubtful_pictures.py`.
