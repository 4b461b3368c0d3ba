# The waivers of 0.3.0 spoke for a mirror on the state disk

**Who found it.** An independent test of upgrades, from reading. A later test of operations then lost a model of 452 steps to it.

**What happened.** Release 0.3.0 asked for a mirror on another disk, but [did not check that](a-mirror-on-the-state-disk-counted.md). A hospital was switched off while its servers were
upgraded. `prune --yes` trusted its old waiver, and the hospital then lost the one disk that held both its weights and its mirror.

**The cause.** Only a hospital's next `Join` cancels its waivers. Such a waiver has the same bytes as one for a sound mirror, so the log could not tell the two apart.

**The fix.** In a job that 0.3.0 or 0.2.0 began, a server writes `Attest` before it passes on the `Join` of a hospital with a mirror. While some hospital with a mirror and saved steps has not
joined in that way (`State.doubted_mirrors`), no server prunes or passes on an order to prune, and `prune` names that hospital. The rules for reading `Prune` are as they were, so stored logs
give the same facts. [The journal](../late-upgrades.md) has the other options.

**Cost.** A hospital that joined under 0.4.0 must join once more, because 0.4.0 left no sign in the log. Until then the job's history grows. Retiring the hospital also ends that.

**The test.** `tests/simulation/test_old_waivers.py`.
