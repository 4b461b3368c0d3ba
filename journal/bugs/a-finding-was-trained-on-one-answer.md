# A finding was trained on one of its two answers

**How it showed.** A column had 1 where a finding was present and nothing elsewhere, as CheXpert's `No Finding` has. The job trained, and
20 healthy scans all scored 1.000. The only warning blamed the number of held-out studies.

**Cause.** An empty cell is an unknown label, so no negative reached the loss. Nothing counted a finding's answers.

**Fix.** `data/answers.py` counts the answers among the studies to train on, before a hospital first joins a job. It goes by the labels as
they were read, so it covers columns, lists of names and a `Dataset`, and any word that is read as unknown.

| Labels of the finding | Result |
|---|---|
| only positives, with any unknown label or in 20 studies or more | refused |
| only negatives, with over a tenth unknown | refused |
| only one answer otherwise | a warning |

The refusal gives two lines for `[scans]`: `blank`, which now takes a meaning for each finding, and `one_answer`. Under label protection
`approve` and `run` refuse, and a node only warns, because the operator would see a node fail.

**What failed.** Refusing every finding with only negatives and any unknown label refused the project's own example. Its small sites have
no case of a rare finding, and one label in twenty is missing.

**Test.** `tests/scans/test_one_answer.py`.
