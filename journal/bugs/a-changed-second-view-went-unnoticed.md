# A changed second view went unnoticed

**Found by** an independent test of the commands that users give.

**How it showed.** All held-out lateral views were replaced. A repeated `run` still printed an AUROC of 1.00, where
`evaluate` gave 0.00.

**Cause.** The digest of the held-out studies covered only their first views and their labels.

**Fix.** In new jobs it covers all views and the variables. An earlier job's record has nothing to compare those with.

**Test.** `test_every_view_and_variable_of_a_held_out_study_is_recorded` in `tests/scans/test_reading_again.py`.
