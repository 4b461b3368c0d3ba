# A damaged part of a snapshot was lost although the mirror was sound

**How it showed.** A part's file and its record were both damaged before the mirror had either. The hospital said that
the part was lost, let the servers prune past it, and exited with 0. Seeds 11073350, 11073761 and 21088424 of e50d3e7
failed in this way.

**Cause.** A part was made again only from an earlier snapshot or from the seed, whose history was pruned. The mirror
passed over a snapshot that it could not read, deleted its older checkpoint, and waived the steps in between.

**Fix.** A part comes back from any checkpoint that has its weights, or else is computed from the mirror's last
checkpoint before it. Until then the mirror deletes nothing and the hospital waives nothing. A running hospital that
finds such damage starts again. A hospital that has lost a part for good finishes the job, and then exits with 1. Before
any other change, the first two seeds took the part from the checkpoint, and the third computed it from the mirror's
`checkpoint-4`.
`run` lets the other hospitals finish and writes its report, and then exits with that error.

**Test.** `tests/simulation/test_mirror_losses.py`: `test_a_part_that_is_damaged_before_it_is_mirrored_is_made_again`,
`test_a_damaged_final_part_comes_back_from_the_checkpoint` and
`test_a_hospital_that_has_lost_a_part_for_good_trains_on_and_then_fails`.

**Cost.** A hospital with such damage does not train until its mirror answers, if the history from its earlier snapshot
is pruned.

Those three seeds give other runs now, and the first two of these tests take their place. One of them fails if the part is
not taken from the checkpoint, if it is not computed from the mirror's checkpoint, or if the mirror passes over it.
