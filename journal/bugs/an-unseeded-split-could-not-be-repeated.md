# A `Dataset` that was split at random could never be evaluated or replayed

**How it showed.** A tester of the fixes found it. The function returned `random_split(...)` without a generator. `run`
exited with 0, and `evaluate` and `replay` then said that the studies had changed.

**Cause.** Each process drew another split.

**Fix.** The function is called with the global generators of PyTorch, NumPy and Python seeded. A generator of its own
still needs a seed.

**Test.** `test_a_function_that_shuffles_gives_the_same_studies_every_time` in `tests/scans/test_users_datasets.py`.

**Cost.** None.
