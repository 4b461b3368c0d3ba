# Three kinds of file got the wrong shades

**How it showed.** A tester of the hospital's side found it. A 12-bit DICOM file with a VOI table of 8 bits was
scrambled. A `LINEAR_EXACT` or `SIGMOID` window of width 1 or less was ignored. An 8-bit NIfTI file was stretched,
against the documentation. Of 30 predictions, 15, 7 and 7 changed sides.

**Cause.** pydicom holds a table's indices in the type of its entries, where they wrap. The least width of a plain
window was applied to all three kinds. The NIfTI reader did not look at the file's bits.

**Fix.** The values are clipped to the table, which is then read with 16 bits. Those two kinds of window may have any
width above 0. An 8-bit NIfTI file spans all that it could store.

At first that made a NIfTI file of only 0 and 1 all but black, as the scripts of two earlier bugs showed. Such a file is
black and white again. A reader of the code then found that this looked only at the scaled values, so a file that stored
0 and 1 with a slope or an intercept stayed black. The stored values now count too
(`test_a_nifti_file_that_stores_only_0_and_1_is_black_and_white_at_any_scale`).

**Test.** The first four tests in `tests/scans/test_odd_files.py`.

**Cost.** Such files give other scans than before.
