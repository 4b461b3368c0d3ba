# `provision` copied a package's whole folder into every kit

**How it showed.** Scans and labels that lay in the network's package landed in the kits of the trunk servers and ledger
members. With `--dir` inside the package, the folder was copied into itself until the command crashed.

**Cause.** `provision` copied the package with `copytree`, and had its own way to copy code beside the one of `run`.

**Fix.** It copies only what the code's digest covers, as `run` does. A trial's scans and Dataset, which go only to
hospitals' kits, are copied without any run's or alliance's folder that lies among them.

**Test.** `tests/alliance/test_kit_contents.py`: `test_a_kit_gets_only_the_code_of_a_package` and
`test_a_trial_does_not_copy_the_alliance_into_itself`.

**Cost.** None.
