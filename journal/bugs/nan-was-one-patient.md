# A `Dataset`'s missing patient IDs were all one patient

**How it showed.** A tester of the fixes found it. With NaN for an empty cell, as pandas gives it, 289 of 400 studies
were held out without a warning.

**Cause.** The ID was the text "nan".

**Fix.** What is blank in a table is blank in a `Dataset` too.

**Test.** `test_an_empty_cell_is_no_patient` in `tests/scans/test_users_datasets.py`.

**Cost.** None.
