# A backup that followed `approve` lacked the job's starting weights

**Found by.** An independent test of the hospital.

**How it showed.** A hospital with `has_backup` approved a job, backed up its credentials as the guide says, and then
started `serve`. After a lost machine, the job failed for want of its start.

**Cause.** Only a chore of `serve` sealed the model that a job starts from.

**Fix.** A hospital without a mirror seals that model before it records its approval, whether a person or its policy
approves. If the model is lost, there is no approval until it is repaired.

**Test.** `tests/installation/test_retired_heirs.py`,
`test_a_site_needs_a_second_copy_to_approve_a_job_that_starts_from_its_model`. That test used to demand an approval from
a kit that had no such model.
