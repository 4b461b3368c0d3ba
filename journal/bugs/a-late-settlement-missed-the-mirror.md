# A settlement that was filed just before a crash never reached the mirror

**Found by** an independent test of the queue, with crashes and retirements.

**How it showed.** A hospital crashed within four seconds of filing its part of a snapshot, and was retired from that job. It corrected its
scans for the next job, and then lost its state disk. `predict` on that complete snapshot failed for want of the settlement, although the mirror was sound.

**Cause.** Only a checkpoint takes a settlement to the mirror, and only the job's own process took a filed settlement into its checkpoint.
That process never runs again at a hospital that has been retired, has declined or was left out, or in a job that has failed.

**Fix.** Whoever keeps an unfinished job reads its feed already. It now also takes each settlement that the log names into the last checkpoint.

**Test.** `test_a_settlement_that_was_filed_after_the_last_checkpoint_is_mirrored` in `tests/hospital/test_holdings.py`.
