# A passing read error took an epoch out of the choice of the best

**How it showed.** Reads of a hospital's records and of its part of a snapshot failed for a while. The hospital never scored that epoch.

**Cause.** `OwnParts.read` took any failure for lasting damage, and the scorer then struck the snapshot off its list. Likewise `first_score` took an
error for "no score was shared yet".

**Fix.** The hospital starts again within its process, which outlasts an error and mends damage. It gives up only on a part that it could not make
again at that start, and then tells the log so. `first_score` lets the error through.

**Test.** `tests/simulation/test_epoch_scores.py::test_a_part_that_cannot_be_read_for_a_while_is_scored_all_the_same` and
`tests/contracts/test_hospital_store.py::test_a_first_score_that_cannot_be_read_is_not_taken_for_none`.

**Cost.** Such an error costs the hospital its open steps, which it trains again.
