# `revoke` always failed if only some servers ran `serve`

**How it showed.** A tester of the fixes found it. An alliance ran under `start`, and an added server under `serve`. The
command said that healthy servers had not stored the list.

**Cause.** Since it counts the later servers, one answer about the queue ended its search.

**Fix.** While the first job runs, it also asks that job's servers.

**Test.** `test_servers_under_start_count_beside_one_under_serve` in `tests/alliance/test_revoking.py`.

**Cost.** None.
