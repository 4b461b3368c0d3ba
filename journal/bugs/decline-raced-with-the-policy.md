# `decline` could cross the automatic approval of a job that starts from the declined one

**How it showed.** A reader of the code found it, and a test reproduced it. The site ended up having declined one job and
approved its heir, which [each of the two refuses](declining-one-job-lost-anothers-model.md) if the other comes first.

**Cause.** A site's commands took turns, but `serve` answered without a turn. Each went by the queue as it had last read it.

**Fix.** `serve` takes the same turn for an automatic answer, and whoever gets the turn first reads the queue's folder again.

**Test.** `tests/installation/test_thieves_and_liars.py`:
`test_nor_does_the_policy_approve_such_a_job_while_the_command_declines`.

**Cost.** An automatic answer waits while one of the site's commands runs, and a command waits while that answer is sent.

**Tried and failed.** Nothing.
