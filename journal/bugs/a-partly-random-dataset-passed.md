# A partly random `Dataset` passed the check

**Found by** an independent test of the commands that users give.

**How it showed.** Only the second half of a `Dataset` had a random flip. The job trained, and could not go on after one
kill.

**Cause.** Only the first eight items were read twice.

**Fix.** Each item's digest from the listing is compared with the one from decoding.

**Test.** `test_any_item_that_is_random_is_refused` in `tests/scans/test_reading_again.py`.

**Cost.** Each item is resized once more at a start.
