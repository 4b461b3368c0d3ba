# A hospital's large checkpoint was taken for damage, without end

**Who found it.** An independent test of large sizes, on release 0.3.0.

**What happened.** With a head of 22 million weights, the hospital set its records aside as damaged, rebuilt them, and met the same error
again. No snapshot could complete.

**The cause.** SQLite refuses a row of over 1 GB, and every error that was not on a list of passing ones counted as damage.

**The fix.** A value of over 256 MiB is stored as pieces in the same transaction, whatever its table. Only listed errors mean damage.

**Cost.** The pieces are part of folder format 7. Rows of earlier formats are read as before.

**The test.** `tests/contracts/test_large_records.py`, which lowers SQLite's limit.
