# `spent` counted too low at a hospital whose studies come from a `Dataset`

**How it showed.** Two jobs gave the same label of a `Dataset` two names. Their ε were not added, and both passed
`policy.max_total_label_epsilon`.

**Cause.** The total was kept by the finding's name, which a job chooses freely for labels that are an array.

**Fix.** At such a hospital, every job counts towards one total for all labels.

**Test.** `tests/installation/test_consent.py`: `test_the_labels_of_a_dataset_have_one_total_whatever_they_are_called`.

**Cost.** Jobs that read different labels of a `Dataset` are added up too, so the total can be higher than the true
cost.
