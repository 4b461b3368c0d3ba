# Text was written to CSV as a formula

**How it showed.** A job had a finding called `=2+3`. `evaluate` and `predict` wrote that name as it came, into files that a
hospital opens in a spreadsheet beside its patients' IDs. `held-out` did the same with names of files and patients.

**Cause.** Three commands each had their own `csv.writer`.

**Fix.** `data/spreadsheets.py` is the one writer. It puts an apostrophe before text that begins with `=`, `+`, `-` or
`@`, also after white space, in full width, and after a semicolon or a tab, where a spreadsheet with another separator
would begin a cell. Numbers are left alone. The reader of tables removes that apostrophe again.

**Test.** `tests/scans/test_spreadsheets.py`.

**Cost.** A program that reads these files sees the apostrophe.
