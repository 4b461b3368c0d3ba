# A server that was upgraded late kept other facts than its log has

**Who found it.** An independent test of operations.

**What happened.** One server ran 0.3.0 for 800 steps of a pruned job after the others had got 0.4.0. Once it was upgraded, it stopped at every start with `different facts from the same log`.

**The cause.** The ledger does not check wires, so the late server went on reading. It skipped `PruneAround`, which it could not decode, and stored the wrong state in its checkpoint.
Its `serve` could skip a notice of the queue in the same way.

**The fix.** A checkpoint names its wire. One that names an earlier wire, or none, is discarded, and the server reads its own copy of the log again. A server whose queue was read by an earlier
release reads the ledger again from the first record that it lacks. From this release on, a server also stops reading where the log says `Upgraded` with a later wire, and says that it waits for
an upgrade. [The journal](../late-upgrades.md) explains why one liar cannot use that entry to stop the others.

**Cost.** The first start after an upgrade reads each job's whole log once.

**The tests.** `tests/trunk/test_late_upgrades.py` and `tests/installation/test_skipped_notices.py`.
