# The simulator excused every loss after a manual prune or a spoilt mirror

**How it showed.** Sweeps of 100,000 seeds passed while `prune` could cost a hospital with a sound mirror all its
weights.

**Cause.** The oracle excused a hospital for the whole run after any `prune`, after any harm to its mirror, and if it
had a twin.

**Fix.** A hospital with a mirror is excused only if its state disk and its mirror both lacked something at one moment
that a fault had taken. A hospital that lacks a part must also have said so with an error. Twins share one mirror, as in
life. Two new faults damage a part before it is mirrored, and wipe a disk just after `prune`. A fifth of the jobs with
mirrors do not bound their history.

**Test.** `tests/simulation/test_planted_bugs.py`: `mirror_passes_over_a_part_that_it_cannot_read`,
`part_is_never_made_again_from_the_mirrors_checkpoint` and `operator_prunes_whatever_the_mirrors_have`.

**Cost.** The seeds with mirrors give other runs than before.

A hospital that had once had a twin was still excused for the rest of the run after any harm to its mirror. Now a twin's
disk counts only until it is superseded, and only if it lacks what the mirror has lost. Every excuse ends once both copies
are whole and the hospital has started again (`tests/simulation/test_mirror_losses.py`,
`test_the_oracle_excuses_a_twin_only_while_it_lacks_what_the_mirror_has_lost`).
