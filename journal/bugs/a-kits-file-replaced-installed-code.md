# A file in a kit could run in place of reviewed code that was installed

**How it showed.** A tester of the fixes found it. It broke B8. The kit's job listed a file of the installed package
under `network.files`, and the kit had a namesake. The digest hashed the installed file, and Python imported the kit's.

**Cause.** [An earlier fix](a-run-used-the-edited-original.md) put the kit's folder before the installed packages for
every listed file, wherever the digest had read that file.

**Fix.** The listed files count as lying in `network.path` only if the network's own module does.

**Test.** `test_a_kits_file_does_not_run_in_place_of_the_installed_one_that_was_approved` in
`tests/scans/test_own_code.py`.

**Cost.** None.
