# A bare NIfTI volume was turned

**Found by** an independent test of scans and tables.

**How it showed.** A volume whose affine is the identity had left and right, and front and back, exchanged. The guide
says that it is taken as stored.

**Cause.** Only flat pictures were tested for that affine.

**Fix.** The volume is turned back once its mask has been fitted to it.

**Test.** `test_a_bare_volume_is_taken_as_stored_and_its_masks_fit` in `tests/scans/test_doubtful_pictures.py`.

**Cost.** A new job that starts from weights of 0.3.0 sees such volumes the other way round than those weights did.
