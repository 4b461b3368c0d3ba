# A picture that the PACS had replaced was still scored

**How it showed.** An independent test of the PACS connector deleted a held-out picture and stored the right one under a new UID. `evaluate` scored
the deleted one until the cache was deleted.

**Cause.** A job trusted each note for as long as it agreed with the manifest.

**Fix.** Each opening searches again for the rows that are held out, or that the note of saved batches does not show to be trained. It falls back on
the notes, with a warning, if the PACS is down or lists none of them. The manifest follows such a correction.

**Test.** `test_a_replaced_picture_is_taken_unless_it_has_been_trained_on` in `tests/scans/test_pacs_replies.py`.

**Cost.** A restart searches for a tenth of the rows, and in the first epoch for more. A PACS that is down delays it by 1.5 s, and one that hangs by
about 40 s.
