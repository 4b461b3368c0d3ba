# A large gradient was not applied as in plain PyTorch

**How it showed.** An independent test of users' models found it. A new ResNet-50's trunk moved 0.22 times as far.

**Cause.** The bound that protects other hospitals also held in a job that has none.

**Fix.** From rules 3, a job with one hospital and no staleness has no bound.

**Test.** `tests/protocol/test_state.py`.

**Cost.** None.
