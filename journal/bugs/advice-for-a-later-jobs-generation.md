# `recover` gave advice that did not work for a later job

**How it showed.** A tester of the operator's tools suspected it. An alliance's folder from a backup lacks a later
recovery. `recover` said to put the file `generation` in `authorities/`, where a later job never looks for it.

**Cause.** A later job's file there is called `generation-RUN`.

**Fix.** The error gives the file's whole path.

**Test.** `tests/ledger/test_recovery_rules.py`: `test_an_old_folder_is_told_which_file_has_a_later_jobs_generation`.

**Cost.** None.
