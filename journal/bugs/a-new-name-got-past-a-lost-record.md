# On one machine, a new name got past a retired hospital's lost record

**How it showed.** A tester suspected it from the code, and a test then showed that `run` accepted the job. The retired
hospital's studies came back under another name, and could be held out although they had trained the trunk.

**Cause.** [The note of a lost record](sitting-out-hid-a-lost-record.md) went by the hospital's name.

**Fix.** `run` refuses to start from a run in which any hospital that has trained has lost its record, as it already did
for a damaged record. The note is gone, and with it the advice that could drop the records of earlier runs.

**Test.** `test_nor_can_others_as_they_may_have_its_studies` in `tests/scans/test_inherited_models.py`.

**Cost.** Leaving that hospital out no longer helps. The file must come back from a backup.
