# A sparse cut took a gradient of zero for a missing one, and the reverse

**How it showed.** A trunk that begins with `-relu(x)` was given a gradient of zero. The hospital took what came back for
no gradient at all, and passed its bottom over. And if every activation was zero, a missing gradient arrived as zeros.
A dense cut was right both times. Both cases were made up to show the bug.

**Cause.** [A missing gradient is all −0.0](weight-left-out-for-some-batch-sizes.md), but a sparse cut sends only some of the
values. Those could all be −0.0 although the others were not, or there could be none.

**Fix.** A real gradient whose sent values would all be −0.0 is sent as +0.0. A batch whose activations are all zero is
sent with its zeros.

**Test.** `tests/learning/test_same_answers.py`, `test_a_sparse_cut_takes_no_zeros_for_a_missing_gradient` and the test that
follows it.

**Cost.** A batch whose activations are all zero takes as many bytes as one with no zeros.
