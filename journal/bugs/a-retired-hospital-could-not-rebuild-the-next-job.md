# A hospital that was retired from a job could not rebuild the next, although nothing was pruned

**How it showed.** A tester of the core found it. A hospital without a mirror was retired from a job, and then trained in
one that started from an earlier snapshot of it. After it lost `nodes/` and `jobs/`, its model never came back.

**Cause.** Both copies of its starting weights were on that disk, and the servers computed nothing again for a hospital
that was retired.

**Fix.** Once a job has begun that starts from a retired hospital's part, and in which that hospital takes part, the
servers of the closed job compute its steps again. They serve no version of the trunk after that snapshot's, and no score.
The operator has given the hospital that trunk in any case. If no copy has its part, the hospital follows its feed as far as
the snapshot, and never joins. It first makes sure that it has not declined the earlier job.

When a job begins, a hospital also copies its starting weights and their record of studies to the folder that has its
secret. That helps where no rebuild is possible: the earlier job is pruned, the studies have changed since, or the hospital
[has declined it](a-withdrawn-hospital-cannot-rebuild-the-next-job.md).

**Test.** `tests/installation/test_retired_heirs.py`, and `tests/installation/test_heirs.py`:
`test_a_start_that_the_site_cannot_rebuild_outlasts_its_disk`.

**Cost.** A hospital's `credentials/` grows by a bottom, a head and a record for each job with `[start]`. A retired
hospital that goes on in a later job can use the servers' processors, within its usual share, on versions of the trunk
that it could use before. The servers check the earlier job once more when the later one begins.

**Tried and failed.** The copies alone were our first fix. They did not help a hospital whose backup was older than the
later job. We did not start such a hospital afresh, as that would discard weights that the documents let it use.
