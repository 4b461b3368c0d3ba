# A branch on a flattened selection's size was dropped

**Found by** an independent test of researchers' interfaces, from reading the code.

**How it showed.** A `forward` that branched on `x[mask].flatten().numel()` passed the checks, although its trace keeps one branch for all scans.
So did one that sliced a selection, or joined it to another tensor.

**Cause.** [The first fix](a-branch-on-a-count-was-dropped.md) followed a selection only while one of its sizes equalled the count.

**Fix.** It also follows joins, slices, and every operation that keeps all the values. A selection that is put back into a row for each study
is not followed, because that works only with a fixed count.

**Test.** `test_a_traced_forward_may_not_count_the_values_that_meet_a_condition` in `tests/learning/test_what_users_mean.py`.
