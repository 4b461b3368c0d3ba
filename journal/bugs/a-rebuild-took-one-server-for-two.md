# A rebuild took one server's word for two

**Found by.** A review of the design, with mocks.

**How it showed.** With only one server ready, a rebuild accepted a gradient that this server gave twice, and parted from the log for good.
After a step that was saved wrongly, it took each later step from any single server.

**Cause.** The hospital counted the servers that were ready, and not those that the job has.

**Fix.** The news names the job's *voters*, whether or not they are up. A gradient that is not the log's counts only once
[two servers give it](../second-opinions.md).

**Test.** `test_a_rebuild_does_not_take_the_only_ready_server_for_the_only_server` and `test_each_step_after_a_wrong_one_is_confirmed_too`
in `tests/simulation/test_second_opinions.py`.

**Cost.** After a wrong step, the rest of a rebuild sends each step twice.
