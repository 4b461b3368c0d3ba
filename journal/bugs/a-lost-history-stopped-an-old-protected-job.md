# A hospital that had lost its history refused a protected job of 0.3.0

**Found by.** An independent test of the operator's tools.

**How it showed.** A hospital with one blank label was six epochs into the job. After it had lost its machine, or had rewound, it
refused the job for good, as if it were in [its first epoch](blank-cells-gave-the-labels-away.md).

**Cause.** It counted its saved steps in its present history, which need not be backed up, and which `rewind` sets aside.

**Fix.** It decides once it has caught up with the log, and before it joins. It goes by the log, or by any of its histories if that has more steps.

**Test.** `test_an_old_job_that_would_expose_labels_is_not_trained` and the test after it, in `tests/boundary/test_label_consent.py`.

**Cost.** The refusal now needs a trunk server. `preflight` does not read the log, so it only warns a hospital that has joined the job.
