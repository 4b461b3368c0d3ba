# An unread study counted as healthy

**Found by** an independent test of the known issues.

**How it showed.** 30 of 60 studies said `Report pending` or the like, and were counted as negatives.

**Cause.** A name that the job lacked was passed over, unless it was on a closed list of words for no value.

**Fix.** A label says "absent" only through a known name: the job's, `No Finding`, or one in `scans.other_findings`.
`scans.unread` has a hospital's words for unread studies. `blank = "absent"` had the same fault, as it made `not read` a
negative.

**Test.** `test_a_name_that_is_not_understood_is_no_negative_label` and
`test_an_unread_study_is_not_healthy_where_an_empty_cell_is` in `tests/scans/test_doubtful_tables.py`.

**Cost.** A job with some of NIH's or VinDr's findings needs one line, which the error gives.
