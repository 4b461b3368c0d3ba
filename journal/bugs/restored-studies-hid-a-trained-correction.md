# Studies that came back with their fingerprint hid a correction that had been trained

**How it showed.** A tester suspected it from the code, and a test with real processes then showed it. A study and the
fingerprint went back to how they were before a correction, while the state folder stayed. The hospital trained on,
although a saved step since its checkpoint had read the corrected label.

**Cause.** A gradient on the disk was trusted whenever the fingerprint agreed with the studies.

**Fix.** A gradient is stored with the stamp of the studies that its batch has read. The hospital refuses if the stamp
is now another, and no longer asks the fingerprint whether to trust a gradient.

**Test.** `test_a_lost_fingerprint_lets_no_change_to_a_trained_study_through[later restored label]` in
`tests/scans/test_corrections.py`.

**Cost.** The folder format is now 5. A step on a hospital's own studies costs two small digests, and its gradient is 8
bytes longer on the disk.

**Tried and failed.** At first only early batches had a stamp. A tester of the fix showed that a late batch can be saved
while the early one is refused, and a change then went through. So every batch has one
(`test_a_late_batch_stands_for_its_studies_too`).
