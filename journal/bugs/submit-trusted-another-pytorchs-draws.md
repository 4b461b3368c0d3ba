# `submit` did not compare random constants under another PyTorch

**Found by** a review of the known gaps.

**How it showed.** `submit` accepted a job with `[start]` that `run` refused, although the earlier weights might not fit
its constants.

**Cause.** Only `run` read the earlier job's fingerprint.

**Fix.** Both call `require_same_draws`.

**Test.** `test_run_and_submit_compare_with_the_code_that_the_earlier_job_had` in
`tests/scans/test_inherited_models.py`, which imitates another PyTorch.

**Cost.** For a network with random constants, `submit` reads the earlier job's log.
