# A server that still lacked the log was asked to check and to add

**Found by.** An independent test of overload, from the logs of a zone's return on 149 machines.

**How it showed.** The returning servers were live long before they had the log. Saving stopped 4 s later, and 8 elections followed in 28 s.

**Cause.** Checkers and adders were chosen among the live servers, and so were the witnesses of a pass that must be checked. Such a checker declines only after a second. Four files
each had their own table of which servers to avoid.

**Fix.** One pure function gives a server's standing for a role (`protocol/standing.py`), from one table in `Peers`. A server that is not ready is no adder and no witness, and a
checker only if no ready server is left to ask.

**Test.** `test_a_server_that_lacks_the_log_gets_no_role_in_a_check`, in `tests/simulation/test_one_wrong_server.py`. The zone's return has not been run again on many machines.

**Cost.** None is known.
