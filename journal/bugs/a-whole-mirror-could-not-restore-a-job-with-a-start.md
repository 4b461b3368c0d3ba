# A whole mirror could not restore a job that starts from another

**How it showed.** A tester of the core and a tester of earlier fixes both found it. A hospital with its own scans finished
a job with `[start]`, and lost its disk. The model did not come back from the mirror if the hospital had left the earlier
job midway, or had added studies since. With a chain of four such jobs, even a sound hospital idled for 330 s.

**Cause.** The job's starting weights and its record of the studies that had trained them were not mirrored. `serve` made
them again from the earlier job, whose own record only a full process on the old studies could write.

**Fix.** The mirror holds a job's *papers*, sealed like the rest: `start.safetensors`, `start.sides` and `studies.sides`.
A hospital that lacks a job's start first copies from that job's mirror, and turns to the earlier job only if that fails.

**Test.** `tests/installation/test_heirs.py`: `test_a_jobs_own_mirror_has_all_that_it_starts_from` and
`test_a_paper_that_either_disk_has_lost_is_noticed_and_copied`.

**Cost.** A mirror has up to three more files for each job, two of which hold digests of patients' IDs. With a mirror that
hangs, a hospital that lacks a start turns to the earlier job up to 64 s later.

**Tried and failed.** The testers proposed to copy the model alone when its start is lost. That leaves the job without
its record, so it could be neither evaluated nor continued.
