# The check of an edited network's constants erred both ways

**How it showed.** A tester of the fix for [edited networks](an-edit-drew-the-constants-anew.md) found it. An edit in a
module that the network imports drew a projection anew, unnoticed, and the AUROC fell from 1.000 to 0.018. A harmless
edit was refused if the build tried the model through a BatchNorm.

**Cause.** The earlier job's code was given the new job's modules. Running statistics were taken for constants.

**Fix.** The earlier job is built with the modules of its own folder, and running statistics are left out.

**Test.** `tests/scans/test_inherited_models.py`: `test_so_is_an_edit_of_a_module_that_the_network_imports` and
`test_running_statistics_are_no_constants`.

**Cost.** None.
