# A server that did not know one job was told nothing more by a hospital

**How it showed.** A server with an old queue refused a hospital's approval of a job that it did not know. The
hospital's commands then said that no server answers.

**Cause.** That refusal ended the whole comparison of the two queues.

**Fix.** The other notices are still handed on, and the refused one is offered again next time.

**Test.** `tests/installation/test_duties.py`, `test_a_server_that_does_not_know_one_job_is_still_told_of_the_others`.

**Cost.** None.
