# A finished job was closed while a hospital was still evaluating it

**Found by.** The test that stretches each phase of a job past its timer.

**How it showed.** The job was closed 120 s after its final snapshot, although the servers were computing a hospital's
held-out passes. A closed log takes no evaluation, so the alliance's table would have lacked that hospital.

**Cause.** The timer did not look at the work.

**Fix.** The wait begins anew whenever a server holds a pass during its second half. It ends after 30 such waits in any case,
so that no hospital can hold up the next job for ever.

**Test.** `test_a_job_finishes_whichever_phase_outlasts_every_timer` in `tests/installation/test_every_state.py`.

**Cost.** A hospital that keeps computing can delay the next job by an hour, or longer if the passes are long.
