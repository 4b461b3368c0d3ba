# One unreadable file in a mirror stopped all copying, and nothing named it

**How it showed.** A snapshot gave an I/O error in the mirror for good, and its checkpoint was damaged on the state disk.
A hospital that had not joined, as a finished one never does, copied nothing more, so its sound part stayed on one disk.
A hospital that needed the file waited for "its mirror", which answered well.

**Cause.** An error in the search for lacking files ended the whole visit to the mirror.

**Fix.** The copy goes ahead in spite of such an error. A hospital that needs the file still waits, because nothing tells
an error that lasts from one that passes. It names the file, and goes on as soon as someone deletes that file.

**Test.** `tests/hospital/test_mirror_guards.py`, `test_a_file_that_can_never_be_read_is_named_and_holds_up_no_copy`.

**Cost.** None.
