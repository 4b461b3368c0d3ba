# The size of a message told a watcher about one scan

**How it showed.** With the sparse cut, which is the default for most networks, `predict` on one scan sent a message whose size counted that scan's zeros.
TLS hides no size. A watcher could tell that a scan was sent again, or how much of it was blank.

**Cause.** Every message left its zeros out, however few studies it had.

**Fix.** Only a full training batch of at least four studies leaves them out, as that is a secret choice of several. Scores, held-out batches, a short last batch, and
all batches of a job with a `batch_size` under four have a full bitmap. Their size follows from the number of studies. The format is the same, and so are the weights'
bits, so stored jobs do it too.

**Test.** `tests/learning/test_sizes_of_messages.py`.

**Cost.** Those messages are about twice as large. A full training batch still shows its total.
