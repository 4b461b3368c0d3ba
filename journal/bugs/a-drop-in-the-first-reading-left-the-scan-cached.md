# A drop during the first reading left the scan in the cache

**How it showed.** An independent test of the hospital's client paused a hospital that was decoding its folder, dropped a patient, and later found the
scan cached.

**Cause.** The reader went by the lists as they were when it began, and wrote after the command had cleared the cache.

**Fix.** After each write, the cache looks for a new list, and undoes the write if there is one. The command writes its list before it clears the
cache, so one of the two sees the other.

**Test.** `test_a_scan_that_is_decoded_during_its_drop_does_not_stay_cached` in `tests/scans/test_drop_command.py`.

**Cost.** One more system call for each scan that is cached, or a few if there has been a drop.
