# Two jobs could give different labels the same noise, and so reveal them

**How it showed.** Two jobs at ε = 1 read one label, one as a `Regression` and the other as `Findings` or with another
range. Their two answers differed only if the label was not 0, so together they had no finite ε, where the pages promise
the sum. At a hospital whose `Dataset` gives its labels as an array, a job that swapped two findings swapped their
noise, and two answers then differed only if the two labels did.

**Cause.** The noise was keyed by the finding's name, which did not say what was asked of the label, or which label of
an array it was.

**Fix.** A regression's noise is keyed by its range too. Labels that come without names are keyed by their places,
whatever a job calls them.

**Test.** `tests/learning/test_privacy.py`: `test_two_runs_that_ask_other_things_of_a_label_cost_no_more_than_their_sum`
and `test_a_label_of_a_dataset_keeps_its_noise_when_the_findings_change_places`.

**Cost.** A protected run of either kind gets other bits than before. A task's `answers` is given `label 0`, `label 1`
and so on as the names of an array's labels.

**Found later.** If only some items of a `Dataset` named their labels, all the noise was keyed by places, and a job that
swapped two findings again swapped the noise of the named labels. A job that protects the labels now refuses such a
`Dataset`. The test is `test_a_dataset_that_names_only_some_of_its_labels_is_refused`.
