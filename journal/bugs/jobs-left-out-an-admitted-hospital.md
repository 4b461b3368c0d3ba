# `jobs` left an admitted hospital out of a failed job's sites

**How it showed.** The developer of [an earlier fix](an-admitted-hospital-kept-no-failed-job.md) noted it. `jobs` said
"1 of 2 sites" of the failed job `first`, although both hospitals had trained in it.

**Cause.** A server whose process has not answered names only the founders in its notice of the job's end.

**Fix.** The notice now lists the sites of the log whenever the server has read it. If it lists none, `jobs` counts the
admitted hospitals as it does while the job runs.

**Test.** `tests/installation/test_steward.py`:
`test_jobs_counts_an_admitted_hospital_of_a_job_that_a_server_without_the_log_has_failed`.

**Cost.** If no log was read, the count includes a hospital that is retired, or is enrolled and not yet admitted.

**Tried and failed.** Nothing.
