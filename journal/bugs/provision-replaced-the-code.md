# `provision`, given again, replaced the run's code

**How it showed.** A researcher edited the network, and the operator then provisioned again to add a server. Every copy
of the run's code in the alliance's folder was overwritten, so `replay` failed and no kit could join the run.

**Cause.** `provision` compared only the job's identity, which leaves the code out. In a trial it also copied a
Dataset's package and `data.npz` again.

**Fix.** The folder records the code's digest in `network.digest`. Other code is refused before anything is written, and
the message names the run's own copy. The same code mends a damaged copy. A trial's studies are copied only once.

**Test.** `tests/alliance/test_kit_contents.py`: `test_provisioning_again_changes_no_code` and
`test_provisioning_again_changes_no_studies`.

**Cost.** One more file in the alliance's folder. Code that is corrected before the first start needs a new folder too,
as a corrected job file does.
