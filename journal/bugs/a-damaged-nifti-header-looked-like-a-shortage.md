# A damaged NIfTI header looked like a shortage of memory

**How it showed.** A header claimed 65 times the slices that its file had. The reader went on to ask for memory for all
of them, and a hospital waits for a shortage of memory to pass.

**Cause.** Any file could claim 1,032 pixels for each of its bytes, which is the most that gzip can pack.

**Fix.** The bytes that the header claims are compared with those that the file has, before any memory is taken.

**Test.** `tests/scans/test_nifti_headers.py`.

**Cost.** A compressed file is unpacked twice if its last four bytes do not give the expected size. That is so for a file
that was packed in blocks, or that unpacks to 4 GiB or more.
