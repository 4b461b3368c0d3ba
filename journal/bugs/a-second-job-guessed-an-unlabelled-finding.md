# A job with `[start]` scored a finding that nobody had labelled

**How it showed.** A small hospital had no label for a finding. Its first job with `label_epsilon` [rightly left that finding empty](a-tiny-protected-site-guesses-a-finding.md).
A second job started from the first, on the same table, and gave every scan a number.

**Cause.** Only the job's own count of missing labels told noise from labels. An earlier job might have had labels, so with `[start]` the count was not used.

**Fix.** A hospital's weights now have a second flag for each finding, which only a true label sets (`learning/untrained.py`). The flags go wherever the
weights go: into a later job, a sealed model and the mirror. So they outlast the earlier job's folder, and count unprotected jobs too. Only
`predict`, `evaluate` and `export` read them, for the hospital's own eyes. The log has only digests of a hospital's weights that are keyed by its secret, as the noise is.

We first meant to hand on the count, in the record of studies. That needed a count in unprotected jobs too, and code in each of the ways in which a record is handed on.

Weights of release 0.4.0 have no such flags. For those, `results/true_labels.py` reads the counts of the earlier jobs. If their folders are gone, the hospital is told that it cannot know.

**Limit.** With `one_model`, any hospital's labels train a finding, and ε hides whether a small hospital has any. The commands then warn.

**Test.** `tests/learning/test_true_labels.py`, and `test_a_tiny_protected_site_predicts_no_finding_that_it_has_never_labelled` in `tests/evaluation/test_external.py`.
