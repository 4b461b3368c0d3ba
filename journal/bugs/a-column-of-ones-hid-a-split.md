# A column of 1 and 0 hid a split

**Symptom.** A table had `is_train`, `test` or `is_valid`, with 1 and 0. The column was passed over, and the draw trained on most of the rows that it held out.

**Cause.** Only `held_out` and `is_test` were known as such columns.

**Mend.** A longer list would be a guess, as `valid` may well mean that a scan is usable. So a new job refuses such a column if it would hold out a study that
could otherwise be trained on, and gives the two lines that decide: `scans.split` or `scans.other_columns`. Under `scans.split`, a 0 in `is_train` means `test`,
so those rows do not choose the best epoch either. A column that `scans.only` names is not asked about.
