# Restored servers took a hospital's waiver from the lost time

**How it showed.** An independent test of the operator's tools found it. A hospital that ran through the restore offered
its last `Waive`, of 98 steps, to a log that had 8 of them. The servers pruned what `rewind` needed.

**Cause.** A proposal named no place in the log, unlike a request for news.

**Fix.** `Propose` carries the position and chain hash of the hospital's last fact. A server takes no proposal of any
kind unless its log has that place.

**Test.** `tests/trunk/test_lost_time.py`. The independent audit checks that every proposal of a hospital's node names a
place.
