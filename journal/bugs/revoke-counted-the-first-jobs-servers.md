# `certificate revoke` counted only the first job's servers

**How it showed.** A developer suspected it. A second operator had submitted all jobs, so the alliance's folder had no
copy of the queue. `revoke` succeeded although two later servers, on two machines, had not stored the list.

**Cause.** A folder without a queue was taken for an alliance without `serve`, whose servers are those in the first
job's log.

**Fix.** On separate machines the command always asks whether the servers run `serve`. It then brings its copy of the
queue up to date, and tells and counts every server that has not left.

**Test.** `tests/alliance/test_revoking.py`: `test_a_folder_without_a_queue_counts_the_later_servers_too`.

**Cost.** The command waits once more for a server that is silent. Under `serve`, the others have the list by then.
