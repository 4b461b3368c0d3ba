# A refusal in the middle of `predict` ended in a traceback

**Found by** the check of the promises.

**How it showed.** In a declined job, `predict` printed the right refusal, and then `Bad file descriptor`.

**Cause.** Nobody closed the decoders after an error, so Python did so while it exited.

**Fix.** `predict`, an external test and a hospital's first reading each close their decoders.

**Test.** `test_an_error_in_scoring_ends_the_decoders` in `tests/scans/test_decoders.py`.
