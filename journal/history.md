# One outcome for every step

**Problem.** In 0.1 a hospital noted how far its history had come in an unsynced *memo* in its state folder,
and the servers kept a copy in memory. The history and the memo could each lose their last writes without the
other. On separate machines, under power cuts and lost disks, 246 steps went unreported and 240 outcomes were
repeated ([the audit](audits.md)). A saved step could go unreported too.

**Decision.** A write-ahead *progress record* beside the history, which shares its fate
(`hospital/progress.py`). One synced write holds the open steps, and the lines since the history was last
synced with their offset. The lines then go into the history, and a start writes them there again. The memos
are gone, from three messages, from `Vote`, `Save` and the accounts, and from the hubs.

| option | syncs a batch | why not |
|---|---|---|
| sync the memo as well as the history | 2 | A cut between the two repeats or loses a line, and a lost state folder takes the memo. |
| log each submission in the ledger | 1, and a round trip | The log still cannot know which lines reached the history. |
| read the history back at a start | 1 | The simplest, but the history is promised to be written only, so that it is evidence of what a node was told. |
| **a progress record** | under 1.03 | |

The first three were only reasoned through. `tests/contracts/test_diary.py` counts the syncs: the history
itself is synced once in 8 KiB. A batch of 170 bytes took 0.20 ms, against 0.24 ms for appending it to a file and
syncing that (medians of 2,000, on one busy machine). The sync runs beside the bottom's forward pass.
Its effect on the whole job was not measured.

**What turned out to be needless.** The first sketch kept a count of the facts that had been reported. The open
steps are enough: an outcome is written only for an open step, so the feed can be heard again from anywhere.

**What is easy to get wrong.**

- A process that was killed may leave its newest record in the page cache alone. The next must sync it before
  it writes a line, or a later power cut leaves the history ahead of the record.
- After a failed sync Linux calls the pages clean, so every retry writes them again.
- Outcomes must not wait for the weights. A retired hospital may not borrow the trunk, and a pruned run may
  not have the versions, so before a rebuild, and when it is fenced, a hospital reads on for outcomes alone.
- A hospital that has finished must still complete its history when it starts.

**Limits.** If the history itself is lost, damaged or put back from a copy, lines may be missing or
repeated. Damage to the record alone [is mended](bugs/a-damaged-progress-file-repeated-outcomes.md). The hospital warns where it can tell, and `verify` fails. A hospital that is retired or superseded
has its steps refused without the log naming them, so they are in its history but not in `log`.
