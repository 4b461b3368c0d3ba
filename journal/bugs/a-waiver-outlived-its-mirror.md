# A waiver outlived its mirror

**Who found it.** An independent test of the operator's tools, from reading. The simulation reproduced it.

**What happened.** A hospital had long reported that its mirror was gone. `prune` still trusted the waiver from before, and left that hospital with one copy.

**The cause.** Only a restart or a rebuild took waivers back.

**The fix.** A hospital takes its waivers back once its mirror has failed or hung for 32 s. It waives again when the mirror has everything.

An independent test of this fix found that a second withdrawal in one pause was ignored, as the log tells withdrawals apart by the length of the hospital's feed. So a
hospital whose feed has not grown now joins again before it waives.

**What no fix can cover.** A hospital may lose or move its mirror [while it reaches no server](a-move-of-a-mirror-was-never-logged.md), or while it is off.
`prune` could demand a fresh word from every hospital, but that would save no model. The same mirror can be lost a second after the word, which leaves
the very same disks. So after pruning, the model rests on the hospital repairing one copy before it loses the other, as the runbook says. A hospital
whose mirror lacks a part does not end until the log has heard so, and `serve` checks each mirror daily.

**The test.** `test_a_waiver_does_not_outlive_the_mirror_of_a_hospital_that_runs`.

A fresh word would also undo [pruning around an absent hospital](prune-needed-every-hospital.md), so one hospital that is off could fill every disk again. We kept the limit.
