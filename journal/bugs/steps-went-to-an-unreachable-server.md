# Steps went again and again to a server that no hospital could reach

**Who found it.** An independent test of the step protocol.

**How it showed.** The hospitals kept 70% of the speed that they had when that server was wholly gone.

**Cause.** The server was idle, so the scheduler sent every spare step there. A hospital forgot a failure after 3 s, and then lost 2 s with its only ask.

**Fix.** A hospital gives no step to a server that it could not reach until that server has answered a call beside the steps. The call is
`AskRevoked`, which hospitals already send. On real processes the hospitals then kept 104% of that speed, and tried no step there in 45 s.

**Test.** `test_a_server_that_no_hospital_reaches_costs_no_more_than_a_dead_one` in `tests/simulation/test_cut_links.py`, and the test after it.

**Cost.** The scheduler still names that server when the others are full, which costs the step a round trip and 50 ms.
