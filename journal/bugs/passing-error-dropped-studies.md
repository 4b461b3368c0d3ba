# A passing error dropped studies without a word

**How it showed.** With `scans.skip_missing_files`, four scans whose `access` failed once were left out, and the next
start was refused.

**Cause.** `os.access` gives False for any error. From Python 3.12 on, `Path.glob` likewise takes a folder that cannot
be read for an empty one.

**Fix.** Only a file that is not there is missing, and the log counts the skipped rows. Folders are listed with
`iterdir`, also for `predict`.

**Test.** `tests/scans/test_failing_reads.py`: `test_a_file_that_cannot_be_looked_up_is_not_skipped`,
`test_a_folder_that_cannot_be_listed_is_not_empty`.

**Cost.** A file that the user may not read is now an error, even with `scans.skip_missing_files`.
