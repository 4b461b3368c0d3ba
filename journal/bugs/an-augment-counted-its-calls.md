# An `augment` that counted its calls began again in every batch

**Found by** an independent test of researchers' interfaces, from reading the code.

**How it showed.** A transform that grows stronger after 1,000 calls passed the checks, although it would never get that far.

**Cause.** Each batch gets a fresh copy of the transform, so that it can be replayed.

**Fix.** A new job is refused if a plain number in the transform rises, or falls, with each of twelve calls. A transform may still keep what it
drew last, as MONAI's do. A count in a tensor, or in the length of a list, is not noticed.

**Test.** `test_an_augment_may_not_count_its_calls` in `tests/learning/test_what_users_mean.py`.

**Cost.** A count that changes no picture is refused too.
