# `splitledger.train` ran a file that lay in a kit

**How it showed.** [An earlier fix](a-subfolder-let-code-past-the-gate.md) left it open. A test then put a `typer.py` into a kit.

**Cause.** `train` put the working folder on Python's path, for the sake of the user's own network.

**Fix.** It does not, if that folder is a kit or lies in one.

**Test.** `test_train_imports_nothing_from_a_kit_that_is_the_working_folder` in `tests/boundary/test_gate.py`.
