# `fit` trained nothing if the job had frozen the parts that it inherited

**How it showed.** A tester of the clients and connectors found it. A job with `[start]` had set the bottom's and the
head's learning rates to 0. `fit` exported random weights, with an AUROC of 0.41 against 1.0.

**Cause.** `fit` copied those rates, but has not got the earlier run's weights that they were to keep.

**Fix.** For a job with `[start]`, `fit` gives such a rate its default.

**Test.** `test_it_trains_the_parts_that_the_job_had_from_its_start_and_froze` in `tests/scans/test_fitting.py`.

**Cost.** None.
