# `status` advised retiring hospitals that had mirrored every step

**Who found it.** An independent test of the step protocol, on release 0.3.0.

**What happened.** With a `history_mib` of fewer rounds than lie between two checkpoints, `status` said that it waited for both healthy
hospitals, and advised retiring them.

**The cause.** A hospital's need is noted by checkpoint, and was compared with a version that was not rounded to one.

**The fix.** The comparison is with a checkpoint, and never with one of the last three, which prompt hospitals need too.

**The test.** `tests/trunk/test_blame_for_history.py`.
