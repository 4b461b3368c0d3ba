# A job with a huge ε needed no consent

**How it showed.** A test of [the consent to unprotected labels](../consent-to-unprotected-labels.md) offered a job with
`label_epsilon = 1e9`. That flips no label, and a hospital's default policy accepted it.

**Cause.** The hospital asked only whether the job had the key, whose value the job's author chooses.

**Fix.** An ε above 5 needs `allow_unprotected_labels` too. At 5, one label in 150 is flipped. The number is a judgement:
it lies well above the recommended 2 and 3. `max_label_epsilon` still sets a site's own limit, and a job in which the
hospital trained under 0.2.0 goes on.

**Test.** `test_an_epsilon_that_flips_hardly_a_label_is_no_protection` in `tests/boundary/test_label_consent.py`.

**Cost.** None.
