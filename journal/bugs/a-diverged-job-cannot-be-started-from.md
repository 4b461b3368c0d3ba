# Open: a job cannot start from a good snapshot of a job that has diverged

**Found by.** An independent test of the core.

**How it shows.** A job under `serve` had a complete snapshot, and then diverged. Its hospitals advised a new job that starts from a
snapshot, but `submit` refused one. Neither `retry`, `stop` nor `cancel` gave the job a final snapshot.

**Cause.** The queue lets a job start only from one that has a final snapshot, whose log can no longer change. A stopped job must
still save the steps that were in flight, and a diverged one cannot.

**What was tried.** After `retry`, we retired both hospitals from the job. It then ended with a final snapshot, and a job that
started from the earlier snapshot was approved and finished. `submit` and the guide now give that way out. We did not change the rule
itself. Sealing, removal and `retry` all rely on it, and the release left too little time to test such a change.

**Test.** `test_a_job_starts_from_a_snapshot_of_one_that_has_failed` in `tests/protocol/test_queue.py`, which is expected to fail.
