# One failed `rename` ended a trunk server

**How it showed.** An independent test of power cuts and failing calls found it. One error from the rename of a blob
ended `run` with `ValueError: I/O operation on closed file`.

**Cause.** The clean-up entered `with file:` on a file that was closed, and that error replaced the `OSError`.

**Fix.** It only closes the file, which may be done twice. A member now also syncs its folder between renaming an old
copy and deleting it, which a review had found missing.

**Test.** `test_a_failed_rename_of_a_blob_is_an_error_of_the_disk` in `tests/operating/test_trying_again.py`.

**Cost.** None.
