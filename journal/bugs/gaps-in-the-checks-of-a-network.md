# Gaps in the checks of a network

**How it showed.** A review of the known gaps found it. `[start]` missed random constants in plain numbers and closures, and under
another PyTorch. A file that an optimiser or a plot imports was not copied. An export forgot a branch above `batch_size`. A traced
`forward` lost a clipping hook, and drew a shared random number twice.

**Cause.** Each check covered only the cases that had first been seen.

**Fix.** Each now covers these.

**Test.** `tests/learning/test_every_pass.py`, `tests/scans/test_inherited_models.py` and `tests/scans/test_own_code.py`.

**Cost.** `submit` still does not compare constants under another PyTorch, and an export is tried on at most 513 studies.
