# A missing view with a short study ID still took its labels and its side along

**Who found it.** The author of [the first fix](a-missing-view-took-its-labels-along.md), who left it open.

**What happened.** The patients were only in the files' headers, or nowhere, and the studies had IDs such as `2`. A study whose `held_out` stood only in a
skipped row was trained on, and with `blank = "absent"` it lost its findings. The same happened with a long ID that two patients had, such as a date.

**The cause.** A row that was left out lent its cells only if its ID was long and one study had it. Every other such row was passed over in silence.

**The fix.** If no two patients of the table share an ID, the ID says whose view it is. Otherwise nothing does. The table is then refused if the row
could change an empty side, or an empty label that means "absent". A job that protects its labels takes those labels as unknown whatever the skipped
row says, because one label must not decide the labels of other studies.

**Cost.** Such a table needs a column `patient`, even if every row has its own labels.

**The test.** `test_a_small_number_that_no_two_patients_share_says_whose_view_is_missing` and the three tests after it, in `tests/scans/test_doubtful_tables.py`.
