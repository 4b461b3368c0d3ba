# Old forms of DICOM were read as noise

**Found by** an independent test of scans and tables.

**How it showed.** An AUROC of 1.00 fell to 0.40 with 12 bits under `HighBit` 15, and to 0.51 in big endian without a
meta header.

**Cause.** Nothing read `HighBit`, and a file without a syntax was taken for little endian.

**Fix.** Both are read rightly, also when an earlier model scores them. TIFF files of signed bytes and ImageJ's stacks,
which Pillow misreads, are refused. A tag that is no number is named.

**Test.** `test_old_forms_of_dicom_give_the_same_picture` and `test_a_tiff_file_that_would_be_misread_is_refused` in
`tests/scans/test_doubtful_pictures.py`.
