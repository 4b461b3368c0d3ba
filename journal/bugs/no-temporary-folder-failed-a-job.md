# Full disks failed a job whose network has an optimiser

**How it showed.** An independent test of the core started the servers with full disks. The job failed for good with "No usable
temporary directory found".

**Cause.** PyTorch asks for a temporary folder as it makes its first optimiser. Python reports full disks there as a missing file,
which counted as the user's mistake.

**Fix.** That error counts as passing, so the node waits.

**Test.** `tests/test_no_temporary_folder.py`.
