# `approve` counted a mirror that was still empty

**Who found it.** An independent test of consent, from reading. A test in one process reproduced it, for `approve` and for the automatic answer.

**What happened.** `approve` refuses a job with `[start]` until the hospital has a mirror. The hospital named one, and approved the job before `serve` had written
anything there. One lost disk would then have destroyed every copy of the model that the job starts from.

**The cause.** An approval asked only on which disk the mirror was, and not what it held.

**The fix.** The hospital seals that model and copies it to the mirror before its approval counts. If the mirror cannot take the file, the job is not approved, unless the
policy has `has_backup`. A model that is already lost holds up no approval, as before: `serve` rebuilds it, and then copies it.

**Cost.** An approval reads the model from the mirror, or writes it there.

**The test.** `test_a_new_mirror_has_the_model_before_an_approval_counts`.
