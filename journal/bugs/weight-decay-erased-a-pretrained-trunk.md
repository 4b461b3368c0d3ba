# The default weight decay erased a pretrained trunk

**How it showed.** In a job of 700 rounds, 5% was left of pretrained weights that got a zero gradient. That holds for every
job of more than about 16,000 steps, whether the weights came from `network.weights`, from the build function or from `[start]`.

**Cause.** The default decay is chosen so that a job forgets its random start, and it pulled every matrix towards zero.

**Fix.** In a new run, a matrix that does not depend on the seed, or that comes from an earlier run,
[decays towards its starting values](../pretrained-trunks.md). A stored run keeps its arithmetic.

**Test.** `tests/learning/test_pretrained_trunks.py`.

**Cost.** A process that holds the trunk builds a user's network once more. With `[start]`, the process that closes rounds
holds one more copy of the trunk's trained matrices. Versions and checkpoints are no larger.
