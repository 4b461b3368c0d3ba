# A job that ran beside another had no alerts

**Who found it.** An independent reading of the console.

**What happened.** With two jobs side by side, a hospital of the second could stop, and `HospitalNotSaving` did not fire.

**The cause.** The console watched only the job that its page shows.

**The fix.** It watches every running job, and serves the metrics of all. Servers and members have their metrics once, so one that is down fires one alert.

**The test.** `test_each_job_that_runs_side_by_side_has_its_metrics`.
