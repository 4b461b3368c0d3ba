# A later job went by an old copy of the hospital's policy

**How it showed.** A hospital turned `share_evaluation` off. `evaluate` on a later job's folder shared an evaluation all
the same.

**Cause.** The job's node file held a copy of the policy, which only `serve` and `jobs` renewed.

**Fix.** The job's node file leads back to the kit's, whose policy and proxy apply whenever it is read. The copy, which
counts only in a folder that was taken out of its kit, shares nothing.

**Test.** `tests/installation/test_hostile_offers.py`: `test_a_later_job_goes_by_the_policy_that_the_kit_has_now`.

**Cost.** A new key in the node file, `policy_from`.
