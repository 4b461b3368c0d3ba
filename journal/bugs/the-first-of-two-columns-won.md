# The first of two columns won

**Found by** an independent test of scans and tables.

**How it showed.** `Classes` took 8 of 40 labels from a column `findings`, although the table had `class`. `StudyID`,
which was 1 throughout, won over `StudyInstanceUID`, and 120 studies became 60.

**Cause.** Each key had one list of usual headings, whose earliest won.

**Fix.** `data/headings.py` compares all such columns, and refuses with the deciding line if they differ. `Classes`
looks at `class` and `label` first. Two spellings of one heading, and two columns that hold studies out, are compared
too.

**Test.** `test_rival_columns_of_labels` and `test_a_respelt_cell_or_a_rival_column_changes_no_study_or_is_named` in
`tests/scans/test_doubtful_tables.py`.
