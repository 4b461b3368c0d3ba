# The servers ran code that nobody had approved

**How it showed.** An offer with no files claimed the digest `stand-in`, and named an installed function that runs a
shell command. A hospital's policy approved it automatically, and the servers ran the command.

**Cause.** The digest of an offer without files was checked only by the hospital's own training process.

**Fix.** A hospital compares the claim with the installed code before it approves. A server's node file for a later job
names the offer's digest, and the server passes the same gate as a hospital before it loads the network.

**Test.** `tests/installation/test_hostile_offers.py`: `test_a_policy_believes_no_digest_that_an_offer_merely_claims`
and `test_a_server_runs_only_code_with_the_offers_digest`.

**Cost.** A hospital must have installed a job's code before it can approve a job that brings no files.
