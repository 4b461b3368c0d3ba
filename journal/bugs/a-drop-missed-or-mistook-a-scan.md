# A drop missed some of a patient's scans, and took other patients'

**How it showed.** A reading of the code found the first two cases, and an independent test of drops found the others.

| Case | Cause | Fix |
|---|---|---|
| A header was rewritten to a new ID, and the drop named the old one. Later jobs took the scan. | The new header changed the file's digest too. | The drop takes the file that is now in the row of the patient's study, with a warning, unless that job knows the file as another study's. |
| A scan with no ID in its header stayed in the cache, if no job listed it and its row had been deleted. | Nothing said whose scan it was. | A drop deletes every cached scan that no job and no row has. |
| A picture had been exported again under a temporary ID, and that copy was still trained on. | Only equal files were linked. | The manifest has the picture of every study that was read, and equal pictures are linked. |
| Forty patients had one blank file, and a drop of one took them all. | Equal files were always linked. | A file or picture that more than ten patients of a job have links nobody. |

**Test.** These are in `tests/scans/test_drop_command.py`, in that order:
`test_no_later_job_has_a_dropped_scan_whose_header_has_been_rewritten`, `test_a_scan_of_no_job_leaves_the_cache_although_its_row_has_gone`,
`test_another_export_of_a_dropped_patients_picture_goes_too` and `test_a_placeholder_file_takes_no_other_patient_along`.

**Cost.** If a dropped patient's file name is given to a new scan, a later `drop` of that patient takes the new scan too, and says so. If the cache has a
scan that no job lists, `drop` reads the files of all unlisted rows. A cache that several hospitals share loses the others' scans, which costs only time.

**What is left.** [Equal pictures that no job has listed](equal-pictures-can-mislead-a-drop.md) are not recognised. A PACS's cache is cleared only by its patients' IDs and its images.
