# A hospital shared its evaluation before the best epoch was known

**How it showed.** Under `serve`, with `keep_best` and `share_evaluation`, one of two hospitals finished scoring first. The
alliance's table then had only the other hospital, and a closed job takes no further evaluation.

**Cause.** `serve` evaluated as soon as its own hospital had scored. It took the best epoch so far, or the last snapshot,
while the table is of the final best. The job's two minutes for evaluating also ran while the slowest hospital still scored.

**Fix.** A server tells a hospital whether the best epoch may still change, and `serve` shares nothing until it cannot. The
two minutes begin at that moment.

**Test.** `tests/installation/test_shared_best.py`, and
`tests/installation/test_last_scores.py::test_the_time_for_evaluating_begins_when_the_best_epoch_is_known`.

**Cost.** The message `Snapshots` has a new field. A job may end up to two minutes later.
At first, [a hospital that never gave its last score](a-missing-score-cost-every-evaluation.md) kept all others from sharing.
