# Some replies of a PACS still mislead (open)

**How it showed.** We noted these while [sorting a PACS's faults](../pacs-faults.md), and then showed each against a real Orthanc.

| What happens | Cause | Test in `tests/scans/test_pacs_replies.py` |
|---|---|---|
| A job misses that the PACS has merged a trained patient with a held-out one, so that patient is scored. `drop` and the next job see it. | A job searches again only for the rows that may still be corrected. | `test_a_job_sees_the_merged_patient_of_a_trained_study` |
| A hospital that needs the PACS in mid-job stops if its password is refused, even if only the PACS's directory is down. | To repeat a wrong password could lock the account. | `test_a_job_outlasts_a_refusal_of_its_password` |
| A study whose search gets an empty reply with the status 200 is called absent. | Some servers say "none" that way. | `test_an_empty_reply_makes_no_study_absent` |
| A study whose only picture is a scanned form is taken for a scan, unless `dicomweb_only` names a `Modality`. | Any image with pixels counts. | `test_a_scanned_form_is_no_scan` |

An independent test of the fixes showed the first of these two against Orthanc, and found the second by reading.

| What happens | Cause | Test |
|---|---|---|
| A report without an `AccessionNumber` stops a whole table of such numbers, and no row is named. A table of `StudyInstanceUID`s works. | The PACS fills the study's record from the report, and so seems to ignore the search. | `test_a_study_may_be_listed_without_its_accession_number` |
| Once a new job has listed the studies in the same cache, an earlier job cannot read one that the PACS has deleted. | Jobs share a row's one note, which a new listing replaces. | `test_a_new_job_leaves_an_earlier_one_its_deleted_study` |

**Fix.** None yet. All six tests are expected to fail.
