# A run used the project's edited files instead of its own copy

**How it showed.** A tester of the clients and connectors found it. After an edit of a helper module or of a file of
settings, `splitledger.evaluate` gave a Brier score of 0.212 for a true 0.203, without a word.

**Cause.** Only the network's own module was forced to come from the run's copy. Its helpers came from the working
folder or `PYTHONPATH`, and a relative path led to the working folder.

**Fix.** The copy goes before any folder on Python's path that has a namesake of one of the network's helpers, even that
of the installed packages. A file that is opened by a relative path must equal the run's own.

**Test.** `test_a_run_uses_its_own_copy_though_the_project_is_on_the_path` and the test after it, in
`tests/scans/test_own_code.py`.

**Cost.** If a file that the network opens by a relative path has changed, commands must be run in the folder of the
copy. The error names it.

**Tried and failed.** We first moved such a folder to the end of the path. A tester of that fix showed that the nodes
then trained an installed package instead of the project's changed copy of it, as they always had with
`splitledger.train`.
