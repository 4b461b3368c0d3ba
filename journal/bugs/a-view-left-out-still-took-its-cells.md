# A view that `scans.only` left out still took its study's labels with it

**Found by** an independent test of users' models.

**How it showed.** Half of the positives became negatives if the other views' rows said `NA`, or if the table had one
draft anywhere. Half of the studies marked `held_out` were trained on.

**Cause.** The first fix filled only empty cells, left out the columns of sides, and gave up on a whole table that had a
draft.

**Fix.** Any cell without a value is filled, and so are the side and the columns of `--by`. A row lends nothing if a choice among one file's rows
has left it out.

Our second try took every column that varies within a file for such a choice, so one draft with another view undid it.
A slip can still look like a draft, so a label that only such a file gives is now unknown, and never absent.

**Test.** `test_it_keeps_that_views_side_too_also_beside_a_draft_or_words_for_no_value` in
`tests/scans/test_doubtful_tables.py`.
