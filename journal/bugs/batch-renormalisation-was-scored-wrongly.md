# Batch Renormalisation in the trunk was scored wrongly

**How it showed.** An independent test of users' models found it. The mean error was 21, against 1.4.

**Cause.** The trunk trains without running statistics, and is scored with measured ones.

**Fix.** The test before training refuses a trunk whose training output changes with its statistics.

**Test.** `tests/learning/test_every_pass.py`.

**Cost.** None.

**A fault of the fix.** An independent test found that it also refused a frozen BatchNorm whose own `forward` never updates its statistics. Only the statistics that
a pass changes are tried now. `test_a_norm_layer_may_read_statistics_that_it_never_changes` shows it.
