# Open: a lying server can hide a withdrawal from a hospital that cannot tell that its disk is old

**How it showed.** Only two trunk machines had stored a hospital's `decline`. One was down, and the other left it out of what
it told. The hospital, whose disk was from before the withdrawal, was ready to start the job.

**Cause.** [The hospital waits for all trunk machines but one](declined-job-trains.md), and takes each at its word.

**Fix.** It is fixed for a hospital whose files are restored from a backup, or whose `jobs/` is lost. Such a hospital now
notices that (`installation/restores.py`), and waits until every trunk server has answered once.

A liar could also say that the job had ended, and that is fixed too. A hospital whose policy shares scores waits for an ended
job as for any other. And `decline` records the refusal of any job, where it used to refuse one that was said to have finished.

It is open if nothing on the disk shows that it is old: after an image of the whole disk is restored, after damage to the
withdrawal's own file, or if a kit that was never used is put back and the job is `first`. No fix for these fits the promises.

- `decline` must succeed with two machines, as in the scenario `old-consent`. A third copy is then not to be had. The command
  now says so when fewer than three machines have stored the withdrawal. Three copies are enough against one liar.
- With two copies, the hospital sees exactly what it would see if it had never declined and one machine were down. Promise L3
  says that it must then train.

**Test.** `tests/installation/test_thieves_and_liars.py`: `test_a_lying_server_hides_no_withdrawal_from_a_site_with_an_old_disk` is
expected to fail. The fixes have the two tests before it, the two after it, and
`test_a_site_scores_no_job_that_is_said_to_have_ended_before_it_has_heard_the_servers`.

**Cost.** If a trunk server is down, a hospital whose kit has been restored, copied or given another owner trains only when
that server is back or retired. A hospital that shares scores waits in the same way before it rebuilds a finished job's model.
A hospital that declines a finished job no longer rebuilds that job's model.
