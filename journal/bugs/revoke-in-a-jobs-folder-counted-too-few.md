# `revoke` in a later job's folder counted only that job's servers

**How it showed.** A tester of the operator's tools found it. The command exited with 0 while two of four trunk machines
lacked the list, and updated no kit.

**Cause.** Such a folder leads to the alliance's authorities, but not to its queue or its kits.

**Fix.** The command goes to the alliance's folder first, as `drain` and `retire` do.

**Test.** `test_so_do_they_if_the_command_names_a_later_jobs_folder` in `tests/alliance/test_revoking.py`.

**Cost.** None.
