# Equal pictures can mislead a drop (open)

**How it showed.** We tried [the fix for other exports and placeholders](a-drop-missed-or-mistook-a-scan.md) on studies that no job had listed. A second
export of the patient's picture, under an unrelated ID, stays in later jobs. A placeholder file takes every patient who has that file out of later jobs.

**Cause.** The drop knows pictures, and how many patients share a file, only from the jobs' manifests. A manifest of release 0.5.0 also lacks the pictures
of held-out studies.

**Why it is open.** To know them otherwise, each drop would have to read and decode every unlisted file before it takes effect. We did not build that.
Drop the other ID too. Remove a patient's placeholder row before you drop that patient, with `--anyway`.

**Test.** `test_equal_pictures_are_known_before_any_job_has_listed_them` in `tests/scans/test_drop_command.py` is expected to fail.
