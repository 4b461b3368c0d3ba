# `approve` could approve another job than the one that was reviewed

**How it showed.** The operator named a harmless job after the run ID of a harmful one, and submitted the harmful one
after the review.

**Cause.** A run ID was preferred to a name, and a name could look like a run ID.

**Fix.** No node accepts a name of 8 to 12 hexadecimal digits.

**Test.** `tests/installation/test_hostile_offers.py`: `test_no_job_can_be_named_like_the_run_id_of_another`.

**Cost.** A job cannot be called `20270105`.
