# `fit` gave no warning about missing patients or findings that never occur

**How it showed.** `fit` printed a score for studies without patients, and said nothing of them.

**Cause.** It opened the studies without asking for their warnings.

**Fix.** It logs the same warnings as a hospital.

**Test.** `tests/scans/test_sides.py`: `test_a_fit_is_not_scored_on_what_trained_the_trunk_and_gives_the_warnings`.

**Cost.** None.
