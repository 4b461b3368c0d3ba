# Open: a hospital that was mended during a pause can make its job fail

**Found by.** An independent test of suspected bugs.

**How it showed.** The queue still said that the job kept stopping at a hospital that had been mended. The other
hospital withdrew, and the job failed. `retry` continues it.

**Cause.** Only a saved step takes the report back.

**Tried.** We let no paused job fail for its hospitals' reports, and undid that. After a restore from a paused backup,
the job must fail, or it holds up the queue. The hospital's `serve` must instead learn that its process has joined a
paused job.

**Test.** `tests/installation/test_open_hangs.py`,
`test_a_hospital_that_runs_well_in_a_paused_job_takes_its_report_back`, which is expected to fail.
