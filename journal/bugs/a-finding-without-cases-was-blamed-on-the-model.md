# A finding without held-out cases was blamed on the model

**Who found it.** An independent test of users' metrics.

**What happened.** With F1 as the metric and no held-out case of one finding, every epoch without a false alarm had no score, so `keep_best` chose nothing.
A metric for masks that gave NaN for a structure which no study had was counted as 0, and halved the mean.

**The cause.** [The fix for missed findings](a-missed-finding-made-the-best-epoch.md) took a value that only its made-up mistakes had defined for one that a good model has. For masks, it
took every NaN for a miss.

**The fix.** If a finding's labels are all alike, only the right predictions are tried. A structure that no mask has cannot be missed.

**A third trigger.** With a metric that can be negative, such as MCC, every epoch lost its score if a finding's only case lay at a place that 3 divides, as the made-up
mistakes then hit it. Those now spare an only case, and the right predictions decide if they score above 0.

**The test.** `tests/tasks/test_findings_without_cases.py`.

A later test found the same for a finding without any held-out label, if a task's predictions have another shape than its labels. That is fixed too.
