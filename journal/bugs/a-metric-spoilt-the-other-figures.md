# A metric that wrote to its arguments spoilt the other figures

**Who found it.** An independent test of users' metrics.

**What happened.** A user's `measure` rounded its predictions in place. `evaluate` then reported an average precision of 0.625, where its own CSV file gave 1.0.

**The cause.** The same arrays went to `measure` and then to the built-in figures.

**The fix.** A task's `measure` and `plots` get copies, as a loss does.

**The test.** `tests/tasks/test_metrics_that_write.py`.
