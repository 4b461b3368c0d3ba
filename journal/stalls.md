# Stalls and cold lanes

**The question for separate machines** is whether the rules that removed the stalls on one machine's emulated link also do so on a
wire that is not our own program, with cores that nothing else uses, and whether the targets are then met.
