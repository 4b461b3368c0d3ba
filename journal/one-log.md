# Towards one log for the alliance

A review of 0.2.0 sorted its 403 bug files by mechanism (model-labelled). 143 come of the queue being a second replicated
store beside the ledger, 61 of rebuilding a finished model through its ancestors, and 12 of retiring a hospital for an
absence that the servers infer. This file records the steps that stand alone, and the plan for the rest.

## Absence retires nobody by default

**The problem.** `retire_after_s` was a day by default, so a weekend's outage removed a hospital for good. Every reason for
which a sound hospital is silent then needed a way to show itself: reading scans, fetching code, waiting for servers or
for room. Each of those needed a limit in turn, or a hospital that always failed was never retired.

**What was chosen.** Without the key, the run waits and says for whom. With it, absence counts only while a hospital that
has finished is kept waiting. The hospital's ways of showing itself are gone, and so are the counts in every heartbeat
and report.

| Option for a job that only absent hospitals could advance | Verdict |
|---|---|
| It fails, and `retry` continues it | Rejected. A reboot of the last hospital would need an operator. |
| It waits again, but only if another job is ready | Chosen. The queue already treats an overtaken job so, and no notice is new. |
| The job's coordinator says who is absent | Rejected. A hospital that reads scans for an hour is silent there, and two jobs would stop each other's readings for ever. |
| A server's `serve` goes by the calls of the site's `serve` | Chosen. Those go on whatever the job's process does. |

| Option for a job that sets the key | Verdict |
|---|---|
| Only entries in the log and recomputed passes show presence | Rejected. A hospital that waits for its mirror or its upgrade would be retired, and every stored kit has the key. The console needs to know who is here anyway. |
| Half of the hospitals must be witnesses, as before | Kept only for runs of 0.2.0, whose operators never chose the key. |
| One finished hospital is witness enough | Chosen for new runs. |

**What it costs.** With the key set, an election begins the count again, and a hospital that reads its scans for longer
than the key allows is retired if another has finished. With `keep_best`, the best epoch waits for an absent hospital.

**What failed.** At first the coordinator named the absent only after 30 s, and no longer said that they were the
majority. Three of the simulator's seeds then stalled, because its operator acts on those words.

## A finished model is a sealed file

**The problem.** A hospital that had lost a job's starting weights rebuilt the job before it, and so on to the first.
That needed rules for a hospital that was retired from, had declined, or was left out of any job on the way, and the
servers had to compute passes for retired hospitals.

**What was chosen.** `installation/models.py` writes a snapshot's weights and the whole record of studies to one sealed
file, beside the secret and in the mirror. `[start]` copies that file. `--remake` is gone from both commands, and the
servers compute nothing for a retired hospital. Each finished job is still rebuilt from its own starting weights.

| Option | Verdict |
|---|---|
| One file with all of a job's snapshots | Rejected. `keep_best` takes one for each epoch, and the credentials must stay small enough to back up. |
| A file for the last snapshot, and for each that an approved job starts from | Chosen. |
| A step that converts the kits of 0.2.0 | Rejected. The daily check makes any missing file from the state folder, the mirror or 0.2.0's copies, and deletes nothing, so a kill needs no rule. |
| The running job fails at once if its start is missing | Rejected. A disk may be lost before the best epoch is sealed, so that one job waits while its parent is mended. A closed job waits for nothing. |
| A trial needs a mirror or a backup too | Rejected. A trial has no data to lose, and its scripts would break. |

**What it costs.** A retired hospital that loses its state disk, its mirror and its credentials' backup cannot make its
part again. The file serves `[start]` only: `predict` and `export` still read the job's state folder.

## The first job is an ordinary job

**The problem.** The first job had no plan, so about 50 conditions asked for one. And `start` kept no queue, so what the
operator did under `start` was unknown to `serve`.

**What was chosen.** Every job has a plan. The first job's brings no files, and `Queued.is_first` marks what really
differs: its folders, its approval and its admissions. Its run ID and its notices are as they were. `start` runs `serve`'s
code for that job, and exits with the status of the job's process.

| Option | Verdict |
|---|---|
| `start` closes the finished job, as `serve` does | Rejected. The guides let users prune and share evaluations after the end. |
| A hospital under `start` first waits to hear of its own withdrawal | Rejected. It would report no bad input while the servers are down. |
| `hospital`, `trunk` and `ledger` become aliases of `start` | Rejected. They are the processes that `run` and `serve` start. |
| Each job gets its own copy of `[scans]` at approval | Not done. A site that moves its scans or corrects a column would have to edit each copy. |
