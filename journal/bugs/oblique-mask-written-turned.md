# `predict --masks` swapped the axes of an oblique volume's mask

**How it showed.** The mask did not lie on its scan for 5 of 64 round angles.

**Cause.** Each grid was given its nearest orientation in the patient, and the two choices could break a tie
differently.

**Fix.** The turn is computed from one grid to the other, where it is exact.

**Test.** `tests/scans/test_masks.py`: `test_the_mask_of_an_oblique_volume_is_written_onto_it`.

**Cost.** None.
