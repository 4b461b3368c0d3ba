# `predict` used the window of a later job

**How it showed.** A tester of the hospital's side found it. A hospital changed `scans.window` for its next job.
`predict` on the earlier job then called 100 of 100 scans positive, where it had called 47.

**Cause.** A node file has one `[scans]` for all jobs, and nothing recorded the window that had trained a model.

**Fix.** The hospital records the window in `studies.sides` when it joins a job, and `predict` uses that.

**Test.** `tests/scans/test_odd_files.py`: `test_predict_uses_the_window_that_trained_the_model`.

**Cost.** `studies.sides` has one more field.
