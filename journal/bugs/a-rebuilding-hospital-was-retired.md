# A hospital that rebuilt the model which a job starts from was retired as absent

**How it showed.** A tester of the core found it. Under `serve`, a hospital lost its state disk before a job began that
starts from an earlier job. While it rebuilt its earlier model over a thin link, the new job retired it for good.

**Cause.** The rebuild talks only to the closed job's servers. `serve` showed the running job that the hospital was there
only while it [waited to hear of its withdrawals](hospital-retired-while-it-waited-for-servers.md). It did not while it
fetched the code or rebuilt that model, or while the job's process read its scans.

**Fix.** `serve` shows itself throughout its preparations. It goes on until the job's process has sent something, which the
egress record shows, unless the hospital has reported that the job keeps failing there.

**Test.** That fix is gone, as [absence now retires nobody by default](../one-log.md). See
`test_by_default_a_run_waits_for_an_absent_hospital_and_says_so` in `tests/simulation/test_retiring.py`.

**Cost.** A job waits for a hospital whose share of scans hangs as it starts, until the operator retires that hospital.

**Tried and failed.** Nothing. Under `start` there is no `serve`, and that took [a fix of its own](retired-while-it-read-its-scans.md).
