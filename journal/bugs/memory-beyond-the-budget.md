# A trunk server used much more memory than its budget

**How it showed.** A server with a budget of 128 MiB grew by 1.7 GiB while 40 hospitals rebuilt their weights. With a
trunk of 32 MiB and a budget of 512 MiB, plain training grew a server by 1.2 GiB.

**Cause.** Each request of a rebuild held a copy of the trunk's weights while it waited for the budget, and all hospitals
could have old versions made at once. Rounds need dozens of copies of the weights, and at most half of the budget was
allowed for them. A sum could hold 144 gradients. A pass did not count the copies in the server's own process.

**Fix.** A pass is given its copy once it has been granted memory, and counts it. Old versions are made one at a time for
passes that wait, and one at a time for passes that have been granted. A large trunk's sums hold a few gradients at once.
Rounds count as 48 MiB and 80 copies of the weights, of which all but a quarter of the budget comes out of the budget. A
budget that then holds no step is refused. So are both of the budgets above, with a size that works.

**Test.** `tests/simulation/test_crowding.py::test_a_rebuild_holds_no_weights_outside_the_budget`,
`tests/operating/test_budget.py::test_a_budget_covers_the_rounds_of_a_large_trunk_or_is_refused`, and the tests under
"Memory" in `tests/trunk/test_aggregation_guards.py`.

The fix has made the set-up of the two scripts that first showed the bug impossible, as their budgets are now refused.
`large_trunk_memory` had a trunk of 32 MiB and a budget of 512 MiB. The second test replaces it, with that trunk and that
budget among its cases. `memory_beyond_budget` had a trunk of 9 MiB, a budget of 128 MiB and 40 hospitals that rebuild. The
first test and the tests under "Memory" replace it. Those tests do not measure a real process. So we also ran
both scripts once on f52a2bc, with the budgets that the refusals advise. With 2,455 MiB, the larger trunk's two servers grew
by 1,256 and 552 MiB. With 718 MiB, the other server grew by 351 MiB while the hospitals rebuilt.

**Cost.** The default budget is refused for a trunk with more than about 5 MiB of weights, so `examples/densenet.toml`
now sets one. Hospitals that rebuild take turns at a server. A version that is pushed out of memory while its pass waits
is made twice. The 80 copies are measured, with a margin, and are not enforced: an optimiser that keeps much more than
Adam does can exceed them.
