# A vote's digest told the true labels

**Who found it.** An independent test of the boundary, on release 0.5.0.

**How it showed.** With `one_model`, or with a server that made the gradients vanish, the log singled out exactly the four batches with a
hospital's one true case.

**The cause.** A gradient has flags of its batch's true labels, and its digest was keyed by the secret alone. So equal flags gave equal
digests. The digests of two jobs' parts could be compared in the same way.

**The fix.** A vote's digest covers the run, the step and the batch, also in a job that 0.5.0 began. Readers accept the earlier form for
steps that were saved with it. In a new protected job, the first state has a salt of its run, and each settlement has one of its run and its
count of steps. A score's digest of the held-out studies covers the run.

**The test.** `tests/boundary/test_one_label_apart.py`.

**The cost.** One more hash of under 100 bytes for each vote, and 24 bytes in each part.
