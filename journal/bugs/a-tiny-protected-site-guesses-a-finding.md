# Open: a tiny protected site predicts a finding that it has never labelled

**Found by** an independent test of researchers' interfaces.

**How it showed.** At ε = 0.5, a hospital with 32 studies and no label for a finding got numbers for that finding, and no warning.

**Cause.** A missing label gets [a fair draw](../missing-labels.md), and a noisy count tells whether a finding has hardly any. The noise hides
up to about 30 / ε missing labels, so at such a site the finding looks labelled.

**Fix, for `predict` in a kit or a run's folder.** The command reads the hospital's true count of missing labels, and leaves a finding
without any label empty, with the usual warning. That count is of the job's first start, so labels that were added later do not change it.
With `[start]` or `one_model`, other labels may have trained the finding, so the count is not used.
`test_a_tiny_protected_site_predicts_no_finding_that_it_has_never_labelled` in `tests/evaluation/test_external.py` shows the fix.

**Why it is open for exports.** We weighed two cures, and built neither. To mark the finding by the true labels would tell an export and a shared score
whether the site has one label or none, which ε forbids. To mark every finding that the noisy count cannot vouch for would leave a tiny
site with no predictions at all, even if it has every label.

**Test.** `test_a_tiny_site_trains_no_finding_that_it_has_never_labelled` in `tests/learning/test_protection.py` is expected to fail.
