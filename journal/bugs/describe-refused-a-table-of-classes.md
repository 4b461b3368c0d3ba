# `describe` refused a table of classes

**Who found it.** An independent test of hospitals' tables.

**What happened.** A table with a class in `dx` and a column `sex` was trained, but `describe` said that `sex` might deny a finding.

**The cause.** `describe` runs none of the job's code, and took every task with names for `Findings`.

**What we tried.** We counted a table as classes if it was in doubt as one of findings, and sound as one of classes. But a table with rows such as
`1.png,mass,0` has that form too, and `describe` then gave 139 positives for 56. A wrong count is worse than a refusal, so we undid that.

**What stays.** Without the task, the table has two readings. `describe` refuses it, and gives the line `other_columns = ["sex"]` to paste.

**The test.** `test_describe_never_guesses_that_a_doubtful_table_is_one_of_classes` in `tests/scans/test_doubtful_tables.py`.
