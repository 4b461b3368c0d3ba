# `run` on a finished run rebuilt nothing, and wrote a report without a hospital

**How it showed.** A tester of the operator's tools suspected it. A finished run had lost a hospital's state folder.
`run` exited with 0, and replaced the report with one that lacked that hospital's score.

**Cause.** A run that was over started no node, and the report is made from the hospitals' state folders.

**Fix.** If a hospital lacks its records or its final part, the nodes start as for any resumed run. The report is
written only once that has succeeded.

**Test.** `tests/cluster/test_damaged_scores.py`: `test_a_finished_run_rebuilds_a_lost_hospital_before_it_reports`.

**Cost.** Such a run takes as long as the rebuild, and fails if its history is pruned and it has no mirror.
