# A server that was started from a shell ran out of descriptors

**Who found it.** An independent test of limits.

**How it showed.** With the usual soft limit of 1,024, 42 hospitals and the loss of one server of three gave 392 lacks of descriptors, 233 refused steps and a gap of 9.3 s.

**Cause.** Only `run` raised the soft limit. A lack of descriptors also restarted a server through its gauge of the cores, and ended its fork server with an `IndexError`.

**Fix.** Every node raises its soft limit as it starts. The gauge repeats its last value if it cannot be read, and the fork server waits for the next request.

**Test.** `tests/cluster/test_descriptors.py`. The fork server's part has no test.
