# The intervals of a regression's errors were too narrow

**Found by** the simulation of the intervals.

**How it showed.** With 20 patients, the interval of a root mean squared error or a limit of agreement held the truth 88
times in 100, and 81 times if the errors had heavy tails.

**Cause.** A sample without large errors understates both their size and how much that size varies.

**Fix.** Such a figure names its spread, and its interval also takes in the studentised one. [The
journal](../evaluating.md#the-size-of-errors) compares the methods.

**Test.** `test_the_size_of_the_errors_of_few_patients_is_covered` in `tests/evaluation/test_denominators.py`.

**Cost.** With 20 patients, these intervals are 20% to 50% wider.
