# The one model's export forgot its inputs (partly open)

**Found by** an independent test of the clients.

**How it showed.** `about.json` said that no `Dataset` had scaled the scans and that the model takes grey scans. Both
were untrue, and `predict` scored a grey file.

**Cause.** The export guessed both, as it read nothing of the hospitals.

**Fix.** In a run's folder, the export reads every hospital's node file and record. An operator's export says that both
are not known, and the commands that use the file ask for a check. That file still scores a grey scan, because most
models with three channels train on grey X-rays. To know, the operator needs a new kind of entry from the hospitals,
which has not been built.

**Test.** `tests/learning/test_exports.py`. `tests/learning/test_open_faults_of_exports.py` shows the open part.
