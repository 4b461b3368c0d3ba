# A filter hid a patient in two splits

**How it showed.** 100 of 200 test studies had the IDs of trained patients, and `run` refused the table. With
`only = { split = ["train", "val"] }`, which was the way to protect the test rows, `run`, `describe` and `evaluate` said nothing.

**Cause.** Rows were filtered before patients were compared.

**Fix.** The listing keeps each row that is left out, by `scans.only` or for a missing file, with its split and its patient.
`data/marked_splits.py` compares those with the rows that are read. The column of splits is also found if the filter leaves only one word
in it.

**Test.** `test_a_patient_in_two_splits_is_refused_however_the_rows_are_filtered` in `tests/scans/test_three_splits.py`.

**Cost.** A table that joins several sites, each of which numbers its patients from 1, is refused until its IDs are made distinct.
