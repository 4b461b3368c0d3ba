# A dropped score cost a job its best epoch

**How it showed.** A tester of the core found it. After a `retry`, a hospital offered its first score to a server that
had missed the `retry`. The job finished without a best epoch, so every command took the last one.

**Cause.** The hospital gave the score up when one server said that the job was closed.

**Fix.** Under `serve`, the running job's hospital tries other servers until one takes the entry. `serve` ends it if the
job has really ended. The same holds for a waiver of the mirror.

**Test.** `test_a_score_is_not_dropped_on_the_word_of_a_server_that_missed_a_retry` in `tests/hospital/test_home.py`.

**Cost.** None.
