# Intervals rested on other patients than their figures did

**Who found it.** An independent test of a researcher's whole study, on release 0.3.0.

**What happened.** Five right calls of five got the interval 0.98 to 1, where the exact one is 0.48 to 1. A specificity of 776 in 800 got
0.52 to 1 beside three positives. The page also named percentiles as the method of three figures that use Student's t.

**The cause.** Every figure of a finding took the patients of the rarer label as its number of trials. The page had its own description of the methods.

**The fix.** `learning/intervals.py` already measured every patient alone. A figure now rests on the patients who have a value for it alone,
provided that it has none without them. That finds the denominator of any share or mean, also in a user's own task. A figure that compares
groups, such as the AUROC, rests on the smallest group, which for a class may be all the other classes. The page asks that module for each figure's method.

Percentiles of few patients were too narrow as well, and are now widened. Over 400 trials, Dice with ten patients was covered in 91% instead of 88%,
and a mean absolute error with twenty in 94% instead of 92%. The root mean squared error and the limits of agreement of twenty patients
rose from 86% to 90%, which is still short of 95%. A later independent test found that one patient's mean got an interval of no width. One or two patients now give none.

**The tests** are in `tests/evaluation/test_denominators.py`. The stored answers keep their wrong intervals of the prevalence, which are no longer compared.
