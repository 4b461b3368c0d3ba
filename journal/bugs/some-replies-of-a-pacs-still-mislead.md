# Some replies of a PACS still mislead (open)

**How it showed.** We noted these while [sorting a PACS's faults](../pacs-faults.md), and then showed each against a real Orthanc.

| What happens | Cause | Test in `tests/scans/test_pacs_replies.py` |
|---|---|---|
| A job misses that the PACS has merged a trained patient with a held-out one, so that patient is scored. `drop` and the next job see it. | A job searches again only for the rows that may still be corrected. | `test_a_job_sees_the_merged_patient_of_a_trained_study` |
| A hospital that needs the PACS in mid-job stops if its password is refused, even if only the PACS's directory is down. | To repeat a wrong password could lock the account. | `test_a_job_outlasts_a_refusal_of_its_password` |
| A study whose search gets an empty reply with the status 200 is called absent. | Some servers say "none" that way. | `test_an_empty_reply_makes_no_study_absent` |
| A study whose only picture is a scanned form is taken for a scan, unless `dicomweb_only` names a `Modality`. | Any image with pixels counts. | `test_a_scanned_form_is_no_scan` |

**Fix.** None yet. All four tests are expected to fail.
