# The category `-` was lost in a study with two rows

**Found by** an independent test of the commands that users give.

**How it showed.** With `er = ["+", "-"]` and two views, all 130 studies with `-` counted as unknown.

**Cause.** Merging rows emptied each cell that looked blank.

**Fix.** A cell that spells one of the job's categories or classes has a value.

**Test.** `test_a_category_may_look_like_no_value` in `tests/scans/test_reading_again.py`.
