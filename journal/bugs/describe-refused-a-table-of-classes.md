# `describe` refused a table of classes

**Who found it.** An independent test of hospitals' tables.

**What happened.** A table with a class in `dx` and a column `sex` was trained, but `describe` said that `sex` might deny a finding.

**The cause.** `describe` runs none of the job's code, and took every task with names for `Findings`.

**The fix.** If the table is in doubt as one of findings, and is sound as one of classes, it is counted as classes. A warning says so, and what another task would need.

**The test.** `test_a_table_of_classes_is_described_although_its_task_is_not_known` in `tests/scans/test_doubtful_tables.py`.
