# A subfolder, or the working folder, let code past the import gate

**How it showed.** A reader of the code suspected it, and a test then showed it. Reviewed code put `vendor/` on Python's
path, and a file there ran although the digest did not cover it. And `splitledger.evaluate` ran a `typer.py` that lay in
the working folder, which may be a kit.

**Cause.** The gate left alone every subfolder that had no approved file, for the sake of virtual environments. The Python
interface started its commands without `-P`.

**Fix.** A subfolder that comes on to the path after the gate is confined too, unless it lies in a folder that was on the
path before, or in that of a `Dataset`. `splitledger.evaluate` starts its command with `-P`. `splitledger.train` does not,
as it looks in the working folder for the user's own network, so do not call it from inside a kit.

**Test.** `test_a_subfolder_that_the_code_puts_on_the_path_is_behind_the_gate` and
`test_evaluate_imports_nothing_from_the_working_folder` in `tests/scans/test_own_code.py`.

**Cost.** Code that imports late from such a subfolder must list those files in `network.files`.
