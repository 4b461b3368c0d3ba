# `predict` left out the clips that lay among single pictures

**How it showed.** A tester of the clients and connectors found it. Of four clips in a folder that also had a still, one
was scored, and three were not named.

**Cause.** Once a folder had been taken for a series, its other files were not looked at.

**Fix.** Every file is looked at.

**Test.** `test_a_clip_is_found_among_single_pictures` in `tests/scans/test_volumes.py`.

**Cost.** `predict` reads the header of every slice once more.
