# One hospital's rebuild held up every other's scores while a sum was out of reach

**How it showed.** A hospital asked for an old version of the trunk, and the servers that held one of its sums were away.
The server then made no old version for any other hospital, although it could reach all that those needed.

**Cause.** Old versions are made one at a time, to [save memory](memory-beyond-the-budget.md). A request kept its turn
while it waited for a blob: for a minute at first, and twice as long at each try, as if it had only been slow.

**Fix.** A request gives its turn up as soon as no server has a blob, and queues again half a second later. After a minute
it is declined, so that the hospital tries another server.

**Test.** `tests/trunk/test_aggregation_guards.py`, `test_a_sum_that_cannot_be_had_keeps_no_other_old_version_waiting`.

**Cost.** While the blob is away, the rounds before it may be made again at each try.
