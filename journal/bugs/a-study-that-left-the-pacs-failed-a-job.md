# A study that had left the PACS failed a job whose cache was whole

**How it showed.** An independent test of this release's fixes restarted a hospital while one held-out study was deleted from the PACS, to be
sent again. The job failed, and stayed so when the study was back. No release had this bug.

**Cause.** The [search for replaced pictures](a-replaced-picture-was-still-scored.md) took an empty answer for a correction, and wrote it over
the row's note. It kept the notes only if all studies were absent.

**Fix.** A job keeps the note of each study that the PACS no longer lists, and warns with their number. So, as in 0.5.0, a study that is
deleted for good is still read from the cache, until its patient is dropped or a new job lists the studies.

**Test.** `test_a_job_keeps_a_cached_study_that_has_left_the_pacs` in `tests/scans/test_pacs_replies.py`.
