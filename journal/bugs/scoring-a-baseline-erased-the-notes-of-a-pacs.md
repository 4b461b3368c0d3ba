# Scoring a baseline erased the run's notes of the PACS

**How it showed.** An independent test of this release's fixes deleted three trained studies from the PACS, and evaluated the run's
baseline. From then on `evaluate` and `replay` refused the run too, although its cache had every scan. No release had this bug.

**Cause.** A baseline's record has no note of saved batches, so all of its training rows counted as open to correction. It searched for them
again, and wrote the empty answers over the notes in the cache that it shares with the run.

**Fix.** A baseline that is opened for scoring counts all its training places as read, and so goes by their notes. It costs nothing.
A new job in the same cache [still replaces the notes](some-replies-of-a-pacs-still-mislead.md).

**Test.** `test_scoring_a_baseline_leaves_the_notes_of_trained_studies` in `tests/scans/test_pacs_replies.py`.
