# `submit` did not compare constants if it lacked the earlier job's code

**How it showed.** A tester of the operator's tools found it. From a second operator's kit, or a restored folder, a job
with `[start]` was accepted although an edit drew one of its constants anew.

**Cause.** Without the earlier job's code on its disk, Python took this job's code for it.

**Fix.** `submit` first fetches that code from the servers.

**Test.** `test_run_and_submit_compare_with_the_code_that_the_earlier_job_had` in
`tests/scans/test_inherited_models.py`.

**Cost.** Such a `submit` needs a server that has the earlier job's code.
