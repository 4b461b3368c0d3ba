# A constant that was drawn at import got misleading advice

**Found by** an independent test of researchers' interfaces.

**How it showed.** The network's module called `torch.rand` as it was imported. `run` stopped, and advised only to compare the
builds of PyTorch, the processors and the files that the network reads.

**Cause.** Each process draws another constant, so the nodes' fingerprints differ. That refusal is right.

**Fix.** The message also says to draw such numbers in the build function.

**Test.** `tests/scans/test_own_code.py`.
