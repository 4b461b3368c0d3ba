# The one model's export forgot its inputs

**Found by** an independent test of the clients.

**How it showed.** `about.json` said that no `Dataset` had scaled the scans and that the model takes grey scans. Both
were untrue, and `predict` scored a grey file.

**Cause.** The export guessed both, as it read nothing of the hospitals.

**Fix.** In a job with one model, a hospital files a `DescribedPart`, which has both facts, and every export reads them from the log.
For a snapshot of 0.3.0, an export from a run's folder reads the hospitals' disks. An operator has no way to learn the facts of such a snapshot,
so that file says that they are not known.

**Test.** `tests/learning/test_exports.py`, `tests/protocol/test_what_parts_tell.py`, and the operator's export in `tests/learning/test_one_model.py`.

**Cost.** A new kind of entry. Two bits leave the hospital with each snapshot, but only in a job whose servers can reconstruct the scans anyway.
