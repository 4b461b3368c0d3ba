# Subgroups were wrong

**Found by** an independent test of scans and tables.

**How it showed.** `--by bnp:100,1000` put `2,720` under 100, and one of four weeks vanished from `--by StudyDate`.

**Cause.** The cells were not checked for thousands. The subgroups were keyed by names whose bounds had six digits.

**Fix.** The cells are checked as labels are, and the bounds are written in full.

**Test.** `test_subgroups_have_their_whole_bounds_and_no_doubtful_number` in `tests/scans/test_doubtful_tables.py`.
