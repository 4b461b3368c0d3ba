# After a restore, a hospital forgot the privacy that a removed job had spent

**Who found it.** An independent test of the operator's tools, after release 0.3.0.

**What happened.** A job was trained after the servers' backup, and removed, and the hospital deleted its folder. After the restore, `spent`
said 2 instead of 4, and a third job passed a limit of 4.

**The cause.** A job counted only by the queue or by its history, and both were gone.

**The fix.** The gate leaves a note with the credentials before a job's first gradient leaves. That note counts, and so does a sealed model,
which older jobs have.

**The test.** `tests/boundary/test_gate.py`: `test_a_job_stays_spent_if_its_folder_and_the_servers_forget_it`.
