# Held-out studies left in the order of their true labels

**Who found it.** An independent test of the boundary, on release 0.5.0.

**How it showed.** 492 held-out studies arrived in 4 runs of one label, which gave an AUROC of 0.984 where ε allowed 0.62.

**The cause.** Only training was shuffled. Scoring, `evaluate`, `compare` and `predict` went through the list as it was.

**The fix.** All of them send scans in the order of keyed digests of their pictures, also in stored jobs, and put the results back in the
list's order. `predict`, and the scoring of a protected job, send a repeated picture once. The same attack now has an AUROC of 0.489.

**The test.** `tests/boundary/test_one_label_apart.py`.

**The cost.** `predict` through the trunk decodes each scan twice, and writes its rows only when all scans are scored. The results wait in a
temporary file without a name.
