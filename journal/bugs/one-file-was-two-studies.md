# One file was two studies

**Found by** an independent test of the known issues.

**How it showed.** `images/0.png` and `./images/0.png` were two studies, whose labels contradicted each other.

**Cause.** Rows were merged by the name as it was spelt.

**Fix.** They are merged by the file that was found. The study takes the first spelling in the alphabet, so the rows may
still be sorted.

**Test.** `test_a_file_is_one_study_however_its_path_is_spelt` in `tests/scans/test_doubtful_tables.py`.
