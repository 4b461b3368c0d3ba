# The evaluation page printed a threshold that was not the threshold

**How it showed.** The page gave 0.000 or 1.000 as the threshold at 95% specificity. `predict` had only six digits, so
its probabilities could not be compared with a threshold near 1 either.

**Cause.** Every figure was rounded to three decimals, and `predict` worked in single precision.

**Fix.** A threshold is printed in full. `predict` makes its predictions in double precision, as `evaluate` does, and
prints them in full.

**Test.** `tests/evaluation/test_figures.py`: `test_the_page_gives_a_threshold_in_full`, and
`tests/learning/test_same_answers.py`: `test_predict_prints_enough_digits_to_compare_with_a_threshold`.

**Cost.** The numbers in the table of `predict` are longer.
