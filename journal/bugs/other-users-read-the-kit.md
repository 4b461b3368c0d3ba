# Other users could read a hospital's files

**How it showed.** An independent test of the defaults found it. Weights, predictions and a proxy's password had mode
644.

**Cause.** The umask decided, and `proxy` was copied into each later job.

**Fix.** Every command sets the umask 077, an older state folder is closed, and `proxy` is not copied.

**Test.** `tests/boundary/test_whole_record.py`.

**Cost.** A user who wants to share a file must change its mode.
