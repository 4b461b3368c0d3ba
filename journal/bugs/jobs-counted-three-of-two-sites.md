# `jobs` counted "3 of 2 sites"

**How it showed.** A tester of the operator's tools suspected it, for a kit that is older than an admission to the first job.

**Cause.** The first number came from the job's end, and the second from the kit.

**Fix.** The second also counts the hospitals that the job's end names.

**Test.** `test_a_kit_that_is_older_than_an_admission_counts_that_site` in `tests/installation/test_steward.py`.

**Cost.** None.
