# A finished job failed if its servers then kept stopping

**Found by.** An independent test of the queue, by reading.

**How it showed.** A job had its final snapshot, and waited to be closed. Most of its servers then kept stopping with an error,
and the job was closed as failed, with no final snapshot.

**Cause.** The ruling went by the present answer of the job's process, and there was none.

**Fix.** A job whose log was seen to be finished is closed as finished. The exception is a job whose best epoch may still change.
That job fails, so that `retry` lets it hear the last scores.

**Test.** `test_a_finished_job_does_not_fail_when_its_servers_then_keep_stopping` in `tests/installation/test_steward.py`.

**What is left.** If no `serve` saw the job finished, the job fails, and `retry` closes it as finished.
