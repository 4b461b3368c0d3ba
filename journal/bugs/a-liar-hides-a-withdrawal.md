# Open: a lying server can hide a withdrawal that has not reached the ledger from a restored hospital

**How it showed.** Only two trunk machines had stored a hospital's `decline`. One was down, and the other left it out of what
it told. The hospital, whose disk was from before the withdrawal, was ready to start the job.

**Cause.** A command succeeded with two copies, so no honest server that answered need have had the withdrawal.

**Fix.** It is fixed whenever the ledger works. [The queue is in the ledger](../one-log.md), so every server that has read the
ledger to its end has the withdrawal, and a hospital waits for two such machines. That holds for an image of the whole disk too.
The exception is [a server that has copied its queue from the liar](a-liar-misleads-a-server-that-catches-up.md).

It is open for a withdrawal that two machines took while the ledger was down, until the honest one reaches the ledger or
the hospital. We first made `decline` fail without the ledger, which closes the case by promising nothing. But the scenario
`old-consent` needs `decline` to succeed and to hold then, with no liar at all, and that matters more. With two copies, the
hospital sees exactly what it would see if it had never declined and one machine were down, and it must then train.

**Test.** In `tests/installation/test_withdrawals.py`: `test_a_lying_server_hides_no_withdrawal_from_a_site_with_an_old_disk`,
and `test_two_servers_hold_a_withdrawal_while_the_ledger_is_down`, whose case with a liar is expected to fail.

**Cost.** Release 0.2.0 waited for every server after a restore that it noticed. That also covered the open case, and two
liars, but one dead server then kept the hospital from training. The hospital no longer does that.
