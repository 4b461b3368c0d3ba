# A kit could hide a secret, or code that replaced the reviewed code

**How it showed.** A kit's `job.json` led to a hidden folder with a secret that the operator knew. In another kit, a
package took the place of the module that the hospital had reviewed. Nothing named either file.

**Cause.** The guide listed a few bad files, and the only check was a warning that a planted certificate silenced.

**Fix.** `certificate request` refuses a hospital's kit that has any file or link which `provision` does not write. No
file can prove that a kit has been used before, so a renewal needs `--used-kit`. A `job.json` must name a job. The
message that asks for a digest to be approved lists the files that the digest covers. An empty folder counts as a
file, since `run` asks no policy where there is one called `launcher`. The node file may not take its policy or its job
from another of the kit's files.

**Test.** `tests/boundary/test_hostile_operator.py`: `test_a_new_kit_with_a_planted_file_is_refused` and the six tests
that follow it.

**Cost.** A hospital requests its certificate before it puts scans and code into its kit, and adds an option to renew.

**Found later.** The node file's `credentials` could lead to a folder that came beside the kit, with a secret in it, and
its `scans.dataset` to code that is appended to a certificate. `certificate request` now refuses both. The test is
`test_a_new_kits_node_file_may_lead_to_no_secret_and_no_code`.
