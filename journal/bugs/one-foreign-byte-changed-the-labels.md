# One foreign byte changed the labels

**Found by** an independent test of scans and tables.

**How it showed.** Three rows in Windows-1252 were appended to a table in UTF-8. Then 1 of 40 studies with `Ödem` was a
positive.

**Cause.** One byte that is not UTF-8 makes the whole file Windows-1252.

**Fix.** A table with lines of both kinds is refused, and one line of each is named.

**Test.** `test_a_table_in_two_encodings_is_refused` in `tests/scans/test_doubtful_tables.py`.
