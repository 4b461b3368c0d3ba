# The sign of a zero in a round's sum depended on how the terms were batched

**How it showed.** We found it by reading, and then in a test. Servers add large gradients one at a time, and `replay` adds
16 at once. If a weight had no gradient in the first terms, and a later gradient of it contained `-0.0`, the two sums
differed in the sign of that zero. `replay` would then fail on the sum's digest. It needs a layer that some steps skip,
and at least three subtotals in the round.

**Cause.** A sum begins with `+0.0`. But a partial sum with no gradient so far is marked with `-0.0`, and the next call went on from that.

**Fix.** `add_up` sets such a tensor back to `+0.0` before it adds a gradient to it.

**Test.** `test_a_sum_has_the_same_bits_however_many_terms_are_added_at_once` in `tests/learning/test_same_answers.py`.
