# `scans.only` took a row that was `pending` for a final one

**Who found it.** An independent test of hospitals' tables.

**What happened.** With `only = { status = "final" }`, a file's second row with the status `pending` was kept, and its finding was trained as present.

**The cause.** A row without a value takes the value of its file's other rows. The words for an unread label counted as no value here too.

**The fix.** In a new job, a word that says how far a reading has come is a value of its own in a column that chooses rows. Words such as `NA` and `unknown`
still say only that the cell has no value.

**The test.** `test_a_row_that_nobody_has_read_does_not_pass_for_a_final_one`.
