# Settling took chance for drift in rare findings

Both faults were found with perfectly calibrated logits for 1,024 studies, which should get no offsets.

- **A user's own loss under `label_epsilon`.** Its targets are stretched beyond 0 and 1, so the loss has no floor if chance
  flips few labels of a rare finding to yes. At ε = 1, 3% of such findings got offsets between -3 and -60. An offset beyond
  which the loss still falls is now shrunk by its standard error. Shrinking every offset was tried first. After a real
  drift of -5 at ε = 3, that left 1.33 times the best loss, against 1.01.
- **No positive among the studies.** The slopes then hardly vary, so any slope seemed to be beyond chance. At a prevalence
  of 0.1%, 36% of the findings got an offset below -0.5. The variance now counts one more positive. It does not for flipped
  labels, which always have positives, and whose slopes can be far smaller than 1.

`tests/learning/test_settling.py` has both cases.
