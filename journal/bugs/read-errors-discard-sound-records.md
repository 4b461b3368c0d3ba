# Read errors that passed made servers set sound logs aside

**How it showed.** One read in 2,000 failed for 40 s. Both trunk servers moved their whole logs to `damaged-TIME`,
although no byte was wrong, and the run never went on.

**Cause.** SQLite reports a failed read as a malformed database. The second look made thousands of reads through SQLite,
and the reading that was to confirm it made about fifty.

**Fix.** The second look reads the database and its journal into memory itself (`storage/sqlite_image.py`), where a
failed read is an `OSError`. SQLite checks that image. It accepts no image of more than 2 GB. Records that are larger,
or that take more than a quarter of the available memory, are read three times on the disk, both to judge them and to
take them back. Unless all three readings end at the same place with the same result, the node waits for its disk.

**Test.** `tests/contracts/test_salvage.py::test_records_are_not_malformed_because_sqlite_cannot_read_them`. Two more
tests there compare the image with what SQLite finds in damaged files, and
`test_nothing_is_concluded_from_large_records_whose_reads_fail_now_and_then` is for large records.

**Cost.** A second look takes twice the records' size in memory for a moment. Nothing is taken back from records that
are read on the disk, if their first page is damaged.
