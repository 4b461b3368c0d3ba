# Rebuilding the ledger, and retiring a server without one

## The problem

A review that set out to break release 0.1 found two faults in the gate.

- A `retire` that was interrupted while the ledger was down left the servers saying, until they restarted,
  that the named server was retired. It went on serving and witnessing, and a later founding ignored its
  testimony: 258 steps were reported saved and 151 survived. The member with the last whole copy then joined
  the shorter log and deleted its own.
- One `put x=y` with a server's key ended the run for good. Revisions no longer gave positions, so no server
  could read on, and no member could read its disk.

## An order that cannot wait for the log

| option | |
|---|---|
| drop it: `retire` needs a ledger | A member and a server that are gone for good would end the run. |
| let the flag expire | A founding within its life still ignores a server that the log never retires. |
| a command at each member | Another way to give orders, and the same question of how long it lasts. |
| **the order lasts as long as its conversation, and the founding writes it** | chosen |

What makes it safe is not the short life but the last clause: a founding that goes without a server has its
`Retire` in the same write. The short life only keeps the operator from being surprised. The other orders
(`Move`, `Add`, `Drain`) were read for the same fault, and act only through the log. Members do heed a `Move` before
it is witnessed, so a successor is started only once `replace` has returned. A revocation acts without the
log [by design](revocation.md), and only ever silences a node, which the gate then waits for.

## A spoilt etcd

| option | |
|---|---|
| etcd's own users and roles | A server must still write the log's key and compact, and that is enough to spoil it. |
| readers skip what is not an entry | Positions are revisions, so a reader could no longer tell a stray write from a dropped event. It does nothing for alarms, members or compaction. |
| give up when servers are not ready | That is also true while they start, and a needless founding may have to wait for a dead server. |
| **each member watches its etcd, and the founding may take the log from a server** | chosen |

The first proof already said that a copy is enough if it holds all that every server has read. The furthest
server's own log is such a copy, so nothing new had to be proved, and the loss of all three ledger disks became
a recovery. The second proof assumes that one disk at most is lost, and a stray write spoils them all: so it is
not used when two are known to be lost. We thought of reading a spoilt disk up to the stray write instead. But
there it looks like a flipped bit, and a shortened copy with a late term would outrank a whole one.

## Every disk

A mark that the run had begun would catch wiped disks, but not old ones, and would let the rebuilding above
start from servers that had all been put back. So members note a position. It takes the word of two servers,
or one stolen key could name a position that no log will reach.

In the review's script the same faults now lose nothing: 285 steps had been reported saved, and the ledger was
founded from the one server that had them.
