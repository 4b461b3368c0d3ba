# A hospital that reached only a straggler never trained again

**How it showed.** We gave the simulator two faults that never end: a slow server, and a cut between a hospital and all other
servers. That hospital saved no step. With two servers, one slow disk and one cut stopped the whole job. The seeds had not
found it, because their faults end within seconds.

**Cause.** A straggler gets no steps, whether or not the hospitals have anywhere else to go.

**Fix.** The servers' reports already say which hospitals come to them. If one has come to a straggler and to no quick server
for 10 s, that server does not count as slow for a minute. `status` does not name it in that time. We did not let it serve
only that hospital, which would have needed a further field in `Ask`.

**Test.** `test_a_slow_server_still_serves_a_hospital_that_reaches_no_other` in `tests/simulation/test_slow_nodes.py`.
