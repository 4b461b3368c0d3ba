# After a correction, a restored hospital refused both the new label and the old one

**How it showed.** A hospital backed up `credentials/`, corrected a study that had not been trained yet, and trained on.
Restored from that backup, it refused the label that it had trained. With the old label, its rebuild gave another
result.

**Cause.** The fingerprint in the backup lacked the correction, and it overruled all other evidence.

**Fix.** A checkpoint has a digest of the studies with which its steps agree. A later step that is computed again with
the same result shows that it read the studies as they are now. The fingerprint gives way to both. The hospital also
asks for a new backup after a correction.

**Test.** `tests/scans/test_restoring.py`: `test_credentials_from_before_a_correction_do_not_overrule_the_log`.

**Cost.** Checkpoints have one more field. A rebuild may send one batch with a study that was wrongly changed before it
refuses that study. It does not if the job protects labels, as two versions of a label could undo that protection. In
such a job, the hospital still stops if it has lost that step's gradient, and the error says which file to delete.
