# Spared rounds outlived a complete snapshot

**How it showed.** The simulated operator pruned around an absent hospital, and pruned again once that hospital was back and the snapshot was
complete. 16 old rounds stayed. The test had passed until the new rounds changed its timing, so that the job was paused at version 176.

**The cause.** `PruneAround` gives up versions to a checkpoint, and 176 is one. So the complete snapshot had no newer version to give up, and the log
ignored its `Prune`, although the command had said that such a snapshot frees the spared rounds. That happens to one pause in 16. It cost only room.

**The fix.** Under rules 4, an operator's `Prune` to the version that is already the oldest frees what was spared, on the same conditions as any other.
A job that an earlier release began keeps its rule, and frees those rounds with a snapshot that is one round later.

**The tests.** `tests/simulation/test_room_for_history.py`, unchanged, and the last test of `tests/protocol/test_pruning.py`.
