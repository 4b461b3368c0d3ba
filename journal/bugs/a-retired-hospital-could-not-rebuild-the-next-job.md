# A hospital that was retired from a job could not rebuild the next, although nothing was pruned

**How it showed.** A tester of the core found it. A hospital without a mirror was retired from a job, and then trained in
one that started from an earlier snapshot of it. After it lost `nodes/` and `jobs/`, its model never came back.

**Cause.** Both copies of its starting weights were on that disk, and the servers compute nothing again for a hospital that
is retired. Under `run`, starting weights lie with the secret, which outlasts the disk. Under `serve` they did not.

**Fix.** When a job begins, a hospital copies its starting weights and their record of studies to the folder that has its
secret, and looks there before it turns to the earlier job. With neither a mirror nor a backup of that folder from after
the job began, the model is still lost. The hospital then says so.

**Test.** `tests/installation/test_heirs.py`: `test_a_start_that_the_site_cannot_rebuild_outlasts_its_disk`.

**Cost.** A hospital's `credentials/` grows by a bottom, a head and a record for each job with `[start]`.

**Tried and failed.** We weighed two other ways, and built neither. To let a retired hospital compute again would give the
trunk to a site that the operator has shut out. To start it afresh would discard weights that the documents let it use.
