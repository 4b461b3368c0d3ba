# Steps were refused while every server's disk was slow

**Who found it.** `test_no_step_is_refused_because_the_log_waits_for_the_disk`, once another change had shifted its random draws. Release 0.5.0 fails the same scene with four of ten seeds, and
had passed by luck.

**Causes.** A server whose disk stalled just as it was elected did not begin to coordinate, so the others lost touch and gave their steps up. And a server was blamed for a slow link, because its transfers waited for
the disks at their other ends. Hospitals then took their steps away from it.

**Fix.** An elected server coordinates as soon as it follows the log, and says in its heartbeats that it is unfit. A transfer counts as slow only if it takes three times as long as the slowest write of a sound server.

**What is left.** With writes of 2.4 s and of 4 s, one of sixteen seeds still had two steps refused, which were trained again. We have not traced that. [The limits](../../docs/reference/known-issues.md) say that a slow disk can cost steps.

**Beside it.** The same shift showed that `test_the_servers_leave_a_member_that_says_it_is_slow` passed only if the coordinator's heartbeats fell well. The verdict takes up to 3 s by design, and the test left
no time after those. It now allows the same 3 s for the verdict, and 0.1 s more for the servers to leave.
