# A study with a stray report was taken for missing

**How it showed.** An independent test of the PACS connector saved reports without a `PatientID` into twelve studies. With `skip_missing_files`, the
job used 28 of 40 studies.

**Cause.** Orthanc lists such a study once for each patient, and answers 404 for its headers. We kept one record's count, asked for the headers as the
count did not fit, and took the 404 for a deletion.

**Fix.** The records' counts are added, so no headers are needed. If headers fail, a study is absent only if a new search lacks it. Otherwise it is
its row's problem, which `skip_missing_files` does not skip.

**Test.** `test_a_report_without_a_patient_hides_no_study` and `test_a_study_that_is_deleted_during_the_search_is_absent` in
`tests/scans/test_pacs_replies.py`.

**Cost.** None.
