# A job whose head turned non-finite at its end was called finished

**Found by.** An independent test, once. A run whose head's optimiser divides by zero in the last step repeats it.

**How it showed.** The job was shown as finished, `predict` blamed missing statistics, and a job with `[start]` accepted the model.

**Cause.** No later step read the last weights. The hospital filed its part without a settlement, and only its own log said why.

**Fix.** In a job that settles its models, a part without a settlement says that [two servers](../second-opinions.md) have found the model not finite.
If the job's result has such a part of a hospital that is not retired, the job fails and names that hospital, and `run` exits 1. With `keep_best`, the result is
the best epoch. Settling also checks the weights themselves, since not every task computes logits there.

No job starts that hospital from such a snapshot. A snapshot of an earlier release is not refused, as one server's word may have marked sound weights.

**Test.** `test_a_run_fails_if_its_last_step_makes_the_head_not_finite` in `tests/learning/test_finite.py`, and
`test_a_job_fails_if_a_final_model_is_not_finite` in `tests/installation/test_lifecycle.py`.

**Cost.** None. The other hospitals' models of such a job stay usable.
