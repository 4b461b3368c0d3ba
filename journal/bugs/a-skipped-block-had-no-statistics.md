# A block that stochastic depth skipped was scored without statistics

**How it showed.** An independent test of users' models found it. With 16 blocks that each ran in a quarter of the passes, every hospital
exported 1 to 5 trained norm layers with a mean of 0 and a variance of 1.

**Cause.** The statistics were measured on 8 batches, and a layer that none of them ran kept its first ones.

**Fix.** While a trained layer is left out, the server runs the first batch again with other draws, up to 32 times. That needs no upload and
no new message. A trunk whose trial passed over a norm layer, as one with experts does, is measured on 32 batches. If a layer is blank all
the same, as in a stored job, the commands that have the trunk at hand measure it on up to 128 training batches and settle the model again.
They name any layer that no study runs.

**Test.** `tests/learning/test_skipped_norms.py`.

**Cost.** Only a trunk that skips norm layers pays: a few more forward passes, and the uploads of release 0.4.0. A kit's `predict` through
the servers still uses the snapshot's statistics as they are.
