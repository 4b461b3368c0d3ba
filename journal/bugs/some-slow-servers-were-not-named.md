# Some slow servers were not named (open in part)

**Who found it.** The work on slow nodes, which suspected it.

**How it showed.** In the simulator, a server whose passes took 25 times as long was never reported as slow, because it woke on
time.

**Cause.** The coordinator compared only the chores that go on while a server has no work.

**Fix.** Servers also report how long their backward passes take, and one that is far slower than its peers is named. It is not
treated as a straggler. A weak machine in a mixed fleet would otherwise get no work, even while the others are full.

A server whose link is thin only towards the hospitals is named in the same way. The coordinator compares each hospital's lags at
different servers, so a hospital's own thin link blames no server. That takes two hospitals which have also used another server.

**What is left.** Neither kind of server is spared work at once, and the hospitals that use a thin one are taken for slow. In the simulator they kept 68% to 95% of their speed from the fifth
to the tenth second, and 85% or more over half a minute. With a server that computes 8 times as slowly, they kept 70% to 89%, and
81% or more. Since [homes](../one-credit.md), they keep 80% or more beside that server from the fifth second, with eight seeds. A ledger's leader that is cut from one server is not slow, and the table of cut links shows that it costs little.

**Test.** `test_a_server_that_computes_slowly_but_wakes_on_time_is_named` and
`test_a_server_whose_link_is_thin_only_towards_the_hospitals_is_named` in `tests/simulation/test_slow_nodes.py`. The case in which the hospitals use no other server is expected to fail. The lost speed is
in `tests/simulation/test_thin_servers.py`.

**Cost.** A server that has recovered stays named until it has computed two passes, or for a minute.
