# A trunk server can use much more memory than its budget (open)

**How it showed.** A server with a budget of 128 MiB grew by 1.7 GiB while 40 hospitals rebuilt their weights. With a
trunk of 32 MiB and a budget of 512 MiB, plain training grew a server by 1.2 GiB.

**Cause.** Each request of a rebuild holds a copy of the trunk's weights while it waits for the budget. Rounds need up
to 56 copies of the weights, and at most half of the budget is allowed for them.

**Fix.** None yet. The copy could be made once the pass is granted, and a budget that cannot hold the rounds could be
refused.

**Test.** `tests/simulation/test_crowding.py`: `test_a_rebuild_holds_no_weights_outside_the_budget` and
`test_a_budget_covers_the_rounds_of_a_large_trunk`, which are expected to fail.
