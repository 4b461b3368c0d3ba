# A starved server forgot too soon that it was starved

**How it showed.** After a change of timing, overloaded servers in the simulator let 10 of 92 steps miss their leases. No step was lost.

**Cause.** A server offers fewer credits while its passes are slow. With one credit its passes were quick again, and after a few of those it
offered all its credits at once.

**Fix.** The estimate now falls four times as slowly as it rises. Over 12 seeds, that refused 3 steps instead of 18, and saved 1,143 instead of 1,144.
Letting it rise twice as fast refused 24.

**Test.** `test_overloaded_servers_begin_no_more_steps_than_end_within_their_leases` in `tests/simulation/test_capacity.py`.

**Cost.** A server that was paused in the middle of a pass needs four times as many steps to offer all its credits again.
