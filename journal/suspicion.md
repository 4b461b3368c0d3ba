# Nothing is destroyed on suspicion

**The problem.** Release 0.1 took any failed read of a blob for damage, and deleted the file. Three seconds
without file descriptors at every server deleted all three copies of saved gradients. After pruning, one
flipped bit in an old snapshot made a hospital set its good records aside and stop. A reader who set out to
break the code found both. The tests had not, as their disks failed only on writing.

**The decision.** A failed call concludes nothing. What is read and found wrong costs only itself, and goes
only when a copy with the right digest takes its place. The options below were reasoned through, not measured.

| for | we chose | over |
|---|---|---|
| a blob that reads badly | It is *in doubt*: no copy, but left in place, until it reads well or is replaced. One rule serves for errors and for damage. | Going on counting an unreadable file: a bad sector would then be a copy for ever. Renaming it: a second kind of file to collect, and a call that can fail too. |
| a hospital's bad part of a snapshot | Write it again from the marker's record. Without that, follow the feed once more from the marker before, while the checkpoint stays on disk. If that history is pruned, say so and train on. | Rebuilding everything, which pruning makes fatal. Only warning, which gives up parts that can be made. Doing it beside training, which needs a second reader of the feed. |
| a hospital's damaged records | Set them aside, and take back every record that is whole. Without a checkpoint, begin at the newest marker. | Beginning from nothing, as in seed 92722. |
| whose a folder is | A record names the owner, and the file `owner` stands in while the records are damaged. If neither does, nothing there is trusted. | Checksums keyed by the owner: another's records would look damaged, and every reader would need the name. |
| a server's owner | The run alone. | Its name too: two servers whose disks were swapped would then lose both, which is more than the run may. |

**A wrong guess.** We meant to sort SQLite's errors by their codes alone. But it can report a read that failed
with `EIO` as a malformed page. So that verdict gets a second look, with the records closed, and stands only
if their files can be read to the end.

## Every place that deletes, overwrites or concludes

The ledger's members and a hospital's history are left to their own files.

| place | what it did | verdict |
|---|---|---|
| `storage/blobs.py`, read and scrub | deleted on any error | **fixed** |
| `storage/blobs.py`, drafts and spares | deletes and writes over them | sound: a draft was never a copy, and a spare was dropped |
| `storage/files.py`, `write_durably` | replaces a file | sound: only by one that is whole and synced |
| `storage/files.py`, `PartFiles.read` | an error is "none" | sound now: its callers only write a part that has the log's digest |
| `storage/records.py`, reading and opening | any error was damage, a lock or a read-only disk too | **fixed** |
| `storage/records.py`, `set_aside` | deleted the journal, and the records last set aside | **fixed**: a new folder each time |
| `storage/ownership.py` | trusted a folder whose `owner` was missing or unreadable; servers had no check, and would collect another run's blobs | **fixed** |
| `process.py` | a node ended on `MemoryError`, for want of a thread, if setting aside failed, or if it could not open its credentials on starting again | **fixed**: it waits, and starts again |
| `trunk/copies.py`, `hand_over` | took a failed read for nothing to hand over | **fixed** |
| `trunk/copies.py`, the rest; `sums.py`, `versions.py` | a failure means "ask another" | sound |
| `trunk/repair.py` | deletes what the log no longer needs | sound: once that much of the log is witnessed |
| `trunk/follower.py` | trims the ledger | sound: behind what three servers have on disk |
| `trunk/archive.py` | a missing record or broken chain is damage | sound: the read itself succeeded |
| `hospital/snapshots.py` | a bad part condemned the records | **fixed** |
| `hospital/store.py` | a bad gradient condemned the records | **fixed**: that step is computed again |
| `hospital/store.py`, checkpoints | delete gradients | sound: in the transaction that holds their effect |
| `hospital/egress.py` | an unreadable anchor scarred the record for good; an unreadable record was cut back to its anchor | **fixed**, and a torn end is kept |
| `data/own_studies.py` | a passing error in reading a scan ended the hospital | **fixed** |
| `data/fingerprint.py` | on any error, advised removing the file | **fixed** |
| `data/cache.py` | an error is a miss | sound: the scan is decoded again, and held to its digest |
| `identity/` | makes a key or secret if there is none; replaces a key | sound: a key goes once its successor's certificate is in. A list of revocations that cannot be saved is fetched again. |
| `audit/disks.py`, `audit/log.py` | took an unreadable file for a missing one, or for the log's end | **fixed**: the command fails instead |
| `cluster/disks.py` | wipes and damages | sound: only as a drill orders |
| `cluster/`, `operations/provision.py` | write job and node files again | sound: only in a folder that is empty or this run's |
| `console/web/watch.py` | deletes its store if that is damaged | sound: it is made again from the log |
| `cli/`, `results/`, `monitoring/`, `waiting` | write the output that was asked for; drop a metric | sound: nothing rests on them |

## What is left

- Nothing deletes `damaged-TIME/` or `foreign-TIME/`. A person does.
- A passing error before a node has entered its state folder, as while it loads PyTorch or lists its scans,
  ends that start with a message. So does one in the launcher as it starts a process.
- A server does without all its records if one is damaged, and counts as the one disk that may be lost.
- Records with a sector that never reads hold their node up for good. It says so, and an empty folder frees it.
