# A hospital with a new secret can begin a later job (partly open)

**How it showed.** A tester of earlier fixes found it. A hospital lost its machine, and enrolled again from a bare kit,
which made a new secret. `serve` logged that the first job had a different secret, and yet trained a second job. The
administrator then restored the old secret over the new one, and the second model could no longer be used.

**Cause.** The secret is checked only against each job's own `Join`.

**Fix.** While the oldest job that the hospital keeps refuses its secret, `serve` begins no other job, and reports that
job as failing. The errors say to keep a copy of the present secret.

**Still open.** `serve` learns of the refusal only when it tries to rebuild that job, and forgets it when it stops. A job
that is approved and running by the time `serve` starts comes first, and is trained with the new secret.

**Test.** `tests/installation/test_one_secret.py`. `test_no_job_is_begun_with_a_secret_that_is_yet_to_be_refused` is
expected to fail.

**Cost.** A hospital whose secret is lost for good needs a kit under a new name for later jobs too.

**Tried and failed.** Nothing else was built. Waiting for the earlier job would hold up training after every lost disk,
and a note on the disk would let one lying server stop a hospital for good. The whole fix is for a hospital's answers in
the queue to name its secret, since `serve` hears those before it begins anything.
