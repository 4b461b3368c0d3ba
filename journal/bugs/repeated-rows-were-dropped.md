# Repeated rows were dropped in silence

**How it showed.** A researcher repeated the rows of the rarer class. 974 rows should have given 93 steps, and gave 60.

**Cause.** All the rows of a file are merged into one study, as a table with a row for each finding needs.

**Fix.** A join makes such rows by accident and oversampling makes them on purpose, so `data/repeats.py` refuses the table until
`scans.repeated_rows` says `"once"` or `"each"`. A scored study counts once. `"each"` is refused under label protection, where every copy
would get noise of its own.

In a table of names, rows that differ in another cell may be two readers'. They are merged as before, with a warning.

**Test.** `tests/scans/test_repeated_rows.py`.
