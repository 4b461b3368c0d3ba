# One supervisor

**The problem.** In 0.4.0, `run`, `start` and `serve` supervised a job in three ways. A job's process under `run` had the
ledger and the port to itself, and followed a recovery by itself. `start` was woven through the classes of `serve`. Five
racing tasks decided when a job ended, and no simulation reached them. Over a third of all fixed bugs lay in that code.

**The decision.**

- `run` starts every hospital and trunk server as `start` does. A job's process has one mode.
- `start` is `serve` for one job, with a condition for exiting. `jobs/start.py` has all of that but a server's few lines.
- `protocol/job_life.py` decides a job's life. `decide` takes one look and a memory, and returns orders, notices and a
  `Close`. The seeds in `tests/simulation/queues/lives.py` let nothing else open or close a job.
- A job stays a process of its own.
- `installation/` is `jobs/`, and its classes have plain names.

## How `run` starts a job's process

A supervisor beside each job's process is a second interpreter, which imports for about a second. The figures are of
whole commands, run in turn on 8 cores of an AMD EPYC whose other cores were busy. They differ by about 5% from run to
run, so they cannot show a change of 2%.

| Design | 40 steps, 4 hospitals, 3 servers | Its CPU time | 800 steps, 8 hospitals, 4 servers | Of which training |
|---|---|---|---|---|
| No supervisor, as in 0.4.0 (00d18ca7) | 10.5, 11.8, 11.2 s | 39, 41, 42 s | 33.2, 34.6, 31.8 s | 18.5, 20.0, 18.0 s |
| The supervisor starts a new interpreter (86e322f2) | 14.5, 14.4, 13.7 s | 55, 57, 54 s | 34.1, 36.8, 34.9 s | 18.3, 20.0, 18.1 s |
| It forks each process when that is needed (e457b687) | 12.0, 12.3, 12.7 s | 46, 49, 51 s | 39.8, 33.2, 32.7 s | 22.4, 19.2, 18.0 s |
| **It forks once, as it starts** | see below | see below | not measured | not measured |

The last design was timed later, on 4 such cores: the 40 steps took 21.3, 21.6 and 21.1 s, and 64, 63 and 61 s of CPU time.
Without a supervisor they took 17.5, 17.5 and 16.0 s, and 49, 48 and 44 s. The first step came 2 to 3 s later, and the end
took 1.3 s longer. The imports were not the whole cost, as we had guessed: the queue's connections, a second reader of the
ledger and the hospital's last notice and sealed model remain.

A fork at any later time is unsafe: the supervisor then has threads, locks and sockets. And under `serve` it has neither
the hash seed nor the allocator that a hospital needs. So only the commands `hospital` and `trunk` fork, once, before
they have any of those. The fork imports PyTorch while the supervisor reads the queue. Every later process is a new
interpreter.

Under `run`, a job's process that is killed ends its whole node, and the launcher starts that again. Otherwise ten deaths
would fail the job in the queue, and running the command again would no longer resume it.

The nodes' copies of the queue lie in `launcher/queues/`, so the events `wipe`, `rollback` and `damage` strike what they
struck before. The simulator and the tests on kits strike the queue.

## Why a server's jobs are not tasks in one process

That would delete the hand-over of sockets and the remaining side files. We did not build it, for these reasons:

- A job's server process calls into C, and holds the job's memory. A fault there, or the kernel's killing of the largest
  process, would end every job and the queue.
- `serve` ends a job's turn with SIGKILL. A task cannot stop a thread that is writing to the job's folder.
- Two open jobs would share one interpreter, and the timeouts of `timing()` are the whole process's.

Two of the side files, `RUN.checked` and `RUN.starting`, are now flags in the file in memory that carries the outcome.

## Wrong guesses

- **That this would delete about 700 lines.** The source has grown by about 180 lines. Nearly all of `cluster/` is drills,
  relays and checks of the folder, and not supervision. What was particular to `run` came to about 100 lines, and the
  fork took those back. A pure function needs its inputs spelt out, and longer names wrap more lines.
- **That `start` could be only a condition for exiting.** It also begins no later job, leaves its finished job open for
  `prune`, and waits for no server's word on consent. The manual promises each of those.
- **That the first job could be wholly ordinary.** Tests of `is_first` fell from 42 to 26. The rest follow from what is
  stored: its folder is the kit, its entries have no label, and nobody signed an offer or an approval for it. Only it can
  admit hospitals, which is now asked as `knows_its_sites`.

## What remains

- An idle supervisor takes 1 to 2% of a core at a hospital and about 2% at a server, mostly in timers and keepalives.
  Under load a server's took 4.5%, as it reads the whole ledger a second time. Nobody has measured what that costs
  40 hospitals and 16 servers on one saturated machine.
- `run` makes its folder in `cluster/preparation.py`, and shares only the node files with `provision`.
- In a run's folder, `drain`, `retire` and `revoke` change the job's log and do not tell the queue, and `submit` is refused.
- `_Recovery._replace` and `_require_no_loss` recover a ledger that has a single log. Only
  `tests/ledger/test_recovery_rules.py` still reaches them. Its fake servers need a queue before they can go.
