# `describe` crashed on a file that was cut off

**Found by** an independent test of scans and tables.

**How it showed.** A DICOM file ended within its header. `describe` gave a traceback, and did not name the file.

**Cause.** The patient's ID was read outside the guard that decoding has.

**Fix.** `dicom.patient_id` turns the error into that study's problem.

**Test.** `test_describe_names_a_file_that_ends_within_its_header` in `tests/scans/test_doubtful_pictures.py`.
