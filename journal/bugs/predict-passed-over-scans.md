# `predict` passed over scans

**Found by** an independent test of scans and tables.

**How it showed.** Of 10 scans it scored 5, said "Scored 5 of 5", and exited with 0.

**Cause.** Three lists of suffixes differed, and whatever was on none of them was left out in silence.

**Fix.** There is one list. A file also counts by its first bytes, or if it is named like its neighbours. Files that are
passed over are counted and named.

**Test.** `test_every_file_of_a_folder_is_tried_or_named` in `tests/scans/test_doubtful_pictures.py`.
