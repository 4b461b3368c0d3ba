# A hospital with a new secret could begin a later job

**How it showed.** A tester of earlier fixes found it. A hospital lost its machine, and enrolled again from a bare kit,
which made a new secret. `serve` logged that the first job had a different secret, and yet trained a second job. The
administrator then restored the old secret over the new one, and the second model could no longer be used.

**Cause.** The secret was checked only against each job's own `Join`.

**Fix.** Once a job's log has taken its secret, a hospital notes that in `credentials/joined`, and its `serve` says so in
the notice `Serving`, sealed with the secret. A hospital that hears such a notice with another seal neither approves nor
begins a later job, unless some job has taken its present secret. A lying server cannot sign that notice. If the queue has
no such notice, as after a job that ran under `start`, `serve` first asks the log of its oldest finished job.

**Test.** `tests/installation/test_one_secret.py`.

**Cost.** The queue has a new kind of notice. A hospital whose secret is lost for good needs a kit under a new name for later
jobs too. So does a hospital that has never joined a job, if a thief with its key has claimed another secret. If neither the
credentials nor the queue know the secret, a later job waits until the earlier job's process has read its scans and its log.
If that process fails for another reason, the later job begins unchecked.

**Tried and failed.** The first fix went only by the earlier job's refusal, which came too late if the next job was already
running. We did not let the hospital's answers name its secret: the first job needs none, and a hospital may approve a job
with a secret that it loses before it has ever trained.
