# A lying server could hide a withdrawal from a hospital with an old disk

**How it showed.** Only two trunk machines had stored a hospital's `decline`. One was down, and the other left it out of what
it told. The hospital, whose disk was from before the withdrawal, was ready to start the job.

**Cause.** A command succeeded with two copies, so no honest server that answered need have had the withdrawal.

**Fix.** [The queue is in the ledger](../one-log.md), so every server that has read the ledger to its end has the withdrawal.
A hospital waits for two such machines. An earlier fix noticed restored files and then waited for every server, but it could
not notice an image of the whole disk.

**Test.** `test_a_lying_server_hides_no_withdrawal_from_a_site_with_an_old_disk` in `tests/installation/test_withdrawals.py`.

**Cost.** Two lying machines can hide a withdrawal from a restored hospital that hears from no other. The earlier fix
withstood that, if the hospital had noticed the restore.
