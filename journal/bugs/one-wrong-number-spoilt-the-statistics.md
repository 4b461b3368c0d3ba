# One wrong number spoilt a hospital's final statistics

**Found by.** An independent test of the trunk's sums and snapshots.

**How it showed.** One exponent was wrong in one measuring pass. The exported variance was 390,000 in place of 1, and only `replay` noticed.

**Cause.** One server measured the statistics, and its digest was filed.

**Fix.** The digest counts only once [two servers give it](../second-opinions.md). Any server that uses or stores the statistics must come to that digest.
Statistics that an earlier release has filed stay as they are, and `replay` finds wrong ones.

**Test.** `test_one_wrong_number_at_the_end_changes_no_model_and_no_score` in `tests/simulation/test_second_opinions.py`.

**Cost.** Passes that go only forward are sent twice. [The design](../second-opinions.md#what-it-costs) has the numbers.
