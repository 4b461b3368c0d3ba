# A retired hospital got the trunk again by approving a job that was not offered to it

**How it showed.** A tester of the fixes found it. It signed the answer with its own client, and the servers of the
closed job then computed its passes. Nothing was saved.

**Cause.** [The fix for retired heirs](a-retired-hospital-could-not-rebuild-the-next-job.md) never asked whether the
site was one of the later job's.

**Fix.** It asks.

**Test.** `test_a_retired_site_gets_nothing_for_approving_a_job_of_other_sites` in
`tests/installation/test_retired_heirs.py`.

**Cost.** None.
