# A `Dataset`'s items changed sides when another was deleted or added

**How it showed.** An independent test of hospitals' studies deleted a dropped item, as the command allowed. With `test_share`, or with `random_split`
in the hospital's function, the job could then be neither evaluated nor rebuilt. One added item did the same, or put a test patient among the
validation studies.

**Cause.** A drawn test item took the side of whichever item had had its number. And an item that the manifest had matched took its side and its place
from where it lay now.

**Fix.** A study goes by its name only if no split has its picture. A matched item has the side and the place that the manifest gives it, even if it
now lies in another `Dataset` or has another ID.

**Test.** `test_every_item_keeps_its_side_and_its_place_when_another_goes_or_comes` and
`test_items_whose_ids_have_been_corrected_are_dropped_or_kept_by_those` in `tests/scans/test_drop_command.py`.

**Cost.** If an item that was trained on is missing, the test's items are read in the search for it. Former test items that are dealt into another
`Dataset` are no longer in that job's test.
