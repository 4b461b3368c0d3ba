# `describe` missed a kit's usual folder

**Symptom.** In an alliance whose first job was synthetic, a hospital had put its scans in `scans/NAME` of its kit, where a later job
reads them. `describe KIT --job NAME` said that the job reads no table of labels there. No release had this.

**Cause.** Such a node file has no `[scans]`. `serve` then supplies the usual folder for each job, but `describe` did not.

**Fix.** `describe` supplies it too. It also says so plainly if the job does not ask for this hospital, or if `--job` is given with a
job file.
