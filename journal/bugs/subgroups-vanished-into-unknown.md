# Real subgroups vanished into `unknown`

**How it showed.** `evaluate MODEL SCANS --by pcr` on a column with 80 `+`, 160 `-` and 80 empty cells gave the subgroups `+` and `unknown`,
the latter with 240 studies. `NA`, `pending` and `non-diagnostic` vanished likewise.

**Cause.** The list of words that mean "no label" was applied to categories, both where subgroups are formed and where a file's rows are
merged.

**Fix.** Only an empty cell is `unknown`. If a cell has that very word, the empty cells are `unknown (empty)`. A column that is divided into
ranges still takes such a word for no number.

**Test.** `test_only_empty_cells_join_the_subgroup_of_the_unknown` in `tests/evaluation/test_external.py`.
