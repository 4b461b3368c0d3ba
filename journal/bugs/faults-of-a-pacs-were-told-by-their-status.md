# An outage failed a job, and a damaged file was taken for an outage

**How it showed.** An independent test of the PACS connector cut images short with the status 200, or let a gateway answer 404, for 25 s. The job
failed for good. With one damaged file, for which Orthanc answers 500, `predict` scored nothing and named no row.

**Cause.** The status alone decided whether the PACS or the study was at fault, and nothing checked that an image had all its bytes.

**Fix.** An image must have all its pixels. A failure is one study's only while the PACS gives another: see [the decision](../pacs-faults.md). That
study is then named, and a job that has joined waits for it.

**Test.** `test_a_job_outlasts_any_fault_of_the_whole_pacs`, `test_a_study_that_fails_a_search_is_named_alone` and their neighbours in
`tests/scans/test_pacs_replies.py`.

**Cost.** A study that gets a 500 is named only after 32 s of tries. Up to five other images are fetched to tell, and are not kept.
