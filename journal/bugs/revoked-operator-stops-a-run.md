# A revoked operator could stop a run, or retire a node, through servers that had missed the revocation

**How it showed.** A reader of the code suspected it, and its test showed it. Two servers came back while the servers that
knew of a revocation were away. Before the ledger members had told them, they took the thief's `Stop`, `Retire` and `Drain`.

**Cause.** [Only an order to prune](revoked-operator-prunes.md) waited for the members' lists, although these three orders
cannot be undone either.

**Fix.** A server takes any of the four orders only if two members gave it their lists in the 8 s before the order came.
That also holds when the server's own `serve` passes on a cancellation, and `serve` reads the lists again before it does so.
That still let a thief pause the run, take a snapshot or add a node. After release 0.3.0 those orders need the lists of two members or of all servers.
Demanding the members' alone made a short run miss a snapshot that was ordered in its first two seconds.

**Test.** `tests/alliance/test_revoking.py`: `test_servers_that_missed_a_revocation_do_nothing_for_the_thief`.

**Cost.** `stop`, `retire` and `drain` take up to about 3 s longer if the server has only just started.
An operator whose order is refused tries another server, as the members may be unable to call the nearest.
