# `approve` counted a mirror on the state disk as a second copy

**Who found it.** An independent test of the fixes for mirrors, from reading.

**What happened.** A job with `[start]` needs the hospital's earlier model for every rebuild. `approve` asked only whether the node file had `mirror`. With a
mirror on the state disk, or one that did not exist, the job was approved, and one lost disk would have destroyed every copy of that model.

**The fix.** `approve` and the automatic answer go by the hospital's note of the disk on which it last found its mirror. Reading that note cannot hang on a share.
An independent test of this fix found that the note outlived an unmounted disk. So a look that fails is noted too, and `approve` always looks first. Its refusal names both ways out. A trial is exempt, as before.

**Cost.** An enrolled hospital whose mirror shares the state disk must move the mirror, or set `has_backup`, before it approves such a job.

**The test.** `test_a_site_needs_a_second_copy_to_approve_a_job_that_starts_from_its_model`. It used to pass with a mirror that did not exist.
