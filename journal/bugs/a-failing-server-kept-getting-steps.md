# A server that failed every pass kept getting steps

**Who found it.** The work on cut links, which suspected it.

**How it showed.** In the simulator, each hospital lost a step to such a server every 3 s, for as long as the fault lasted.

**Cause.** A hospital avoided a server for 3 s after each failure, however many had come before.

**Fix.** That time doubles, up to a minute, whenever the server fails a step again although another server has served one since. A batch
that fails everywhere so blames no server. A step that succeeds there ends it. Each hospital judges for itself, or a hostile one could
have healthy servers shunned by all.

**Test.** `test_a_server_that_fails_every_pass_gets_ever_fewer_steps_until_it_is_mended` in `tests/simulation/test_slow_nodes.py`.

**Cost.** A server that is mended may stay idle for up to a minute, unless the hospital has no other.
