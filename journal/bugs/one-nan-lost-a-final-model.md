# One NaN at one server lost a hospital's final model

**Found by.** An independent test of the trunk's sums and snapshots.

**How it showed.** One server gave one NaN while a hospital settled its final model. The job finished and `verify` passed, but `evaluate`
found no running statistics, and nothing could make them again.

**Cause.** The hospital took one server's "non-finite" as final, and filed its part for good without a settlement. In scoring, the same cost an
epoch its chance to be the best. Features that made the head overflow did the same.

**Fix.** "Not finite" is a result like any other, and counts only once [two servers give it](../second-opinions.md). A model that an earlier release has
filed in this way stays unsettled. A new job can start from its weights.

**Test.** `test_one_wrong_number_at_the_end_changes_no_model_and_no_score` in `tests/simulation/test_second_opinions.py`.

**Cost.** Passes that go only forward are sent twice. [The design](../second-opinions.md#what-it-costs) has the numbers.
