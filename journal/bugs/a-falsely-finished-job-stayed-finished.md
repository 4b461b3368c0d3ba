# A job that a thief had called finished stayed so after the revocation

**Found by.** A comparison of the promises of 0.2.0 and 0.3.0.

**How it showed.** A stolen server key closed a job as finished. After the revocation, `jobs` still listed it as finished, until
the operator thought of `retry`. Release 0.2.0 had continued such a job by itself.

**Cause.** With [the one ledger](../one-log.md), only `retry` compared a revoked key's word with the job's log.

**Fix.** A server that has checked a closed job notes whether the log is unfinished. If a revoked key has said that this job has a
final snapshot, the server takes that back, and the job waits for its turn again.

**Test.** `tests/installation/test_stolen_keys.py`, whose test on real processes again gives no `retry`.

**Cost.** The file `end` has a fourth number.

**What is left.** A stolen operator key can still cancel a running job for good, as it can `stop` one.
