# After a restore, a newer server said that the log had been lost

**How it showed.** An independent test of the operator's tools found it. A server was added after the backup, and the
others were restored. The job trained on, but `export` and `verify` said that the log had once been longer.

**Cause.** The server's note of how much was stored lies with its credentials, has no chain hash, and could only rise.

**Fix.** Once a server has read its own first write back from the ledger, it lowers the note to that position. The
ledger is filling the later positions, so no disk could bring the old ones back. While no ledger works the note stands,
which is when `recover` needs it. The runbook and `recover` now name the file too. A chain hash in the note would not
do, as it can be compared only once the log is as long again.

**Test.** `tests/trunk/test_after_a_restore.py`.

**Cost.** None.
