# A drop missed studies that the split knew to be the patient's

**How it showed.** An independent test of hospitals' studies dropped a patient by the ID in a DICOM header, and the next job trained on that patient's
PNG file. The same went for `MRN-017` beside `17`. A patient of a test `Dataset` was refused as unknown, and stayed in the cache.

**Cause.** The command compared the given IDs with each study's own, and did not search a `Dataset`.

**Fix.** The search follows the links that a drawn split follows, but not through a placeholder. The list keeps the other IDs, so later studies are
left out too. A near spelling is dropped with a warning that names it. A `Dataset` is searched item by item.

**Test.** `test_the_studies_that_a_split_would_keep_together_go_together` and `test_a_patient_of_the_test_dataset_is_found_and_leaves_the_cache` in
`tests/scans/test_drop_command.py`.

**Cost.** Another patient whose ID is nearly the same is left out too.
