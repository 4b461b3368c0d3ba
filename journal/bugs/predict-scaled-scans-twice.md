# `predict` scaled the scans twice for a model that scales them in place

**How it showed.** For a U-Net that begins with `x -= mean`, `evaluate` found the true 36 pixels and `predict` about
200.

**Cause.** A hospital's own bottom was not told that the model overwrites its input, so the skips were computed from
scans that had been scaled already. Whether a part overwrites its input was also measured only in training.

**Fix.** Every pass in `eval` gets a copy of its input. A hospital's own bottom takes over all that was measured of the
public one.

**Test.** `tests/learning/test_same_answers.py`: `test_every_way_to_a_prediction_gives_the_same`, with the habits that
scale in place.

**Cost.** One more copy of a batch when scoring.
