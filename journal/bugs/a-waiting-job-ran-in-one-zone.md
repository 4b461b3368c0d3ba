# A job that was offered before the zones were named ran in one zone

**Found by.** An independent test of the operator's tools.

**How it showed.** A job waited while the alliance gained a server in a second zone. It then ran on its two first
servers, and the loss of their zone took all its sums.

**Cause.** A job took in other servers only if one of its own had left. Its log then ignored the zones, and counted
machines.

**Fix.** A job whose servers are all in one zone takes in the others. A server offers no credit until the log has the
zones that the queue had when the turn began.

**Test.** `tests/installation/test_upkeep.py`, `test_a_waiting_job_whose_servers_become_one_zone_takes_in_the_others`
and `test_no_step_begins_until_the_log_has_the_zones_of_its_turn`.

**Cost.** Such a job waits for a server in a second zone.
