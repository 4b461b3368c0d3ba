# `drain` said that a server served again, while it left for good

**How it showed.** A tester of the fix for [stale answers to `pause`](pause-answered-from-a-stale-status.md) found it.
One server lost the ledger as `drain` began. The command exited with 1, and said that the drain had been undone.

**Cause.** The command waits on a new connection, which believed a server that had not read the order.

**Fix.** The wait begins with a server that has read the log to its end.

**Test.** `tests/operating/test_stale_drain.py`.

**Cost.** None.
