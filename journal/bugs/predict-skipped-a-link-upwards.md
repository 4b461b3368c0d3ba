# `predict` skipped a link to a folder above without a word

**How it showed.** A developer suspected it. A folder had a link to its parent, whose other scans were neither scored
nor named.

**Cause.** To avoid a loop, [the search](predict-skipped-a-linked-folder.md) followed no link to a folder that contains
one that it was searching.

**Fix.** It follows that link like any other, and passes over only the folders that it is searching already.

**Test.** `tests/scans/test_odd_files.py`: `test_a_link_to_a_folder_above_is_followed_to_its_other_scans`.

**Cost.** A link far upwards makes the search long.
