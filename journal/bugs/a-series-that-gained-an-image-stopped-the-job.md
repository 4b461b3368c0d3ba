# A series that gained an image stopped the job

**How it showed.** An independent test of the PACS connector stored a late slice into a trained CT, and deleted the cache. The job failed, and asked
for the series to be put back.

**Cause.** The manifest had one digest of all the UIDs, so only whole series and single images could be tried against it.

**Fix.** The manifest also has four bytes of a digest for each image of a series. A stored job gains them when its hospital next joins.

**Test.** `test_a_job_keeps_its_slices_of_a_series_that_grows` in `tests/scans/test_pacs_replies.py`.

**Cost.** 1.2 KB of manifest for a CT of 300 slices. A series that grew before its job was upgraded is still not found without the cache.
