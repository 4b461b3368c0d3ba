# A test took a model's offsets for inherited weights

**Found by** the whole suite, on the stored folders of 0.4.0.

**How it showed.** A frozen job that started from a stored run exported another `head.bias` than that run.

**Cause.** The test was wrong. An export adds the settled offsets to the last bias, and a job with `[start]` settles anew. The earlier
stored folders happened to have no offset there, and the new one has 0.046.

**Fix.** The tests compare that bias, bit for bit, in the hospital's parts of the snapshots, which have no offsets. No stored folder or answer was changed.
