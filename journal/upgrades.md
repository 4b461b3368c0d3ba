# Upgrading an alliance in place

## The problem

With 0.2.0, a new release needed a new alliance. One new key with a default made `verify` fail on every stored run, and
no test noticed, because every test made its folders with the code under test. A federation makes many releases in a
year, and each would have given the hospitals new secrets.

## Folders that the release wrote

| Option | Why not, or why |
|---|---|
| Build the old commit in each test, and make the folders afresh | It takes four minutes for the kits alone, needs git history, and uses today's libraries to write "old" files. Only the test of a live upgrade does this. |
| Store the folders, and compare only exit statuses | A reader that turns a picture over would pass. |
| **Store the folders with the release's own answers** | Five archives of 6.6 MB in all. 4.1 MB is the stand-in, whose single round cannot be compressed. etcd's 512 MB of zeros are holes. |

Certificates would have expired after 825 days. Renewing them on unpacking would hide changes to how old certificates
are read, and the authorities expire too. So the script has the release sign for a century, which is its only change to
the release. A `Plan` has the servers' addresses under a signature, but a node file overrules them, so the tests change
only the ports in the node files.

Two live runs never have the same bits. So a resumed run is held to the stored log as its beginning, to `verify` and
`replay`, and to the stored snapshot. A `[start]` is checked with all learning rates at zero, which must export the old weights.

## No conversion

Every file of format 5 is read as it is, so there is no `splitledger upgrade`, and nothing that a kill could leave half done.

## A hospital on the old wire

0.2.0 already logs what a server of another wire tells it. But the server turned it away before any part that counts
attendance saw it, so it would have been retired after a day.

- A restarted `serve` of 0.2.0 starts no job's process, and asks only about the queue. So a server's `serve` hands every
  caller of another wire to the running job's process, which notes the caller before it turns it away.
- Such a handshake was charged as a failure to the caller's address, which other hospitals behind one proxy share. It no
  longer is.
- The job still cannot finish without that hospital. Nothing else is possible unless it is retired.

## Each node's release

The handshake's label must be equal at both ends, and Python's `ssl` cannot show a server a second one. So the release
goes into `AskRevoked` and `SwapRevoked`, which every node sends every few seconds anyway. It is three numbers, as no
text may leave a hospital. Between jobs no job's process hears them, so `status` then knows only the servers' releases.

## One node at a time

`pytest -m drill tests/stored/test_upgrading.py -s` restarts three servers, four members and two hospitals in turn, each
with a copy of the package that has the next patch number. The network is tiny. It ran on four cores of a shared and
busy AMD EPYC, and `verify` and `replay` passed each time.

| Run | Steps | All upgrades took | Longest gap at a hospital that was running |
|---|---|---|---|
| 1 | 2,121 | 71 s | 1.05 s |
| 2 | 2,090 | 60 s | 1.80 s |
| 3 | 2,202 | 67 s | 1.75 s |

The longest gap was always in a member's turn, presumably the leader's. Three earlier runs reported 4.75, 5.42 and
4.83 s. In the two whose records were kept, that gap was a hospital's own restart, which the test had counted in the turn of
the node before it. The test then left out the whole gap in which the hospital itself was down, and the table is of that
form. It now counts that gap up to the moment at which the hospital was told to stop. One run of that form had 1.49 s.

## Following the runbook

The section on upgrades was followed word for word on 1b877438, by a model that had written none of it. Seven virtual
environments stood for the machines, and 0.2.0 was installed into each with pip. The alliance was no trial, and ran under
`serve`. Only its ports were edited, as all nodes shared one machine. Signals took the place of systemd.

| When | The jobs | Result |
|---|---|---|
| From 0.2.0, to another wire | One had finished. One with a `[start]` had saved 5,930 of 10,000 steps. One was approved and waiting. | One hospital trained on while the other still ran 0.2.0. In all, 7 steps were refused. `predict` wrote the same file as before. |
| Then one node at a time, to the next patch number | The third job was running. | A machine took about half a minute, with its installation. In all, 11 steps were refused. |

`verify` and `replay` then passed for all three jobs, in the operator's kit and in both hospitals' kits. Three things
made the reader stumble, and the page now deals with each:

- The waiting job had no `label_epsilon`, and kept stopping at the hospital that had not yet accepted that in its policy.
  The changelog says so, but no step sent the hospital there. The job went on once the key was set, without a restart.
- `status` fails for the first seconds after the servers have started.
- 0.2.0 tells a hospital to "install the run's release", which sounds like the old one. It cannot `predict` meanwhile.

## Another PyTorch

`export` computes no weight, but it compared the whole fingerprint. It now accepts another version, with a warning.
Constants that a build draws at random are in no snapshot, so such a network is accepted only if the fingerprint's bits
agree. `[start]` already worked, although the docs said that it did not, and it does not check such constants. Folders
of 2.13.0 were exported and continued under a real 2.12.1.

## etcd

Later patch releases of 3.4 and 3.5 are accepted without having been run here: only 3.4.23 was at hand for this change, and
the ledger's tests had passed on 3.5.16 and 3.5.30 before it.
3.6 stays refused. By its source, it cuts Raft's log in memory to the last 5,000 entries whatever `--snapshot-count`
says, and no test has a member join that late. Adding a line of etcd needs such a test first.

## Going on after a restore of all servers

| Option | Result |
|---|---|
| Start a new job from the backup's snapshot | `submit` needs a final snapshot, which hospitals that have stopped cannot give. It would also count ε again. |
| Have hospitals delete their state and history | It works, but destroys the evidence. A mirror brings the later checkpoint back, and a pruned job cannot be rebuilt from the seed. |
| Let a hospital rewind by itself | A lying server could then make it forget confirmed steps. |
| **`rewind`, by a person at the hospital** | It moves the state, the history and the mirror's checkpoints aside, and keeps the checkpoint of a snapshot. |

Jobs that ran after the backup took three tries. The operator's copy of the queue takes them for ended, so it must be
set aside. The servers lack their code, so each `submit` must be repeated. And to cancel them at once left the next job
`waiting` at every hospital for ever: the hospitals remembered a higher place than the servers gave it. Letting each lost
job begin first restores the count. A place taken from the clock would need no such step, but places are capped at 2³⁰,
and jobs shorter than 100 s would outrun a clock in seconds. If the lost time had retries, the count can still be short,
and the runbook says what to do then. That case has no test.
