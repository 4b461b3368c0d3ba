# Copies of pictures shrank the held-out share

**How it showed.** A tester of the hospital's side saw 2.5% of the studies held out, where 20% had been asked for. The
pictures had copies, and no patient IDs.

**Cause.** A group of related studies took the highest of its members' lots. Three copies were so held out with the
chance 0.2 × 0.2 × 0.2. The same held for patients who shared a picture.

**Fix.** One of the group's keys draws for the whole group. The highest lot was meant to keep a trained study from being
held out, which the record of sides now ensures.

**Test.** `tests/scans/test_odd_files.py`: `test_copies_do_not_shrink_the_held_out_share`.

**Cost.** A new run may divide such groups otherwise than it would have before. A very large group is now held out as
often as a small one.
