# A hospital's snapshot that was damaged during a job was never repaired

**How it showed.** One bit of a hospital's part of snapshot 0 flipped while the job trained. After the job, `verify`
failed, and no restart helped.

**Cause.** The hospital read its parts only when it started, and `serve` noted the folder as whole as it was when the
process ended.

**Fix.** The hospital reads its parts once more as its last act, and mends what is damaged.

**Test.** `tests/simulation/test_snapshot_parts.py`,
`test_a_part_that_is_damaged_while_the_job_trains_is_mended_before_the_hospital_ends`.

**Cost.** One more read of each part at the end of a job.
