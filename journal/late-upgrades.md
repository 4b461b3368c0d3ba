# Nodes that are upgraded late

## The problem

Nodes of two wires cannot talk, but they share the ledger, which checks no wire. Two faults followed from that.
[A late server skipped entries](bugs/a-late-upgrade-left-a-server-with-other-facts.md) and stayed broken, and
[a late hospital's waivers](bugs/old-waivers-speak-for-a-mirror-on-the-state-disk.md) were trusted. The options below were compared by reasoning. Only the chosen ones were built.

## Where an earlier release stops reading

Any server's key can write any bytes to the ledger, and a log is kept for good.

| Option | Why not |
|---|---|
| Stop at every entry that cannot be decoded | One garbled entry would stop every server, and every audit of that log, for good. |
| Stop at an entry that names a later wire | One liar could write that entry. |
| The operator signs that entry | An upgrade would need one more command, and would be unsafe if the operator forgot it. |
| Two servers sign that entry | A job's log has no certificates of servers, so `State` cannot check them. |
| **Stop at that entry, unless the other servers' handshakes show that they have not been upgraded** | Chosen. |

To stop is a server's own decision, and changes no fact. So it need not follow from the log alone. A server reads on if more than half of the servers answer in its own wire, and at most one
answers in another. A false `Upgraded` therefore costs one round trip. It stops the others only while the liar and the servers that are down make up half of all.

`Upgraded` decides nothing, and must never come to. A liar may have written one for a wire that did not exist yet, so a release that gave it a meaning would change stored logs.

One case is left to the writer. The first server to be upgraded does not stop the rest, and could write a new kind of entry that they skip. It saves no step alone, but it can pass an order on.
A release that adds a kind which changes facts should write it only while it hears a second server.

Releases up to 0.4.0 skip `Upgraded` too. So this protects the upgrade from 0.5 onwards, and earlier ones rely on the next section.

## What a late server has stored

A checkpoint of 0.4.0 may descend from one in which 0.3.0 skipped an entry, and nothing in it shows that. A search of the log for the newer kinds would need a list of all that each release
could not decode, including new values of old fields. So every checkpoint of another wire is discarded. The server reads its own log again, and keeps in memory only the records of its indexes
that differ from the stored ones. From 0.5 on, [a checkpoint says whether it has skipped anything](switching.md#the-first-start-of-a-server).

The queue's log holds only the notices that counted, so a skipped notice is not on the server's disk at all. The server drops its records from that position on, and reads them again
from the ledger or the other servers. Our first design did that on any one server's word. A liar could then have made all servers drop a queue that the ledger had trimmed.
So two machines must tell of the record, or the ledger must still have it. A record that only one server has, and that the ledger has trimmed, is not taken.

## Which waivers to trust

| Option | Why not |
|---|---|
| `Prune` counts only for waivers of a later release | Stored logs would give other facts. |
| An entry at the upgrade takes all waivers back | Servers of 0.4.0 that are still running would skip it, and prune where the others do not. The two groups would then decide steps differently. |
| A new kind of `Waive` or `Join` | Likewise, and the hospital's boundary would need another message. |
| **A server writes `Attest` before a `Join`, and nobody proposes to prune without it** | Chosen. |

`Attest` leads to no fact, so a server that skips it decides every step as the others do. A check by the proposer is enough, because a hospital that has been attested stays so.
