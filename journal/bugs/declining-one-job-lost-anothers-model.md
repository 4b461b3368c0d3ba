# Declining a finished job cost a hospital its model of another job

**How it showed.** A tester of the fix for [hidden withdrawals](a-liar-hides-a-withdrawal.md) found it. A hospital
declined a finished job from which a later job had started. After it lost its state disk, it could not restore its model
of the later job, although its mirror was whole.

**Cause.** `serve` dropped a declined job altogether, and a later job needs its starting weights.

**Fix.** `decline` is refused while the site takes part in a job that starts from that model, and such a job cannot be
approved afterwards. The model of a declined job is still copied between the state folder and the mirror.

**Test.** `tests/installation/test_thieves_and_liars.py`: `test_a_site_declines_no_job_that_its_model_of_another_needs`.

**Cost.** None.
