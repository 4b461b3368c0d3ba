# A backup could not bring back a pruned job that had no recent snapshot

**Who found it.** An independent test of the operator's tools, on release 0.3.0.

**What happened.** A job that prunes by itself had failed when the servers were backed up, so `snapshot` refused it. After the restore and
`rewind`, every hospital stopped, because the history was pruned. `rewind --snapshot` also overlooked a snapshot that only the mirror had,
and its advice would have set that aside.

**The cause.** A hospital kept only its latest checkpoint and those of snapshots. The backup could take it on only from the checkpoint that
it had at the time.

**The fix.** In a job that prunes by itself, a hospital keeps the checkpoint from which it starts after each incarnation. `rewind` carries
those over, and a hospital that meets pruned history takes the furthest one whose chain hash the restored log has. `rewind` first mends the
state folder from the mirror.

We did not let the operator name the checkpoint, because nobody notes a hospital's count of steps at a backup.

**Cost and limit.** The checkpoints take up to 128 MiB, or four times a larger state. A backup is of no use for such a job once a hospital
has dropped the checkpoint of its time.

A second reader saw that steps which end after a backup's snapshot need such a checkpoint too. So a hospital also keeps one at the first
`resume` after each snapshot. These checkpoints were [mirrored only later](starts-are-not-mirrored.md).

**The test.** `tests/simulation/test_starts.py`, and `test_a_rewind_keeps_the_starts_and_asks_the_mirror`.
