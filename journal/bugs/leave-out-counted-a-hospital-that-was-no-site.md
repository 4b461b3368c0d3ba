# `leave-out` could leave a job with no site

**How it showed.** The developer of [an earlier fix](admitted-hospital-is-no-site.md) found it by reading. With a hospital that
was enrolled and never admitted, `leave-out` of all the real sites of `first` was not refused, and the job then failed.

**Cause.** The command took the sites from the operator's node file. It likewise counted a retired hospital, in any job.

**Fix.** It asks the servers which hospitals are in the job's log and not retired.

**Test.** `tests/installation/test_repeated_orders.py`, `test_only_a_hospital_that_is_in_the_log_spares_the_founder`.

**Cost.** The command waits a few more seconds for a server that is down. While no server answers about the log of `first`,
it cannot leave out all the hospitals that the job began with, and a retired hospital still counts.

**Tried and failed.** Nothing.
