# The queue did not count an admitted hospital as a site of the first job

**How it showed.** A tester of the core and a tester of the operator's tools found it, with no fault. The first job's only
founding hospital declined while an admitted one trained. The job failed "because no site takes part", and no server would
begin it after `retry`. And `leave-out` of an admitted hospital always failed, while `jobs` said that it was left out.

**Cause.** Each node took the first job's sites from its own node file, and a server's file names only the founders.

**Fix.** Only the log says that the first job has no site left, or that all its sites keep failing. A server without the
log decides neither, and the queue always lets that job begin again. Any hospital's name can be left out of it.

**Test.** `tests/installation/test_steward.py`,
`test_the_first_job_goes_on_with_an_admitted_hospital_when_its_founders_decline` and the three tests after it.

**Cost.** The first job fails for its sites only while it has the ledger. One certificate can leave out at most 1,000 admitted
hospitals, which bounds a thief's notices.

**Tried and failed.** We rejected a notice that names the log's hospitals. A `LeftOut` that reached a node before it would be
dropped, so copies could no longer be merged in any order.
