# An admitted hospital did not keep the failed job `first`, and lost its saved steps

**How it showed.** A tester of the fix for [a failed job's mirror](a-failed-jobs-mirror-was-never-written-again.md) found
it. The pruned job `first` failed as its servers restarted. An admitted hospital's mirror was replaced, and was never
written again. The hospital then lost its state disk, and could not rebuild its weights after `retry`.

**Cause.** A server whose process has not answered names only the founders in its notice of the job's end, and a hospital
kept only the jobs whose end named it.

**Fix.** An admitted hospital that has neither declined nor been left out keeps an unfinished job, whomever the notice
names. `jobs` [miscounted such a job's sites](jobs-left-out-an-admitted-hospital.md) for the same reason.

**Test.** `tests/installation/test_unfinished_jobs.py`:
`test_an_admitted_site_keeps_a_failed_job_whose_end_names_only_founders`.

**Cost.** None.

**Tried and failed.** Nothing.
