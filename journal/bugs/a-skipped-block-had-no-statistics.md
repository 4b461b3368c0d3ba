# A block that stochastic depth skipped was scored without statistics

**How it showed.** An independent test of users' models found it. With 16 blocks that each ran in a quarter of the passes, every hospital
exported 1 to 5 trained norm layers with a mean of 0 and a variance of 1.

**Cause.** The statistics were measured on 8 batches, and a layer that none of them ran kept its first ones.

**Fix.** While a trained layer is left out, the server runs the first batch again with other draws, up to 32 times. That needs no upload and
no new message. A trunk whose trial passed over a norm layer, as one with experts does, is measured on 32 batches. If a layer is blank all
the same, as in a stored job, the commands that have the trunk at hand measure it on up to 128 training batches, or on all for an export, and
settle the model again. If no study runs a trained layer, `export` refuses, and scoring refuses once a scan's features depend on that layer.
A kit has no trunk, so for a stored job it tries 32 passes, and refuses to score through the servers if over 8 of them skip a norm layer.
`serve` then shares no evaluation. At first it took the refusal for a passing fault, and would have kept the job open for ever.

**Test.** `tests/learning/test_skipped_norms.py`.

**Cost.** Only a trunk that skips norm layers pays: a few more forward passes, and the uploads of release 0.4.0. Such a stored job's kit
must export before it scores, even if its statistics happen to be whole. [An expert's layer](some-models-are-still-misscored.md) is not yet
guarded at the servers.
