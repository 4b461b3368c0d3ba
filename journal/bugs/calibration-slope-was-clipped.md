# The calibration slope was wrong for very sure probabilities

**How it showed.** Once logits exceeded 20 either way, the slope differed from scikit-learn's by up to a factor of two.

**Cause.** Probabilities were clipped at 1e-9 from 0 and 1.

**Fix.** Only a probability of exactly 0 or 1 is moved. If the slope would depend on such a probability, it is reported
as not known.

**Test.** `tests/evaluation/test_figures.py`: `test_the_calibration_slope_is_that_of_very_sure_probabilities_too`.

**Cost.** None.
