# A server that erred today stopped the rebuild of a sound job

**Found by.** An independent test of the trunk's sums and snapshots.

**How it showed.** One server of three erred in every pass. A rebuild got past it for each step, and then exited at the final settlement,
at every start. By reading, a job on `data.npz` and a kit's `replay` also gave up after one try.

**Cause.** Only steps whose inputs were vouched for were tried again, and the settlement's passes were spread over all servers.

**Fix.** Steps, statistics and settlements are made again at one server after another, until the log has the result or
[two servers give it](../second-opinions.md). The hospital's log names the server that differs.

**Test.** `test_a_server_that_errs_today_stops_no_rebuild` in `tests/simulation/test_second_opinions.py`.

**Cost.** None while the servers are sound, except that a settlement is made again at one server and not at four.
