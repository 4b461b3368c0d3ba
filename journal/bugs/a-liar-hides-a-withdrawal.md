# Open: a lying server can hide a withdrawal from a hospital that cannot tell that its disk is old

**How it showed.** Only two trunk machines had stored a hospital's `decline`. One was down, and the other left it out of what
it told. The hospital, whose disk was from before the withdrawal, was ready to start the job.

**Cause.** A command succeeded with two copies, so no honest server that answered need have had the withdrawal.

**Fix.** There are three parts.

- [The queue is in the ledger](../one-log.md), and a hospital waits for two machines that have read the ledger to its end. So a withdrawal
  that the ledger has taken is safe after any restore.
- While the ledger is down, two machines hold the withdrawal. So a hospital that notices a restore waits for every server, as in release
  0.2.0. The one ledger had dropped that wait, because a dead server then keeps the hospital from training. Now the wait also ends
  when the site gives `approve` for that job again, which needs neither that server nor the operator.
- `decline` took the word of one server that the ledger had the withdrawal, if no other could reach the ledger. A liar could thus make it
  succeed with no copy anywhere. It now fails unless servers in two zones have taken the withdrawal, and warns unless two machines have
  read it from the ledger.

**What is left.** The withdrawal is made while the ledger is down, and its honest holder reaches neither the ledger nor the hospital
afterwards. The hospital then gets an image of its whole disk back, or a kit that it had never used and whose job is `first`. Its disk, the ledger and every
answer are now exactly as they would be if it had never declined and one machine were down. It must train then, so it trains here too.
We first made `decline` fail without the ledger, which closes the case by promising nothing. But the scenario `old-consent` needs
`decline` to succeed and to hold then, with no liar at all, and that matters more. Release 0.2.0 had this case whenever only two machines had answered `decline`.

A second reader found that this holds only if the hospital must train while a server is silent. It could instead wait at every start until all
servers answer, or until the site approves again. We built that. The expected failure passed, but one dead server then stopped every hospital that
restarted, which breaks the promise that training survives a lost server. So we dropped it.

We also tested the argument itself. We recorded every question and answer of a starting hospital, once after the hidden withdrawal, and once in an
honest alliance with one server down. The two records were identical.

**Test.** `tests/installation/test_withdrawals.py` has each part. The case "an image" of
`test_a_restored_site_waits_for_the_only_honest_server_that_holds_its_withdrawal` is expected to fail.

**Cost.** If a trunk server is down, a hospital whose kit has been restored or copied waits until that server is back or retired, or until the site approves the job again.
