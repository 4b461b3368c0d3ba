# A lost fingerprint let a running job go on with other studies

**How it showed.** A tester of the fixes found it. A site set another `scans.window` for its next job, and lost its disk
while a job was paused. The checkpoint came back from the mirror, the job trained on with the new window, and `replay`
failed. A changed label of a trained study went through in the same way, which broke promise V4.

**Cause.** Only the fingerprint said which studies had changed, so without it none had. The checkpoint's digest of all the
studies was then overwritten. It could not have told a permitted correction from a change to a trained study anyway.

**Fix.** A checkpoint sums up what its applied steps have read, and a hospital whose studies give another sum refuses. The
gradients of the steps since the checkpoint [have a stamp of their studies](restored-studies-hid-a-trained-correction.md).
`serve` starts it again after the refusal, and it then has the job's window from the mirror.

**Test.** `tests/scans/test_corrections.py`: `test_a_lost_fingerprint_lets_no_change_to_a_trained_study_through`.

**Cost.** The checkpoint has one more field. An early step costs one more small digest. If a job protects labels, a step
whose label has changed is sent once more before the hospital refuses, if the state folder is lost too.

**Tried and failed.** To refuse whenever the two digests of all the studies differ would also refuse a permitted
correction, and a study that is put back after half a rebuild.
