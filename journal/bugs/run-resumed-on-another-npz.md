# A run resumed on another `data.npz`, and could never be replayed

**How it showed.** After 20 of 60 steps, a run went on with a file of the same name and other labels.

**Cause.** Only the file's base name was compared.

**Fix.** Each hospital's record of sides has a digest of all the file's studies. The hospital, `run` and the checks
refuse another file.

**Test.** `tests/scans/test_sides.py`: `test_a_run_is_held_to_its_npz_file_and_a_later_run_to_its_split`.

**Cost.** The file is read and digested twice more at a hospital's start.
