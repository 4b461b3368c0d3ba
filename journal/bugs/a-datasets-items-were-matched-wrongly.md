# A `Dataset`'s items were matched wrongly after a drop

**How it showed.** An independent test of drops found four ways in which a job could be neither evaluated nor rebuilt.

| Case | Cause | Fix |
|---|---|---|
| A patient was dropped before the job began, and the item was still there. | The `Dataset` had its first length, so every item counted as the job's. | The items are matched to the manifest if it lists fewer, and the hospital has dropped anyone. |
| A protected job had left a copy out, which was then corrected. Another item was dropped or added. | Once items could have moved, the job chose anew among the copies. | A matched item stays in or out as its entry did. |
| A held-out item moved to where a copy had been. | The manifest kept the former names of copies. | For a `Dataset` it keeps only their present names. |
| Two readers' items of one picture shifted by one, and changed places. | One of them matched the other's name. | Such twins are matched by their order, unless all have their names or their number has changed. |

**Test.** `test_an_item_that_was_dropped_before_the_job_stays_out_of_it`, `test_a_copy_that_has_been_corrected_stays_out_when_other_items_change` and
`test_items_with_the_same_picture_keep_their_places_when_they_shift` in `tests/scans/test_drop_command.py`.

**Cost.** A `Dataset` that still has an earlier dropped patient is read once more at each start. Twins that differ only in their labels must keep their
order, or the job refuses them as changed.
