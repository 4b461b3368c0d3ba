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

**What it costs.** With the key set, a hospital that reads its scans for longer
than the key allows is retired if another has finished. With `keep_best`, the best epoch waits for an absent hospital.

**What failed.** At first the coordinator named the absent only after 30 s, and no longer said that they were the
majority. Three of the simulator's seeds then stalled, because its operator acts on those words. We also let a new
coordinator count from zero, to save 35 lines. That brought [an old bug](bugs/absent-hospital-never-retired.md) back.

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

**What it costs.** Each node under `start` has one more process. Beside the tutorial's finished job, over 15 s, that process
took 72 MiB and 0.9 to 1.2% of a core at a member, and 1.7 to 2.1% at a server. A hospital's was not measured, nor the
effect on the main job. The step adds more lines than it deletes, because `run` still needs nodes without a queue.

**What failed.** A member with a new disk waited for two servers that might have its backup, so `recover` with one server
hung. Under `start` it now waits only if the job has ever stopped. Under `serve` it still waits.

## The plan for one ledger

None of this is built. It is to land whole, as two queues must never be in one release.

### Entries

A ledger value becomes `(run, bytes)`, and an empty run means the alliance. A job's `State.read` gets only its own entries,
so each job keeps its positions, its chain hash and its `records.sqlite`. A job's position is then no longer etcd's
revision, so each archive stores the revision that it has reached, and trimming waits for the slowest open job.

| Entry | Signed by | Replaces |
|---|---|---|
| `Offer`, `LeftOut`, `Cancelled`, `Removed` | an operator, with today's bytes and warrants | the same notices, and the final `Removed` |
| `Answer`, `SiteReport`, `Serving` | a hospital, with today's seals | the same notices, without their turns |
| `Open(run, attempt)` | a server | `Began`, places and `take_the_lead` |
| `Close(run, attempt, why)`, where `why` is finished, failed, cancelled or gave way | a server | `Ended`, `Reached`, `Denied` and `_end_of_log` |
| `ServerReport`, `Add`, `Drain`, `Retire`, zones | a server or an operator | `Enrolled`, `Grown`, `Dismissed` and `ZonesNamed` |
| `Revoke(serials)` | the authority | all doubt: what a key signed before this entry counts, and nothing after it |
| `Imported(state)` | the authority | nothing. It is the first entry after the migration. |

The reader drops the entries of a job that is not open, so `Close` is the job's exact end. It copies each change of servers
into every open job's log, and again at `Open`. `start` and `run` propose no `Close` for a finished job. Two things stay
outside the ledger: `decline` writes a local file first, and revocation lists are still pushed directly.

### Modules

| New | Job |
|---|---|
| `protocol/alliance.py` | The pure `Alliance.read`, which takes over `Queued`'s properties. |
| `trunk/log/dealing.py` | Reads the ledger once, and gives each job a `Ledger` port of its own, so that `LogReader` hardly changes. |
| `trunk/jobs.py` | One process: a `Keeper` for each job on demand, and a `TrunkServer` for each open one. It proposes `Open` and `Close` by the steward's rules. |
| `installation/site.py` | `_Site` without gossip. Its child writes a typed result to a pipe. `models.py`, `consent.py` and `code.py` stay. |
| `installation/upgrade/` | `splitledger upgrade`, with frozen copies of `belief.py` and of the reading half of `queue.py` and `copy.py`. |

Deleted: `backups.py`, `contacts.py`, `desk.py`, `keeping.py`, `leaving.py`, `restores.py`, `steward.py`, `wishes.py` and most
of `duties.py` in `installation/`, and `ledger/member/backup.py`, `transport/door.py`, `storage/log_end.py`,
`audit/installation.py`, `Closing` and the hidden options.

### Migration

`upgrade` runs with all nodes stopped, and writes only new files, so it can be repeated after a kill.

1. It reads the notices of every server that has not left. It refuses while an end is doubted or a removal is not final.
2. For each job without a final snapshot, it picks the newest of the members' disks and backups by `member/rules.py`, and
   appends that tail to the servers' logs. A job that has given up its turn is such a job, and so is one left open by `start`.
3. It signs a new generation, whose first entry is `Imported`. A node changes over only when it holds that generation.

The members' disks are on separate machines, so step 2 needs the members to answer, as for `recover`. This is the largest risk.

### Order of work, for three developers

| Stage | A: the protocol | B: the servers | C: hospitals and commands |
|---|---|---|---|
| 1, together | Fix the entries, the `Alliance` type and the typed result. | | |
| 2 | `Alliance.read`, with the cases of `test_queue.py` and the theft schedules | `dealing.py` with one job, which must keep every seed and bit | The typed result and the local `decline`, which can land alone |
| 3 | The simulator with several jobs, old disks, partitions, stolen keys and removal | `trunk/jobs.py`, with `timing()` made per job, and members that know no job | Commands through `as_of_now`, and `site.py` |
| 4 | 20,000 seeds, and a test for each bug of the old queue | Deleting the queue | `upgrade`, on the stored kits, killed at every write |

Stages 3 and 4 stay on one branch. Several jobs at once come afterwards: `Open` then only needs the jobs' hospitals to
differ, and each server divides its memory and credits between the open jobs.
