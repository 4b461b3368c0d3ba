# Batch Renormalisation in the trunk was scored wrongly

**How it showed.** An independent test of users' models found it. The mean error was 21, against 1.4.

**Cause.** The trunk trains without running statistics, and is scored with measured ones.

**Fix.** The test before training refuses a trunk whose training output changes with its statistics.

**Test.** `tests/learning/test_every_pass.py`.

**Cost.** None.
