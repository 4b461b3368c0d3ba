# `submit` took a job that no node could build

**How it showed.** On an enrolled alliance, we submitted a job whose `cut_kib` could not be reached. `submit` printed the refusal as a
warning, added that the kits might lack files, and offered the job to the hospitals. `run` refuses the same job.

**Cause.** An operator's machine need not have all the libraries and files of a network. So `provision` and `submit` took every error
of the build for such a lack, also a wrong `cut_after` or parts that do not fit.

**Fix.** After an error, a second child finds out whether the user's function runs here, and whether a failed import or a missing file lies behind
the error. If nothing is lacking, a new job is refused. An error in the function itself is still only a warning, as it may depend on the machine.

**Test.** `test_a_job_that_no_node_could_build_is_refused` and `test_the_operator_need_not_have_all_that_the_nodes_have` in
`tests/scans/test_lacking_files.py`.

**Cost.** A network that fails is built again before the message.
