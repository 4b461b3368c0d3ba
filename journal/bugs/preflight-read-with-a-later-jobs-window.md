# `preflight` read a served job's scans with a later job's window

**How it showed.** A reader of the code found it. A hospital changed `scans.window` for a later job. `preflight` then failed
its data for the earlier job, although [`serve` goes on with that](a-later-jobs-window-stopped-an-unfinished-job.md).

**Cause.** It always took the node file's window.

**Fix.** In a kit that runs `serve`, it takes the window that the job has recorded.

**Test.** `test_preflight_reads_the_scans_as_the_hospital_will` in `tests/scans/test_restoring.py`.

**Cost.** None.
