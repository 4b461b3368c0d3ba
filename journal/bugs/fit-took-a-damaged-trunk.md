# `fit --trunk` took a damaged file

**Found by** an independent test of the clients.

**How it showed.** A file with changed bytes was fitted and exported.

**Cause.** Only the shapes were compared.

**Fix.** The weights must have the digest that the file itself names. A sound trunk of another run of the same network
is still accepted, as a job file names no run. The printed scores are then those of that trunk.

**Test.** `test_nothing_is_fitted_to_a_damaged_trunk` in `tests/learning/test_exports.py`.
