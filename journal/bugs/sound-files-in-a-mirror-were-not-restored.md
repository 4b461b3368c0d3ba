# Sound files in a mirror were not restored

**How it showed.** Both cases were found by reading, and then shown by tests. One file that gave an I/O error kept every
other file from being restored. A snapshot that no sound checkpoint named was ignored, although it is a whole
checkpoint.

**Cause.** One error ended the whole search, and the search began only at the files called `checkpoint`.

**Fix.** The hospital restores what it can read, and a later snapshot serves as its checkpoint. It still waits for an
unreadable file that it needs, as the error may pass.

**Test.** `tests/hospital/test_mirror_guards.py`: `test_a_file_that_cannot_be_read_holds_up_no_other` and
`test_a_snapshot_that_no_checkpoint_names_is_a_checkpoint_itself`.

**Cost.** None.
