# `provision` founded a second alliance over the first

**How it showed.** A tester of the operator's tools found it. With `authorities/` an empty mount point, `provision`
exited with 0 and overwrote the keys of the operator and of every kit. With only the public `edge.pem` lost, it
overwrote both authorities' keys.

**Cause.** A missing `edge.pem` was taken to mean that no alliance had been founded.

**Fix.** In a folder that has the operator's node file, `provision` requires all the authorities' files, and that they
are of that alliance.

**Test.** `tests/alliance/test_provision.py`: `test_provisioning_again_never_founds_another_alliance`.

**Cost.** None.
