# `evaluate` took an old snapshot from a server that had missed a `retry`

**How it showed.** A tester of [the fix for the operator's orders](orders-went-by-a-server-that-missed-a-retry.md) found
it. On a finished job, a hospital's `evaluate` scored the snapshot after 45 steps or the one after 149, depending on the
server that it asked. A tester of the core suspected the same of the operator's `export` and `replay`, if only such a
server answers.

**Cause.** Each believed any server that was ready.

**Fix.** Unless the first answer has the job's whole result, a hospital asks every server and takes the furthest. It
passes over one that knows fewer snapshots than its own folder has. The operator's commands doubt a closed log without
the whole result while two servers are silent.

**Test.** The tests of snapshots and of a closed log in `tests/alliance/test_stale_servers.py`.

**Cost.** During a run, `evaluate`, `predict` and `export` ask every server once, and wait up to 10 s for a silent one.
While two servers are silent, the operator's `export` of a failed job needs `--snapshot`, and `replay` exits with 3. A
hospital that knows of a later snapshot, and reaches only a stale server, can score none.

**What the fix broke.** A tester of the fix found that `export` then failed on a read-only state folder. It then did
without the checkpoint there, and the next tester found that it believed a stale server again. The files of its parts
alone did not do either, as a third tester showed by deleting one. It now goes by both. [The last case
needed a change to the protocol.](a-lone-stale-server-is-believed.md)
