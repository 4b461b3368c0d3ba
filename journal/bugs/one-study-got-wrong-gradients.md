# InstanceNorm had wrong gradients in batches of one study

**How it showed.** An independent test of users' models found it. A U-Net's filters moved at right angles to plain PyTorch's.

**Cause.** PyTorch misreads a gradient that lies channels last if the norm's input is plain.

**Fix.** The gradient is laid out as the input is. The test before training now compares the real parts with the model.

**Test.** `tests/learning/test_norms.py`.

**Cost.** A stored job keeps the old arithmetic.
