# `pause` said that the run was paused, and it trained on

**How it showed.** A tester of the core and a tester of the operator's tools both found it. One server lost the ledger
during a pause, and `resume` succeeded through another. The operator could then reach only the first. `pause` exited
with 0, and 187 steps were saved in the next 15 s.

**Cause.** `pause` and `resume` believed any server that was ready, and a server stays ready for 2.5 s without the
ledger. [The same bug in `snapshot`](last-snapshot-given-as-new.md) had been fixed for that command alone.

**Fix.** `pause`, `resume` and `drain` begin with a server that has read the log to its end since they asked.

**Test.** `tests/simulation/test_full_disks.py`:
`test_nor_does_it_confirm_a_pause_that_has_ended_or_miss_one_that_has_begun`.

**Cost.** Each of those commands makes each server write one empty entry.
