# Infinite resamples were dropped from a ratio's interval

**Found by** an independent test of researchers' interfaces, from reading the code.

**How it showed.** A user's likelihood ratio with three false alarms got a finite upper end, although one resample in twenty was infinite.

**Cause.** An infinite resample was left out, like one in which the metric is undefined. That took away the interval's upper tail.

**Fix.** Infinite resamples count in the percentiles. If they reach an end of the interval, the figure is shown without one.

**Test.** `test_a_ratio_has_no_upper_end_if_many_resamples_are_infinite` in `tests/evaluation/test_denominators.py`.
