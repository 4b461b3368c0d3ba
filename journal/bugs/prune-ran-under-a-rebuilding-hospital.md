# `prune` deleted the history from which a hospital was rebuilding

**How it showed.** An independent test of the operator's tools found it. A hospital had lost its state folder and its
mirror, and was rebuilding. `prune` succeeded, and the hospital could never finish.

**Cause.** Only a `Join` withdrew the waivers of the lost mirror, and a hospital joins only after its rebuild.

**Fix.** Before it recomputes its first step, the hospital proposes a `Waive` with the incarnation 0, which takes its
waivers back. No stored log has such an entry, so the rule needs no version. The entry names the length of the
hospital's feed, so that a late copy does nothing.

**Test.** `tests/protocol/test_withdrawn_waivers.py`, and `test_an_operator_cannot_prune_under_a_hospital_that_rebuilds`
in `tests/simulation/test_mirror_losses.py`.

**Cost.** One entry for each rebuild.
