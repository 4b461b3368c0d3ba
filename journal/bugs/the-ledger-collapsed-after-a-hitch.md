# The ledger collapsed after a hitch, and at a cold start

**Who found it.** A run of 400 hospitals on 64 servers, and then an independent test of overload on one machine.

**How it showed.** Members that carried a job with ease never got going again after a pause of 3 s or the crash of their leader. Servers that waited for a slow ledger kept it from forming.

**Cause and fix.** Seven loops made a late answer cause more calls and handshakes. [The journal](../overload.md) has each of them, and the measurements.

**Tests.** `tests/ledger/test_attempts.py`, `tests/simulation/test_overload.py`, and `test_a_member_keeps_a_busy_etcd_whose_late_answers_show_progress`.

**Cost.** A write whose member is silent takes one more round trip. A server that cannot read the log waits for 5 s, and not 1 s, before it writes an entry again.
