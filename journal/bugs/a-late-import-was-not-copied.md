# A module that only the loss imports was not copied with the network

**How it showed.** A tester of the clients and connectors found it. The job passed `run`'s checks, and its nodes stopped
after it had begun.

**Cause.** Only the network's function was watched for what it reads.

**Fix.** The list of files also comes from one pass through the parts and the loss.

**Test.** `test_a_module_that_is_imported_late_goes_with_the_network` in `tests/scans/test_own_code.py`.

**Cost.** None.

**Tried and failed.** A tester of that fix found that it missed `augment`, `schedule` and the task, which are now tried
too. Whatever is first imported later still, as by an optimiser's step or a task's plots, must be listed in
`network.files`. The guide says so.
