# A tiny protected site predicted a finding that it had never labelled (open in part)

**Found by** an independent test of researchers' interfaces.

**How it showed.** At ε = 0.5, a hospital with 32 studies and no label for a finding got numbers for that finding, and no warning.

**Cause.** A missing label gets [a fair draw](../missing-labels.md), and a noisy count tells whether a finding has hardly any. The noise hides
up to about 30 / ε missing labels, so at such a site the finding looks labelled.

**Fix, for `predict` in a kit or a run's folder.** The command reads the hospital's true count of missing labels, and leaves a finding
without any label empty, with the usual warning. That count is of the job's first start, so labels that were added later do not change it.
A job with `[start]` [was mended later](a-second-job-guessed-an-unlabelled-finding.md), by flags that have replaced the count.
`test_a_tiny_protected_site_predicts_no_finding_that_it_has_never_labelled` in `tests/evaluation/test_external.py` shows the fix.

**Fix, for `evaluate` and `export`.** `evaluate` shows the hospital the same, and computes what it shares without the true count. An export that
marked the finding would tell whether the site has one label or none, which ε forbids. One that marked every finding that the noisy count cannot vouch for would leave a
tiny site with no predictions at all. So `export` refuses, which only a person at the hospital sees, and `--reveal-unlabelled` lets that person accept the disclosure.
The same test shows both.

**What is a limit of ε.** With `one_model`, this hospital's count does not say whether any label has trained the finding, and the other counts are private.
Shared scores still measure such a finding if held-out studies have labels for it. They are true of what the model would guess.

**Test.** `test_a_tiny_site_trains_no_finding_that_it_has_never_labelled` in `tests/learning/test_protection.py` is expected to fail.
