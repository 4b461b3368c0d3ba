# Unreviewed code ran in three more ways

**How it showed.** A tester of the fixes found it. Each way needs a kit that was tampered with, and a certain line in
the reviewed code. That code put the target of a linked subfolder on Python's path, ran a file with `runpy`, or loaded a
reviewed file by its path, for which Python took planted bytecode.

**Cause.** The gate confined only the folder itself, and only its own loader passed over `__pycache__`. The digest took
every Python file that was opened for an imported module.

**Fix.** The gate also confines what the code puts on the path, if a link in the folder leads there. Every loader
compiles a reviewed file from its source. The digest covers a Python file that is read but not imported.

**Test.** `test_so_is_the_folder_to_which_a_subfolder_is_linked`, `test_the_digest_covers_code_that_is_run_by_its_path`
and `test_such_code_is_compiled_from_its_source` in `tests/scans/test_own_code.py`.

**Cost.** A network that runs a file by its path has another digest than before.

**Tried and failed.** To refuse every link to a folder would also refuse a project whose scans are linked into it.
