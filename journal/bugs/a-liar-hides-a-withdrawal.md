# Open: a lying server can hide a withdrawal from a hospital with an old disk

**How it showed.** Only two trunk machines had stored a hospital's `decline`. One was down, and the other left it out of what
it told. The hospital, whose disk was from before the withdrawal, was ready to start the job.

**Cause.** [The hospital waits for all trunk machines but one](declined-job-trains.md), and takes each at its word.

**Fix.** None for training. The hospital sees exactly what it would see if it had never declined and one machine were down,
and then it must train. Only a third copy of each withdrawal would tell the two apart, and `decline` would then fail
with one of three machines down.

A liar could also say that the job had ended, and the hospital then waited for no other server before it shared its scores.
That is fixed: a hospital whose policy shares scores now waits for an ended job as for any other.

To run `decline` again protects the hospital, even if no server takes it. `decline` used to refuse a job that the liar said had
finished, and now records the refusal of any job.

**Test.** `tests/installation/test_thieves_and_liars.py`: `test_a_lying_server_hides_no_withdrawal_from_a_site_with_an_old_disk` is
expected to fail. The fix has `test_a_site_scores_no_job_that_is_said_to_have_ended_before_it_has_heard_the_servers`.
`test_a_site_with_an_old_disk_can_decline_again_whatever_a_liar_says` tests `decline`.

**Cost.** A hospital that shares scores rebuilds a finished job's model only once it has heard from as many trunk machines as
it needs to start training.
