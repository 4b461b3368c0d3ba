# A retired hospital could neither rebuild nor replay

**Who found it.** An independent reading of the runbook.

**What happened.** A retired hospital without a mirror lost its state disk. Its part and its settlement of a complete snapshot were gone, although nothing was
pruned. Its `replay` was refused too.

**The cause.** The servers refused every pass of a retired hospital, so that it could not go on using the trunk.

**The fix.** The servers repeat what that hospital has already had: a pass on a version that one of its saved steps read, and a forward pass on a snapshot that it
settled. `serve` asks the log for lost parts in such a job too, and the rebuild ends at the fact that retires the hospital.

**Cost.** A retired hospital can use those old versions of the trunk on any scans, until its certificate is revoked. It gets no later version.

**The test.** `test_a_retired_hospital_needs_only_its_credentials_for_the_next_job`, `test_a_retired_hospital_gets_only_the_passes_that_it_has_had` and
`test_a_retired_hospital_replays_its_kit`.
