# An `augment` that counted its calls began again in every batch

**Found by** an independent test of researchers' interfaces, from reading the code.

**How it showed.** A transform that grows stronger after 1,000 calls passed the checks, although it would never get that far.

**Cause.** Each batch gets a fresh copy of the transform, so that it can be replayed.

**Fix.** A new job is refused if a number in the transform, or the sum of a tensor or an array, rises or falls with each of twelve calls.
A transform may still keep what it drew last, as MONAI's do. A container that grows is made as long as late in a run, and the job is
refused if that changes a picture. The check of a loss finds what it holds in the same way. A later test found counts in a namespace, a class, a default
argument and an iterator, so the search now reaches those too. It cannot see a count that is kept in a file or in a library's own objects.

**Test.** `test_a_count_of_calls_is_found_however_it_is_kept` in `tests/learning/test_what_users_mean.py`.

**Cost.** A count that changes no picture is refused too.
