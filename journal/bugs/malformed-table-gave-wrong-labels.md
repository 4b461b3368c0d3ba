# A malformed table gave wrong labels, or lost rows

**How it showed.** An unquoted comma shifted a row's labels, and an open quotation mark swallowed all later rows. Of two
columns with one name, the last was taken.

**Cause.** Extra cells were dropped, and the reader was not strict.

**Fix.** The reader is strict. A row with too many or too few cells, a cell that has swallowed rows, and a repeated
column that is in use are refused with their lines.

**Test.** `tests/scans/test_tables.py`: `test_a_row_whose_cells_have_slipped_is_refused`,
`test_a_row_that_lacks_a_cell_is_refused`, `test_a_finding_with_two_columns_is_refused`.

**Cost.** Such tables must be mended, also those of a spreadsheet that leaves out the empty cells at the end of a row.

**Tried and failed.** Filling a short row up with empty cells shifts its labels if the missing cell is not the last.
