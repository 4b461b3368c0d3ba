# Open: a hospital that has lost all trace of its last snapshot believes a lone stale server

**How it showed.** A tester of [the fix](evaluate-went-by-a-server-that-missed-a-retry.md) found it. One server had
missed a `retry`, and all others were down. The hospital had lost the file of its last part, and could not read its
checkpoint. `evaluate` scored the snapshot before, under that snapshot's true number, and exited with 0.

**Cause.** Nothing on the hospital's disk shows that there is a later snapshot, and the server's answer does not say
that it keeps the job closed.

**Fix.** Two attempts went by the hospital's own disk, and closed every case in which that knows more. One fix is left
that we had no time for: the answer could say that the job is closed, and the hospital could then refuse while two
servers are silent, as the operator's commands do. That changes the protocol.

**Test.** `test_a_hospital_that_knows_nothing_doubts_a_lone_stale_server` in `tests/alliance/test_stale_servers.py`,
which is expected to fail.

**Cost.** None.
