# A job failed just after its servers' certificates were renewed

**How it showed.** A tester of the operator's tools found it. The certificates had expired, and the job's processes had
crashed meanwhile.

**Cause.** Each new process stopped at once, which counted as failing. Those reports spread as soon as the certificates
were valid, long before the next try.

**Fix.** `serve` starts no process while its certificate has expired.

**Test.** `test_no_process_is_started_with_an_expired_certificate` in `tests/installation/test_duties.py`.

**Cost.** None.
