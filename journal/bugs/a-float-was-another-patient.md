# Patient 17.0 was not patient 17

**How it showed.** A tester of the clients and connectors found it. One empty cell made pandas read the IDs of one
`Dataset` as floats. All 20 held-out patients were also trained on, with no error.

**Cause.** An ID was turned into text as it came.

**Fix.** A whole float counts as the integer.

**Test.** `test_a_number_is_the_same_patient_as_a_float` in `tests/scans/test_users_datasets.py`.

**Cost.** Such an ID has another digest in the record of studies. Records from before folder format 5 are refused
anyway.

**Twin.** A tester of the fix found the same for a cell of a table, which is mended too (`test_so_it_is_in_a_table`).
