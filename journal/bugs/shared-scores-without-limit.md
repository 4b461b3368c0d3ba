# Under automatic approval, a hospital shared any number of scores

**How it showed.** A policy with `share_scores` and `answer_automatically` approved any number of jobs and epochs. A
lying server can read one held-out label from each score.

**Cause.** The policy did not look at the number of epochs.

**Fix.** A job that would take the scores of all the hospital's jobs above `policy.max_automatic_scores` waits for a
person.

**Test.** `tests/installation/test_consent.py`:
`test_a_policy_leaves_a_job_to_a_person_once_many_scores_would_be_shared`.

**Cost.** A new key, which is 100 by default. Up to that many labels can still be read by a lying server.
