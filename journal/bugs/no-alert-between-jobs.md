# Dead nodes raised no alert between jobs, and a job that had ended raised false ones

**Who found it.** An independent test with a real Prometheus, on release 0.3.0.

**What happened.** A hospital, a server or two members died after a job, and no alert fired. After a withdrawal or a cancellation, the
alerts about a job that saves nothing fired until the next job.

**The cause.** Only a job's process wrote a hospital's metrics. The console asked only the shown job's processes how the nodes are, and took
that job's phase from its log alone.

**The fix.** `serve` writes a hospital's file all the time, and passes on what the running job's process tells it. The console asks the
servers' `serve` about themselves and the members. A job that the queue calls over has the new phase `ended`.

**The test.** `tests/installation/test_site_gauges.py` and `tests/console/test_verdicts.py`.
