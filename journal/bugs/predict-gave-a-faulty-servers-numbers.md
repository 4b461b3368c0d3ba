# `predict` gave a faulty server's numbers

**Found by.** An independent test of the trunk's sums and snapshots.

**How it showed.** One server of three erred after the job's end. `predict` exited 0 with a probability that was off by over 0.96.

**Cause.** `predict` and `evaluate` asked one server, chosen at random.

**Fix.** Each batch's features count only once [two servers give it](../second-opinions.md). The command names a server that differs.

**Test.** `test_a_command_uses_what_two_servers_give` in `tests/hospital/test_opinions.py`.

**Cost.** Each batch is sent twice. If only one of a job's several servers answers, these commands now stop and say so.
