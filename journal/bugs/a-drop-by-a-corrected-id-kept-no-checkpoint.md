# A drop by a corrected or merged ID missed the study

**How it showed.** An independent test of the hospital's client corrected an ID in the table, and dropped the patient by the new ID. `drop` found no
study of the job and allowed the deletion, after which one lost state disk destroyed the model. An independent test of the PACS merged two IDs there,
and the job trained on after the drop.

**Cause.** A job knew each study only by the IDs that it had when the job began. The command read headers and asked the PACS only if no job knew the
ID.

**Fix.** `data/patient_search.py` looks every row or item up as it is now, and matches it to the jobs' studies by name and by file. The drop's list
has the digests of those files, so it holds for every job whatever becomes of the ID. If the search cannot be completed, the drop holds for what was
found, and the command fails.

**Test.** `test_a_study_is_found_by_an_id_that_it_has_been_given_since` and its neighbours in `tests/scans/test_drop_command.py`, and the plants
`studies_are_known_only_by_their_first_ids` and `a_merged_study_counts_as_dropped_since_its_patient_was` in `tests/simulation/test_drops.py`.

**Cost.** Each `drop` reads every header, searches the PACS for every row, or reads every item. It exits 1 while the PACS is down. A file that is
identical to a dropped patient's is dropped too.
