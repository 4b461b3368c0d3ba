# A shared accession number paired a label with a stranger's scan

**How it showed.** An independent test of the PACS connector gave six numbers two patients' studies each. `dicomweb_only` chose the strangers'
pictures, which were trained on, although the table's `PatientID` contradicted the PACS.

**Cause.** All studies of a number were pooled, and series were counted only after the filter. Nothing compared a row's patient with the search's.

**Fix.** The row's patient chooses among several before the filter, and without one the row is refused. A number in its own case wins over one in
another. A row whose patient differs from the PACS's is refused if half of the rows, or ten patients, agree; otherwise the table has pseudonyms.
A job that an earlier release began keeps training on what it has listed. Its hospital warns of such rows, and `evaluate` refuses to score one.

**Test.** `test_a_shared_accession_number_never_gives_a_strangers_scan` and `test_a_row_of_another_patient_is_named_unless_all_have_pseudonyms` in
`tests/scans/test_pacs_replies.py`.

**Cost.** A table that still has an ID which the PACS has merged away must be corrected before a new job.
