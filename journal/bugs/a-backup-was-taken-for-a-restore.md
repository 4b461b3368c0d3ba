# A backup was taken for a restore, and stopped a hospital later

**How it showed.** A tester of the fix for [hidden withdrawals](a-liar-hides-a-withdrawal.md) found it. `tar
--atime-preserve` or `chmod -R` touched a kit under a running `serve`. At the next restart, with one trunk machine down,
the hospital did not train.

**Cause.** Any change to a file's metadata looks like a restore, and `serve` mended its mark only once.

**Fix.** A `serve` that knows all its own answers makes the mark again whenever those are still on the disk.

**Test.** `tests/installation/test_thieves_and_liars.py`:
`test_a_backup_that_touches_the_mark_under_serve_is_no_restore`.

**Cost.** Such a change while `serve` is stopped still counts as a restore.
