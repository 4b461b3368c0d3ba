# `combine` counts a common test set once for each kit (open)

**How it showed.** It is what [the fix for `compare`](common-test-counted-for-each-site.md) left. Two hospitals tested on the same 24 studies, and the mean of
`combine` claimed 48. Its interval treats the two as independent, and so is too narrow.

**Cause.** A file of `compare --share` says nothing of pictures.

**Fix.** None yet. The files would need marks of their pictures that match across hospitals, and such a mark lets anyone test a guess. `compare` on the
gathered folders is right.

**Test.** `test_so_it_does_in_what_combine_makes_of_their_files` in `tests/evaluation/test_held_baselines.py`, which is expected to fail.
