# A whole decoder started from random values, and nothing said so

**How it showed.** `network.weights` named a file whose decoder had other names than the model's. The job trained, and nothing showed that half the network was not pretrained.

**Cause.** Whatever did not fit the head was passed over, so that a file for other findings could be used.

**Fix.** The test before training names those tensors, and the file's tensors that went nowhere. If they are of more than one layer, that is a warning.

**Why it is not refused.** A pretrained encoder with a new decoder is the usual way to start a segmentation. Nothing in the file tells that from a mistake.

**Test.** `tests/learning/test_left_out.py`.
