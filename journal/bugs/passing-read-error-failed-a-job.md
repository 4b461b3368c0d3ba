# A passing read error on one scan failed the job

**How it showed.** Reads of a sound scan failed with EIO as the hospital started. It asked for the scan to be replaced,
and the job was marked as failed.

**Cause.** The decoders turned every exception into words. nibabel and a `Dataset` also hide such errors in their own.

**Fix.** An error that passes is raised, from however deep in a chain, so the hospital waits. Its log names the study.

**Test.** `tests/scans/test_failing_reads.py`: `test_a_scan_whose_read_fails_is_not_called_bad`,
`test_nibabel_does_not_hide_a_passing_error`, `test_an_item_whose_read_fails_is_not_called_bad`.

**Cost.** A hospital waits for a file that never becomes readable, until a person replaces it.

**Tried and failed.** At first, a NIfTI header that claimed terabytes then looked like a passing shortage of memory.
Such a header is now compared with the file's size.
