# Slots for gradients, and what else the disk and the log cost

**The problem.** A gradient lives on three disks for under a second. As a file named by its digest, each
replica took three renames, an `fsync` and two syncs of the folder. The threads that do this spent over
5 CPU-ms a step.

**The decision.** A gradient lies in a *slot*: a file that is written over, with a header that names what
is in it (665ad90). To store one is a write and an `fdatasync`. To drop one costs no system call.
That takes two fifths off. We had hoped for two thirds. Slots [have since been deleted](fewer-concepts.md).

## Three designs

`python -m benchmarks splitledger --hospitals 4 --servers 3 --steps 300`, all three at once on the same
six cores of a crowded machine, three times. The figure is the line `trunk: blobs`.

| | CPU-ms a step |
|---|---|
| a file for each gradient, as in release 0.1 | 5.5, 5.2, 5.0 |
| a file for each slot (chosen) | 3.2, 2.9, 3.4 |
| all slots in one file, `O_DIRECT`, one sync for all that wait, the newest 32 MiB kept in memory (5f5ed56) | 2.9, 2.8, 2.6 |

The third is cheaper by a five-hundredth of a step, and a little of that has only moved to the event loop.
For it, a server holds 32 MiB more, all gradients must be of one size, the file never shrinks, and to cut
it short harms every gradient. Nor is there much to batch: at 100 steps a second on 16 servers a gradient
reaches a disk every 50 ms on average, and is synced in 3. On a slow disk, eight slots are synced at once.

The parts, for 1.15 MB on ext4, in turn and 3 ms apart so that caches are cold (a trial, means of 200):

| | CPU-ms | ms |
|---|---|---|
| renaming, writing and syncing as before | 1.44 | 6.8 |
| a slot's own file | 0.57 | 3.1 |
| that with `O_DIRECT`, and the copy to aligned memory | 0.49 | 2.6 |
| a slot in one file | 1.03 | 3.5 |
| that with `O_DIRECT` | 0.48 | 2.6 |
| reading it back from the page cache | 0.20 | 0.2 |
| reading it back with `O_DIRECT` | 0.33 | 1.1 |
| its digest | 0.28 | 0.3 |

So `O_DIRECT` gives back on the read half of what it saves on three writes, and makes a round wait for
the disk. The page cache keeps the newest gradients anyway. A gradient is still hashed five times: when
it is made, by each disk that takes it, and when it is read for its sum. Only the second and the last
could go, for 0.6 ms, and each guards a copy that is about to count.

## Why it is safe

| | |
|---|---|
| a torn write | Only free slots are written to, even to replace a replica that is in doubt. What is torn fails its digest, and is in doubt like any other blob until it is dropped. |
| a failed write or sync | The slot is deleted, as its cached pages no longer say what is on the disk. |
| a dropped gradient that is found after a restart | It is a true replica of a step that is over, and is dropped again. |
| a damaged header | The slot is left alone and named in the node's log. Nothing deletes it but a person. |
| a header that cannot be read at the start | The slot counts as no replica and is not written to. It is tried again, in the background, whenever a gradient is sought in vain. |
| a node that starts again within its process | It first waits for its writes, or one could land in a slot that has been given out anew. |

## The log: nothing that was worth its price

With group commits some 30 entries are written a second, whatever the rate of steps. In a profile of
`python -m benchmarks.control` (16 servers, 55 steps a second) the servers' event loops spent 8% on
signatures, 4% on the rest of reading the log into the state, 12% on the watch, and under 2% each on
appending and on writing the archive. All below were trials, and none was kept.

| | before | after | a step, at 100 a second on 16 servers |
|---|---|---|---|
| the watch without a timeout on each read: CPU-ms a delivery | 0.57, 0.56, 0.58 | 0.49, 0.49, 0.47 | 0.4 ms less, and something else must notice a stuck watch |
| the watch on a bare TLS socket, with no HTTP library | the same | 0.38, 0.37, 0.37 | 1 ms less, for an HTTP client of our own |
| libsodium for signatures: µs to verify | 136 | 81 | 0.9 ms less, for a second cryptographic library |
| etcd with `GOMAXPROCS=1`: the ledger's CPU-ms a step | 5.9, 5.4, 4.8 | 5.3, 5.0, 4.8 | within the noise |
| etcd with `GOGC=400` | 5.2, 6.6, 7.2 | 5.3, 7.0, 6.9 | nothing, and 60 MiB more |
| uvloop: all CPU-ms a step, at 50 a second | 44.7, 48.2 | 40.3, 44.6 | see below |

The last column is worked out, not measured. Most of a delivery is the price of waking a process whose
caches are cold, so only fewer deliveries would cut it much.

uvloop now gains what [it did not before](bundles.md#wrong-guesses), about a fiftieth of a real step. But libuv
reads its clock once a turn of the loop, and a [lease](sealed-leases.md) needs a reading from after the commit.
It would need a clock of its own, and the independent audit's tap would no longer see every socket.
