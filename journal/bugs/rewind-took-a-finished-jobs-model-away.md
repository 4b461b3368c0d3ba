# `rewind KIT` set a finished job's model aside

**How it showed.** An independent test of the operator's tools followed the runbook after a restore during a later job. That rewound the first job,
which had been removed and could not be rebuilt.

**Cause.** A kit stands for its first job, and the command did not ask how that job stood.

**Fix.** It refuses a job that the kit knows as finished or removed, and names the folder of one that is neither. The runbook names the job's folder.

**Test.** `test_rewind_refuses_a_job_that_has_ended_for_good` in `tests/scans/test_drop_command.py`.

**Cost.** If the servers have lost a job's end, the hospital must hear of that before it can rewind.
