# A pause in a download showed one scan's size

**Who found it.** An independent test of the boundary, on release 0.5.0.

**How it showed.** A watcher without a key read the first scan's count of activations that are not zero from the first burst, in 54 of 60
steps.

**The cause.** A sparse gradient began to leave at the end of any study.

**The fix.** It leaves only in pieces of four or more studies, which is the rule for whole messages too. We did not round to eighths of the
payload, as the first burst would still have told three bits about one scan.

**The test.** `tests/learning/test_tiles.py`.

**The cost.** With a sparse cut, a batch of under eight studies no longer overlaps its download with its first layer's backward pass. A
batch of 32 begins to leave after four studies, as before. We did not time this.
