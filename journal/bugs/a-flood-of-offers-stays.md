# The offers of a thief with an operator's key and a server's key stayed in the queue for good

**How it showed.** A revoked key had signed 1,000 offers, and the queue still had them all. With 50,000, every node and
command took 14 s to check their signatures as it started.

**Cause.** A server limited what it took from an operator, but every node had to take whatever a server handed on.

**Fix.** [The queue is in the ledger](../one-log.md), so every reader applies the limit of 200 offers at the same place. An
offer that does not count reaches no node's disk.

**Test.** `tests/installation/test_floods.py`.

**Cost.** An operator with 200 jobs must remove some, or renew the certificate. So must one whose key a thief has used up.

**Tried and failed.** Without an order, three designs that drop the offers failed on paper, as each can lose a real job.

- If a node also limits what servers hand on, a thief fills a new disk first, and that node never gets the real jobs.
- If every node keeps the same 200 by some order, the thief chooses offers that come first in that order.
- If nodes drop what no key in force vouches for, they drop a real job that no site has answered yet. Its offer has the same
  key as the thief's, and nothing else tells the two apart.
