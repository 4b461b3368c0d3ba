# Open: the offers of a thief with an operator's key and a server's key stay in the queue for good

**How it showed.** A revoked key had signed 1,000 offers, and the queue still had them all. A node reads its whole queue
again at each new notice, which took 0.5 s with 10,000 such offers, and 3.3 s with 50,000.

**Cause.** Nothing limited offers, and no node drops one.

**Fix.** For an operator's key alone, it is fixed. A server takes a new job from an operator only while it has fewer than 200
offers of that certificate, not counting removed jobs. `submit` refuses the next job before it signs anything. No job is ever
dropped, as every node still takes what a server hands on. A thief who gives each server other offers at the same moment
can therefore add up to 200 through each server. At 16 servers that is 3,200.

A thief who also has the key of a trunk server or ledger member can hand on any number. If a revoked key has over 200
offers that no site has approved, and of which no key in force has said anything but a refusal, the nodes now set those
jobs aside. They fetch no code for them, and `jobs` only counts them. A command can still name one, and an approval
brings it back at every node. With 50,000 offers, reading the queue took 0.2 s instead of 3.2 s.

**Still open.** The offers stay on every node's disk. A node or command checks their signatures as it starts, which took
14 s for those 50,000. A job that the thief has also approved, with a hospital's key, is not set aside, because an
approval may have spent privacy.

**Test.** `tests/installation/test_floods.py`, where `test_a_flood_of_offers_leaves_the_disk` is expected to fail.

**Cost.** An operator with 200 jobs must remove some, or renew the certificate. So must one whose key a thief has used
up. A real job that has no approval yet is set aside with the thief's, and is listed again when it is approved or
submitted again.

**Tried and failed.** Three designs that drop the offers failed on paper, as each can lose a real job.

- If a node also limits what servers hand on, a thief fills a new disk first, and that node never gets the real jobs.
- If every node keeps the same 200 by some order, the thief chooses offers that come first in that order.
- If nodes drop what no key in force vouches for, they drop a real job that no site has answered yet. Its offer has the same
  key as the thief's, and nothing else tells the two apart.
