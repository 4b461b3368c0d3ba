# The simulation took a double loss for a single one

**How it showed.** Seed 13700844 failed, as a hospital waived a snapshot that its mirror lacked.

**Cause.** The check was wrong. The mirror had not got that snapshot yet, and kept an older checkpoint from which it
could be remade. One fault damaged that checkpoint while the state disk lacked the snapshot too. The hospital remade it,
but the mirror failed, the hospital was stopped, and its disk was wiped before it could copy that. The check looked only
at the mirror's newest checkpoint, and so saw no loss there.

**Fix.** A mirror counts as holding a snapshot that lies between two of its checkpoints. The system is unchanged.

**Test.** That seed, in `test_seeds_with_mirrors_and_a_bounded_history_keep_the_promises`.

**Cost.** None.
