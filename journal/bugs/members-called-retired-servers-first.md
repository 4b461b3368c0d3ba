# Members called retired servers first

**Who found it.** A reading of the code. We reproduced it with one member on a simulated clock.

**How it showed.** With twelve servers that had left, a member needed 50 s to reach one that answered. It learns of a new job only
from such an answer. Until two members call a job, that job refuses `stop` and the other orders that cannot be undone.

**Cause.** A member tells one server after another how it is, and begins again with the first whenever the open jobs change. It never
forgets a server, and each silent one took 4 s.

**Fix.** A member already swaps revocation lists with all servers at once. It now goes round only those that have lately answered there, or round all if none has.

**Test.** `test_servers_that_have_left_do_not_hold_up_a_members_news` in `tests/ledger/test_members_calls.py`.
