# A file name that is not UTF-8 ended `predict`

**How it showed.** A tester of the clients and connectors found it. The command printed a traceback, and wrote no scan's
score.

**Cause.** Such a name cannot be written to the table as it is.

**Fix.** Its bytes are written as escapes.

**Test.** `test_a_name_that_is_not_utf_8_does_not_end_predict` in `tests/scans/test_sides.py`.

**Cost.** None.
