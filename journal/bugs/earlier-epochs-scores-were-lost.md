# A hospital's scores of earlier epochs were lost with its state disk

**Found by.** The checks of the promises.

**How it showed.** In a job without `keep_best`, a damaged line or a lost disk left the hospital out of those epochs in
the report.

**Cause.** Those weights are in no snapshot, and the scores had one copy.

**Fix.** The lines have a spare among the job's credentials, which the mirror has too. Each copy mends the other at a
start, and `rewind` sets the spare aside. A lost final score is still not made again once a study has changed.

**Test.** `tests/cluster/test_damaged_scores.py`, `test_an_epochs_scores_outlast_damage_to_each_copy_in_turn`, and that
file's last test.
