# Many small jobs were given, unasked, what one job would be refused

**Who found it.** A reader of the docs, on release 0.3.0.

**What happened.** A hospital refuses a job whose ε is above 5. With `answer_automatically`, it still approved any number of jobs with ε = 5
on one finding.

**The cause.** The total had a limit only if the policy set `max_total_label_epsilon`.

**The fix.** Without that key or `allow_unprotected_labels`, a job that takes a finding's total above 5 waits for a person. We did not
refuse such a job outright, as the total is only an upper bound, and jobs on the same pixels cost less.

**The test.** `tests/installation/test_consent.py`: `test_many_jobs_get_no_more_privacy_unasked_than_one_could`.
