# One way out, and a record of it

**The problem.** A security officer must be able to check what leaves the hospital, and had nothing to
look at. The hospital already spoke through one module, but sizes were checked by `assert`, and a message
was checked by nobody: msgspec validates when it reads, not when an object is made. A step ID holds a
string, and a `Failure` could be made with any text.

**The decision.** Every message passes one function, the *boundary*, which lets out only the declared
types and sizes. It first writes a line in a sealed text file, the *egress record* (ff39859). The site's
own file, its *policy*, says which jobs may run (4beec98).

## Checking a message

The boundary encodes each message, reads it back as a server would, and sends what it read. So the
schema is the one declaration, and cannot drift from a second, hand-written check. Only names are left
to check by hand: each must be the hospital's own.

That turned up a path that we had missed. A hospital adopts the memo (its list of open steps) that a
server keeps for it, and sends it out again. A server could have put any string there, and the new check
would then have stopped the hospital. So memos and facts are now checked on the way in as well.

## What to sync

`python -m benchmarks.egress` plays all three ways. At c327933, on a busy machine whose disk was shared;
five messages a step:

| synced before it leaves | CPU-ms a step | waiting, ms a step | a loss of power may take |
|---|---|---|---|
| nothing | 0.17 | 0.4 | the lines of activations that did leave |
| **the two payloads** | **1.4** | **9** | the last few lines of control messages |
| every message | 2.7 | 14 | nothing |

Syncing everything would also make a hospital's news wait for its disk. The digest of 16 MiB takes
another 2.9 CPU-ms, in the thread that ran the bottom. Together that is about 3% of a step.

Lines are text, 597 bytes a step, or 3.4 MB for the largest site's epoch. Fixed binary records would
be less than half of that, but could not be read with `grep`.

## Showing that it was cut

A keyed chain shows every change but the loss of its end. We weighed, without building them:

- **A key that ratchets forward**, so that an intruder cannot rewrite the past. Checking needs the
  first key, which would have to be kept off the machine by someone. The secret must stay on it anyway.
- **The last seal in every vote**, and so in the log. It changes the protocol, and the log already
  implies most of it: a saved step must have a line for its activations, to the server that saved it.

So there is an anchor file, which `egress` checks alone; the log, where it is at hand; and `--seal`,
for an officer who writes one down. A hospital that starts on a record shorter than its anchor must
not simply go on and write a new anchor, or a restart would hide the cut. It writes a line that no
seal vouches for.

## The policy

It is in the node file, and its default allows only the built-in network. One weakness is left: the
alliance writes the first node file, and may send new ones. A site that copies one over its own loses
its `max_label_epsilon`. Provisioning in place keeps the table, and each start logs it.

A shared score is an entry in the log, in thousandths, rather than a field of `Follow`: a hospital
exits just after its last score, and servers would forget it when they restart.
