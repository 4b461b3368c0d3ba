# A stranger with no certificate kept new connections from a job's servers

**How it showed.** One address connected and reset its connections 500 times a second. A restarted hospital then saved
no step for as long as that lasted.

**Cause.** `serve` handed each dead socket to the job's process, which took the failure of `getpeername` for a shortage,
logged it and paused for 10 ms.

**Fix.** A socket whose caller has gone is dropped, with no line and no pause.

**Test.** `tests/contracts/test_inbox.py`.

**Cost.** None.
