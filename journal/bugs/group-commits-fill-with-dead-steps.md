# The queue for group commits filled with steps that were over

**How it showed.** Seed 21087375 of e50d3e7 never finished. Over half of the entries in its group commits were for steps
that the log had decided, and each new `Save` waited out its lease behind them.

**Cause.** dd5ee9d had deleted the rule that no step starts while group commits are backed up. The coordinator also
never dropped an entry that could no longer count.

**Fix.** The rule is back, and such entries are dropped before each group commit.

**Test.** `tests/simulation/test_crowding.py`: `test_steps_are_saved_when_the_ledger_is_what_limits_their_rate`, which
needs no particular seed.

**Cost.** One more look at each entry before its group commit.
