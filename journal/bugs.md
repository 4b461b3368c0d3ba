# Bugs

The bugs that were found in the running system, oldest first: how each showed, its cause, and the commit
that mended it. Those found by [fuzzing](hostile-peers.md#fuzzing),
[in the console](console.md#what-looking-at-it-found), [by a newcomer](first-use.md) and
[in changing a live run](membership.md) are told there. A simulation's seed reproduces a failure only on
the code of its day, since any change to the nodes moves every later random draw.
[The glossary](../docs/reference/glossary.md) has the words.

## A retired server died of a `ValueError`

- **Symptom.** Simulation, seeds 304, 336, 362 and 6 more of the first 1,200: a running server that
  the operator retires stops with `'trunk-0' is not in list`, and not with its message.
- **Cause.** Reading the entry woke other tasks before the follower's `FatalError` had stopped them,
  and they looked for their own name in a ring that no longer had it.
- **Fix** (1707141). `Peers.ring` always has the server's own name.

## A one-way cut held a hospital for a whole lease

- **Symptom.** Simulation, seeds 208, 958, 1118, 1548, 1718, 1938: a server can send but not receive,
  and a healthy hospital saves nothing for up to 8.2 s, as long as the cut lasts. Seed 939 is the
  mirror image: a hospital that cannot hear keeps its room, and another waits 2.15 s.
- **Cause.** A tick said only "I am alive". The deaf server ticked on while it waited for a vote that
  would never arrive, and the hospital took that for a step in good hands.
- **Fix** (1707141). A tick now says "I am alive and I hear you": an end that has heard nothing for
  `DEAF_S` stops ticking. Declining steps when the server is out of touch with the ledger would have
  mended only the first case. `test_a_peer_that_cannot_hear_is_given_up` shows it on real sockets.

## A server that was cut off retired hospitals that were training

- **Symptom.** Simulation, seeds 285 and 1304: a server that reaches only the ledger proposes to
  retire a hospital whose saved steps it has just read. Retiring cannot be undone.
- **Cause.** With no peer in sight it was first in line, and it saw hospitals only through its own
  connections and its peers' heartbeats.
- **Fix** (1707141). A saved step counts as a sighting, and time does not count while no peer answers. Two
  servers that are cut off together for all of `retire_after_s` can still retire a hospital that has
  finished its steps and is only waiting.

## Asking how long a peer had been silent could leave its frame unread

- **Symptom.** None seen: found by reading, while mending the one-way cut.
- **Cause.** `silent_s` reads up to the next frame. TLS then holds that whole record, so the task
  that waits for the socket to be readable sleeps on until the next tick.
- **Fix** (1707141). `silent_s` wakes that task when it finds a frame.

## Steps waited a whole lease for room on a server that could not grant any

- **Symptom.** Simulation, seed 108: one of three servers has a full disk, and a healthy hospital
  saves nothing for 7.98 s. With one server cut off from the ledger alone, or from its peers alone,
  1 and 3 of 50 seeds showed gaps of over 8 s.
- **Cause.** Readiness was checked once, at `Ask`. A server that then lost the log, or the newest
  version, found the trunk too stale to grant anything, and ticked on while the step waited.
- **Fix** (89e5a6f). A server that is stuck turns away those who wait, as `not-ready`. The worst of the
  same 50 seeds became 4.13 s and 4.68 s.

## A server with a hung disk slowed every step and round of the others

- **Symptom.** Simulation, one server's disk 3,000 times slower: with three servers the whole trunk
  closed one round a second for as long as that lasted; with four, a gap of 10.07 s. After the first
  fix, seed 1788 still had 5.76 s.
- **Cause.** Three. `Copies.keep` waited a full second for the third copy each time, though it knew
  that server to be slow. It chose its candidates once, so it went on waiting for a hung one after a
  sound one had come up. And a server never counted its own disk as slow, so a closer
  limped on, writing to it and reading from it, just fast enough not to be replaced (seed 1788).
- **Fix** (89e5a6f, 97ad289). A shunned server is waited for a tenth as long once there are two copies,
  candidates are chosen afresh, and a server that has shunned itself writes to and reads from its peers
  first. Shunning itself for writes alone made seed 1788 worse, 6.78 s; with reads it is 3.48 s.

## Hospitals went back to a server whose processors had hung

- **Symptom.** Simulation, one server computing 4,000 times slower for a minute: ten jobs took 66.5 s
  on average.
- **Cause.** A server's pace was measured only on steps that succeeded, so one that let every lease
  run out kept its good record.
- **Fix** (89e5a6f). A step that runs out of time counts towards the pace. The same ten jobs took 30.9 s.
  The first step on such a server still costs its hospital a whole lease.

## A server went on sending `Save` after the lease had ended

- **Symptom.** The independent audit, with a 2 s lease and the ledger away for 3 s: 54 requests were
  first sent after their lease's end, and such steps were saved.
- **Cause.** The lease was checked once for each proposal, but etcd's client tries one member after
  another for up to 5 s. The simulator's ledger does not, so no seed could show it.
- **Fix** (61d4055). An attempt to propose `Save` is cancelled when the lease ends, and `Refuse` follows.

## A hospital on a 30 Mbit/s link saved almost nothing

- **Symptom.** The independent audit: 24 steps refused and 1 saved, though one step alone needs 9.0 s
  of the 10 s lease.
- **Cause.** The next upload began when the kernel had *accepted* the last byte. The 4 MB still in its
  buffer then shared the link, and arrived 2.2 s late.
- **Fix** (61d4055). After a slow upload, the next waits for the features. A lease that the link cannot
  meet at all is now bad input.

## Losing every disk at once ended in success

- **Symptom.** The independent audit: after `wipe` or `rollback` of `*`, the run began again under the
  same ID and finished, with some 42 steps that had been reported saved gone.
- **Cause.** That is beyond the fault model, and no node has anything left to notice it by. But the
  launcher had seen the old log.
- **Fix** (61d4055, 4b7fb44, 84e624b). It remembers the last witnessed link, shows it to each server, and
  stops if one has another. The first fix waited for the new log to grow as long as the old, and the audit
  showed a run that finished before that. A server now writes to learn where the log ends. A third play
  showed rolled-back hospitals getting in before the launcher, which now holds them until it has looked.

## A hospital that lost its disk left steps without an outcome

- **Symptom.** The independent audit: after a wipe, up to four steps stayed "submitted" for ever, and
  one to five outcomes were reported twice. No weight was wrong.
- **Cause.** The memo of what was open and what had been reported was lost with the disk.
- **Fix** (61d4055). The hospital sends its memo whenever it asks for news, and the servers pass it round.

## The launcher went blind when every server was paused

- **Symptom.** The independent audit: after `pause trunk-*`, later events fired only at the end of the
  job, so the drill tested less than it said.
- **Fix** (61d4055). Ending a pause wakes whoever waits for it.

## A member and a server that both vanished in a blackout stopped the run for ever

- **Symptom.** The independent audit: `vanish trunk-0`, `vanish ledger-0` and `kill *` together. The two
  members waited for trunk-0's testimony, and trunk-0 could not be retired without the ledger.
- **Cause.** While the server may only be late, waiting is right: it could be the last witness.
- **Fix** (e47da1e). An operator's request to retire a server is passed on in the others' testimony at
  once. It then counts as the one trunk disk that may be lost.

## Hospitals that vanished together were retired one `retire_after_s` apart

- **Symptom.** Simulation, seed 2193: three hospitals vanish, and the job stands still while each
  is retired a whole period after the last. By default that is a day each.
- **Cause.** The watch began afresh after every retirement, and forgot how long it had watched.
- **Fix** (d79d53e). One watch runs for the life of the server.

## The death of the closer made every other server turn steps away

- **Symptom.** Simulation, seed 7248: the closer loses power just after proposing a round, and a
  healthy hospital waits 5.17 s.
- **Cause.** The fix for stuck servers above. All others asked the dead closer for its version and
  waited out its silence, which is just as long as counts for stuck. Hospitals then shunned them all.
- **Fix** (41d242c). Fetching a version ends when heartbeats show the source gone. The seed's gap is
  2.36 s.

## A server with no peer in sight went on granting room

- **Symptom.** Simulation, seed 7678: one of five servers loses its peers but not the ledger, and a
  healthy hospital waits 7.19 s.
- **Cause.** It let in one waiting step after another, each to fail slowly for want of a second copy.
- **Fix** (41d242c). It counts as stuck, and does not keep a hospital waiting for a witness that cannot
  come. The seed's gap is 1.13 s.

## Overload stopped all progress

- **Symptom.** 40 hospitals and 16 servers on 4 contended cores: 2 steps saved and 392 refused, most
  for an expired lease.
- **Cause.** A pass that had run for a second stopped counting against a server's slots, on the theory
  that its link was slow. On a starved machine that let all 160 begin, and none could end in time.
- **Fix** (41d242c). A server times its own computing, and has fewer slots the slower that is. On 4 cores
  the same nodes then saved all 400 steps of a job in 89 s, with 284 refusals.

## One sick ledger member kept two healthy ones apart for ever

- **Symptom.** Random drills 1002 and 1201 on virtual machines hung. One member's etcd could not start.
- **Cause.** That member was back at the gate within half a second, and founded a cluster of two with
  whichever healthy member came next. The healthy two were never free together.
- **Fix** (8f01931). For a while after its etcd has failed, a member takes part only in a founding of
  three.

## The launcher chose ports that the kernel also gave out

- **Symptom.** 4 of some 55 random drills on those machines: a restarted member found its port taken.
- **Cause.** We had assumed that outgoing calls use ports from 32768. There they began at 16384.
- **Fix** (8f01931). The launcher reads the range.

## `verify` faulted a run whose other server had been retired

- **Symptom.** Two servers, one vanishes: "saved with its gradient on too few disks".
- **Fix** (8f01931). It counts the servers that were in the run at that position of the log.

## Two healthy members in different clusters waited for ever

- **Symptom.** Random drill 3200 on virtual machines. Two members founded a cluster while the third was
  paused. It woke with its old etcd, and one of the two vanished before it had noticed.
- **Cause.** A member gave up its etcd only if another was waiting at the gate, or was committing.
- **Fix** (a95aa7c). It also gives up if it cannot commit for a long while although another member's etcd
  answers.

## `run` ignored SIGINT when it had been started in the background

- **Symptom.** The test that interrupts a run hung when the suite was started with `&`.
- **Fix** (1ca2844). `run` handles SIGINT itself, whatever it inherited.

## Adam's square root depended on the processor

- **Symptom.** Replay on an emulated Intel processor refused the run: its fingerprint differed.
- **Cause and fix** (11c2d0a). See [numerics](numerics.md).

## A server that was catching up dropped a new hospital's gradients

- **Symptom.** Simulation seed 124, once the sweep for garbage ran more often: "gradient is dropped while
  the trunk needs it".
- **Cause.** A step counted as over if the log had no account for its hospital. That was right until
  hospitals could be admitted: a server that had lost its log had not read that far yet.
- **Fix** (4c52e1e). Only retirement ends all of a hospital's steps.

## Two runs with different ε gave labels away for certain

- **Symptom.** None. It was found by asking what `[start]` with another `label_epsilon` reveals.
- **Cause and fix** (025b7ba). See [label protection](label-protection.md).

## A scribe that had been paused saved a step after its lease

- **Symptom.** `python -m tests.independent drill DIR sleeping-scribe`: 7 late writes in two runs, one of
  which beat the `Refuse`. No check had seen it, as each compared times within one process.
- **Cause.** A `HandIn` says how much time is left, and the scribe counted from when it read that.
- **Fix** (2beb146). It counts from a time at which it was running, 0.2 to 0.3 s before. Asking the scribe
  for its clock would cover the network too, but costs each step a round trip, and etcd has no such guard
  either.

## A server that had lost its log knew only its node file

- **Symptom.** The drills `stale-files` and `replacing` waited for good: the ledger for two drained
  servers, and a server for a ledger whose members had moved.
- **Cause.** Both addresses are in the log, which that server could get only from the ledger.
- **Fix** (baa910f). Heartbeats tell it of added servers, which it names when it testifies, and of moved
  members.

## A server that was behind deleted a snapshot's trunk

- **Symptom.** Simulation seed 21575, on 4b1bec5: the last server never settled.
- **Cause.** After a blackout its log ended before the snapshot's marker, so it took the state of the
  newest version for garbage. Its part of the snapshot could be made again, but not that blob.
- **Fix** (ca3a423). The newest version's state is never garbage, as an unread marker may name it.

## A hospital that lost power lost the end of its history

- **Symptom.** After the main job with faults on 59 virtual machines (9d939b0), `verify` failed at the three
  hospitals that had lost power: a line began with zero bytes. One had lost 450 s of lines.
- **Cause.** The history was never synced, which we had taken to cost a few lines at most. The servers'
  memo said that those outcomes had been reported, so they were not reported again.
- **Fix** (c92bcd5, 112a018). The history is synced before the memo is sent, and a torn last line is cut
  off at the start.

## A look from the console killed a server just after an admission

- **Symptom.** In [a first use](first-use.md) on ten virtual machines, a trunk server died of a `KeyError`
  a second after `admit`.
- **Cause.** The log counts as a witness that a hospital is there. So a new one was among those lately
  seen before any memo of it had come, and the answer to `LookAround` has a memo for each.
- **Fix** (c0cb37c). That answer leaves out a hospital without a memo.

## A starved scribe posted a Save just after its lease

- **Symptom.** The independent audit's `random-10002`, at a load of 110 on 32 cores: a Save was posted again
  0.17 s after its lease had ended. The step was refused.
- **Cause.** Only cancellation stopped the ledger client's retries, and one began before that reached it.
- **Fix** (822c9f4). Each attempt reads the clock before it posts.

## The launcher took a dying server's word

- **Symptom.** The audit's `old-disks`, which is beyond the fault model, on an overloaded machine: a hospital
  repeated two outcomes before the run stopped with the right error.
- **Cause.** The launcher holds such a hospital back until it has checked a running server's log. Servers
  that it had just killed took a second to die, and their last answers still counted.
- **Fix** (45504ee). They no longer do.

## A hospital's own checks passed damage that a folder's would not

- **Symptom.** Found by reading, and shown by `tests/audit/test_kits.py`: `verify KIT` passed a part of a
  snapshot that had been cut to no bytes, and `replay KIT` said "identical" of a checkpoint that could not be read.
- **Cause.** The kit's checks were written apart from the folder's. One took an empty file for no file, and
  the other reported the damage as a note.
- **Fix** (b1e083d). Kit and folder check parts and checkpoints with the same functions, and the damage
  fails the replay.

## A full disk cost a hospital lines of its history for good

- **Symptom.** Found by reading. With the history's disk full for a moment, the run ended well, but `verify`
  failed: outcomes had never been told (`test_a_full_disk_costs_no_line_of_a_history`).
- **Cause.** A line that the disk refused was dropped, and the memo still said that it had been written. The
  test of full disks filled only the state folder, and the history lies beside it.
- **Fix** (cc1ce13). Such lines are held, the memo follows them, and the hospital asks for no news until
  they are written.

## The oldest pyOpenSSL that we allowed could not start a node

- **Symptom.** With each dependency at the lowest version that `pyproject.toml` allowed, the demo stopped:
  `'Context' object has no attribute 'set_tls13_ciphersuites'`.
- **Cause.** The bounds had never been tried. A fresh installation takes the newest of everything.
- **Fix** (667b29d). pyOpenSSL 25.2 and cryptography 45.0.7 are the least. With those, and all others at
  their lowest, the demo passes.

## A hospital without a score spoilt the report

- **Symptom.** Found by reading, and shown by `tests/console/test_report.py`. In a job of several epochs, if one
  hospital had no score (a held-out study that is not finite is enough), the AUROC's axis in `curves.png` lost its
  numbers. If another's AUROC was undefined too, drawing raised an error before `report.json` was written.
- **Cause.** With no points to draw, Matplotlib took the line's style, `".-"`, for the data.
- **Fix** (35333cc). Such a hospital gets no curve.

## A hospital took another's state folder for its own

- **Symptom.** Found by an independent audit (`python -m tests.independent drill DIR wrong-disks`). On a copy of
  another hospital's folder it hung, distrusting every server, or stopped and blamed its own code.
- **Cause.** Nothing tied a checkpoint or a memo to a hospital or a run.
- **Fix** (6b5acc2). The file `owner` does. What others left is moved aside, not deleted, since a part of
  another run's snapshot may be its only copy (`test_a_hospital_comes_back_with_the_disk_of_another`).

## A rebuild said nothing, however long it took

- **Symptom.** Found by the same audit: 20 s of rebuilding, and no word in the log or in `waiting`.
- **Cause.** Each step was a wait of its own, and a wait is reported only after 3 s.
- **Fix** (6b5acc2). One wait lasts until the hospital has caught up
  (`test_a_rebuild_of_many_short_steps_is_reported_as_one_wait`).

## A cache that could not be written stopped a hospital

- **Symptom.** Found by reading. If a scan was lost from the cache during training and could not be put back,
  the hospital stopped (`test_a_cache_that_can_no_longer_be_written_changes_no_bit`).
- **Cause.** The error that helps at the start was raised then too, although the scan was at hand.
- **Fix** (6b5acc2). During training it uses the scan and goes on. A write that fails also leaves no draft
  behind.

## A server's memory was checked against the first hospitals alone

- **Symptom.** Found by reading. If every first site had under 32 studies, a `trunk_memory_mib` was accepted that
  a later hospital's batch could never fit (`test_a_job_of_small_sites_needs_room_for_a_later_site_s_full_batch`).
- **Cause.** The largest batch was taken from `studies`, and a server's job does not know who will be admitted.
- **Fix** (6b5acc2). It is always a full batch.

## A server said that it waited for one that had been drained

- **Symptom.** Its `waiting` file named a connection to a server that had left the run.
- **Cause.** Any failed call counted as an obstacle until the next answer from anybody, and servers call one
  that is gone twice a second. Looked at twice a second too, that could seem unbroken. For the last server of a
  run it was unbroken.
- **Fix** (45ba526). A failed call counts only if no server has answered for 2 s, and never for a server
  that the log has retired.

## A hospital was retired for absence while it rebuilt its weights

- **Symptom.** The audit's `slow-rebuild`, with `retire_after_s = 20` on a 200 Mbit/s link: retired for good
  while servers were running its passes.
- **Cause.** Only a request for news counted as being there, and a hospital makes none until it has computed
  a whole page of steps again.
- **Fix** (45ba526). It is also there for as long as it borrows the trunk.

## Asking for a negative position made a server discard its log

- **Symptom.** Found by reading, and shown by `tests/simulation/test_callers.py`. No command sends this.
- **Cause.** `FetchLog.after` was any integer. The server looked for entry -1, took its absence for damage
  and set its records aside, so an operator's certificate was enough to do that to every server.
- **Fix** (45ba526). Such a message is no longer decoded.

## `snapshot` could say "complete" on the word of one disk

- **Symptom.** Found by reading, and shown with made-up answers in `tests/cluster/test_interruptions.py`: the
  command reported a snapshot as complete though the entry that completed it could still be lost.
- **Cause.** It waited for the marker to be witnessed, but took the last part's entry from any server.
- **Fix** (acf9407). It waits until that entry is witnessed too, and reports what the log says then.

## Provisioning again moved a node's `state` back

- **Symptom.** `preflight` says "Set `state` to a folder on a local disk". Done in a file under `kits/`, the
  next `provision` undid it, and the node would have started with an empty folder
  (`test_provisioning_again_leaves_a_node_its_places`).
- **Cause.** Only `proxy`, `[scans]` and `[policy]` were kept.
- **Fix** (acf9407). `credentials`, `state`, `history` and `egress` are kept too. The runbook says to
  carry over what was changed on the node's own machine.

## Commands that came too late, or were cut short

- **Symptom.** `pause` on a finished run said "Paused". `retire` and `snapshot` could wait for ever for a
  ledger that was down. Ctrl-C did not stop a `run` that was still checking its job. Output to a closed pipe
  or a full disk ended in a traceback. Each has a test in `tests/cluster/test_interruptions.py`.
- **Cause.** Each command set its own time limit and caught its own errors, or did not.
- **Fix** (ac103ad). `pause` refuses a finished run. Every order goes through `orders.give`, which has the
  one time limit, and every failure through `cli.main`.

## Mistakes in a node's own files were taken at their word

- **Symptom.** Found by reading, and shown by `tests/alliance/test_own_files.py`. A fourth ledger member was
  accepted, although any two may found a ledger, so four could make two. So was a hospital's secret that
  was empty or cut short, from which anyone could work out its bottom and its label noise. A count of
  twenty digits or a port of 99999 gave a traceback.
- **Cause.** Each value was checked for its form alone.
- **Fix** (7461e67). Each is refused, with its mend.

## Servers asked each other for ever for a snapshot's trunk that both had

- **Symptom.** Seeds 50872 and 58181, in the audit of c08691b: the job was trained, but the last servers never
  settled, and did not say why.
- **Cause.** All three holders of the blob had gone for good, one after another. Each survivor had the same bytes
  as its part of the snapshot, but repair only fetched. Each try was a wait of its own, too short to be reported.
- **Fix** (81a650e). Repair falls back on the server's own part, and its wait lasts until nothing is
  lacking.

## A deaf hospital cost the others 2.005 s

- **Symptom.** Seed 41869, in the same audit, against a bound of 2 s.
- **Cause.** It held the only room on both servers. It stopped ticking after 0.75 s and lost its room after 1 s
  more. With a poll and a step, that left no margin.
- **Fix** (81a650e). Room that others wait for is reclaimed after 0.8 s, or three missed ticks. The seed's
  gap is 1.8 s.

## A hung hospital took the only slot twice running

- **Symptom.** Seed 68719, in the same audit: a healthy hospital waited 2.02 s, against a bound of 2 s.
- **Cause.** A pass gives up its slot after a second. The hung site had more work left, so its next step won it.
- **Fix** (6454b8b). A site with an overdue pass goes last. Shortening the second would have passed this
  seed, but a site with four steps in flight could still have won four times.

## A server that had lost the ledger held a hospital for 5 s

- **Symptom.** Seed 93918, in the same audit: a healthy hospital waited 6.71 s, against a bound of 5 s.
- **Cause.** It asked for news at a server that was behind, just before that noticed its loss. The server wrote to
  the ledger to see where the log ends, and waited for that write long after it knew that it was not ready.
- **Fix** (6454b8b). That wait ends when the server stops being ready.

## The console's test waited for a refusal that need not come

- **Symptom.** On two cores, `test_an_operator_watches_nodes_fail` once waited five minutes and failed.
- **Cause.** The test was wrong. It stopped a hospital at any moment, and expected a refused step. Three of the open
  steps had been voted for and the fourth had no lease yet, so all four were rightly saved.
- **Fix** (b41eb86). The hospital stops itself just after an upload. The test's assertions are the same.

## A test drained a server before the others had started

- **Symptom.** On 2 cores, `test_hospitals_and_servers_come_and_go_across_faults_and_a_restart` failed once.
- **Cause.** The test's. Two of four servers were up, and `drain` rightly refuses while too few answer.
- **Fix** (cada840). It waits until all answer. Its assertions are unchanged, and someone else checked that.

## One request stopped every trunk server

- **Symptom.** A `Borrow` of one study ended each server whose trunk has a BatchNorm, even from a retired hospital.
- **Cause.** Only a non-finite number was expected of the user's code, and any other exception in a conversation
  went up through the listener's task group.
- **Fix.** Whatever the trunk's code raises becomes a `ModelError` on the thread that ran it: a pass is declined, and
  a round is tried again. The listener logs any other exception and ends that connection. The simulator's listener
  does not, and the fuzzer fails on that log line, so both still find such bugs.
- **Siblings,** found by reading: a stored blob whose label is no number or step, a `Save` with an empty shard, and
  a heartbeat with a negative position. Each is now turned away before a background task can trip over it.

## A retired hospital left its last steps unreported

- **Symptom.** In the simulator, a hospital that was retired as it began to score stopped with three steps open.
- **Cause.** A server declined it the trunk as `fenced`, which ended it before its history had been written.
- **Fix.** It then reads its feed on until every open step has its outcome.

## A new server stopped, saying that more disks were lost than the ledger can survive

- **Symptom.** In the simulator, one seed of 7,000, with one ledger disk lost.
- **Cause.** It had read its own `Add` before any other server. So a bootstrap did not ask for its high-water mark,
  and rightly dropped the `Add`, which was not replicated.
- **Fix.** Until the log names it, a server copies only what two others have on disk, or the one that is in reach.

## A hospital waited for ever for a decision that the ledger had dropped

- **Symptom.** A server and a member were lost, and another member's disk. After `retire`, every node said that all
  was well, and no step was saved again. It turned up on real processes, in a trial of something else.
- **Cause.** A server says `Done` on reading a step's decision, before that is replicated. The hospital then only
  listened. The bootstrap rightly dropped the entry, and nobody was left to propose another.
- **Fix.** If the feed has not told the outcome a lease later, the hospital proposes `Refuse`, which does nothing to a
  decided step. Holding `Done` back until replication would also do, but would lengthen every step's conversation.

## A successor with the old member's disk split the ledger

- **Symptom.** Found by reading, and shown on real members: the successor and one other member bootstrapped a cluster
  while the old member and the third still committed in theirs.
- **Cause.** Any copy of the log on the successor's disk was taken to show that the old cluster was over. A state
  folder that is carried to the new machine has one too.
- **Fix.** An etcd's folder is named for the address at which it was made, and only such a copy shows it. Counting
  generations would also cover a move back, but needs a bootstrap after every `Move`, even where none is due.

## One failed `open` locked a hospital out of its own history

- **Symptom.** Found by reading. With no descriptor for the history or the metrics, the start failed, as it should. Every
  later one in that process found the history "being written by another process", and waited.
- **Cause.** The progress record was locked first, and left open.
- **Fix.** Whatever has been opened is closed again if the rest fails.

## Two small files beside the credentials

Both were found by reading.

- A hospital's fingerprint and its note of saved batches were written through the same draft, from two threads. If
  they met, the note ended up in the fingerprint, and the hospital would not start. The note has another name.
- A member's `reached-RUN` had no checksum. A flipped bit kept the member from starting, or raised the position, so
  that it would stop saying that saved steps were lost. A damaged one now counts as missing.

## A retired server came back, and stopped a healthy one

- **Symptom.** Found by reading, and shown in the simulator. A bootstrap puts `Retire` where the server that it
  gave up may have read another entry. That server then ran on with a log of its own, and whoever compared hashes
  with it stopped, saying that too many disks were lost. A `Round` of steps that only it had read would have counted.
- **Cause.** Nothing but reading its own `Retire` kept a server out.
- **Fix.** Links to a retired server end, and once the `Retire` is replicated it is told to stop. Its `Round` counts
  for nothing. The trunk's `Part` names no server, so it is proposed only once its round is replicated.

## Two members were replaced in quick succession

- **Symptom.** Found by reading. Both successors and the third member could bootstrap while the two old members
  still committed. So could a member that had moved back onto its old disk, and one other.
- **Fix.** `replace` waits for the last successor's vote, and moves share one numbering, so that the check cannot
  be overtaken. A successor's copy must have its own `Move`. A rule in the bootstrap alone would not do: it cannot
  tell two new successors from two old ones that have lost their disks.

## Three things were done on an entry that could still be dropped

All were found by reading.

- Members believed a `Move` for good, and the old member stopped. Now servers locate members only by replicated
  moves, and what a high-water mark tells stands only until the next. The test of that showed that an invited member
  may look for its host at another address than the host has, so an invitation carries the moves.
- A hospital was told `fenced` or `pruned`, at which it stops. Those answers now wait for replication.
- A hospital filed its `Part` before its marker's checkpoint was durable, which let `prune` take what it might
  need after a power cut. It now waits for the checkpoint.

## A flipped bit made a member's copy of the log skip or repeat entries

- **Symptom.** Found by reading, and shown on a real etcd's files.
- **Cause.** `consistent_index` says where the write-ahead log takes over from the database, and has no checksum.
- **Fix.** The database must end with the entries that the write-ahead log has up to there, or it counts as damaged.
  A flip within a long run of like entries, or to beyond a snapshot, still passes.

## A lease stood still while its machine was suspended

Found by reading: asyncio's clock is `CLOCK_MONOTONIC`. A trunk server now runs on `CLOCK_BOOTTIME`. A hypervisor
that hides a pause from its guest's clocks hides it from this one too.

## Every lease expired in the queue for a group commit

- **Symptom.** Seed 375, with 40 hospitals, two entries to a group commit and a lease of 0.7 s, never finished.
- **Cause.** A credit comes back at the vote, so nothing slowed new steps when the ledger was what limited the rate.
  Each `Save` waited out its lease behind others that had done the same.
- **Fix.** The coordinator gives no credit while it has more entries than one group commit takes.

## A server that had been given up reported a dropped step as saved

- **Symptom.** Found by reading, and shown in the simulator with the dropped `Seal` put in by hand: a hospital
  was told that a step was saved, which the log had not saved.
- **Cause.** A server cannot check a heartbeat's hash for a position that it has not reached, and takes all that it
  has read for replicated. The coordinator went on sending heartbeats to a retired server until its next report, or
  for `failover_s` if none got through.
- **Fix.** The coordinator sends nothing to a retired server. It has read the `Retire` before it can call anything
  beyond that replicated.

## A server copied dropped entries from one that had been given up

- **Symptom.** On real processes, a server with an empty disk took the log of one that a bootstrap had gone without.
  The only sound server then stopped with `different logs`, as if the run were lost.
- **Cause.** It had yet to read the `Retire`, and a page of the log only has to follow on from its own. The cluster
  that writes the `Retire` also carries it, which hides this. It takes a trim and then a second bootstrap.
- **Fix.** Every cluster names the retired servers in its first write. A server copies from none of those, and from
  nobody until the ledger has answered it.

## One bad sector kept a server from starting

- **Cause.** Every slot's header is read at the start, and an error there started the node again.
- **Fix.** Such a slot counts as no replica, and is tried again whenever a gradient is sought in vain. To give it up
  would let one passing error at every server, after a blackout, hide all replicas of a saved step.

## The console said that a new coordinator "was drained"

Found by reading. It worded every change among the servers by a table with a default, which `Elect` fell through to.

## A disk that came back made a hospital hear of 12 steps that were never saved

- **Symptom.** Found by reading, and shown on real processes. One server alone read a `Seal`, and then started without
  its disk. A bootstrap rightly dropped the entry. After the repair the server came back with that disk, a slow first
  sync and a ledger that lagged by 0.3 s. A hospital that reached no other had 15 steps in its history, and the log 3.
- **Cause.** The same as for [a server that was given up](#a-server-that-had-been-given-up-reported-a-dropped-step-as-saved),
  whose fix held only for the retired. A heartbeat for a position not yet reached made all that had been read
  replicated, unchecked. The coordinator likewise counted reports from beyond its own log.
- **Fix.** Both wait in an `Agreement` until the log has reached them, and count only if the chain hash is the same. It
  keeps the oldest too, or a server that is always a little behind would never reach one. In the same trial the
  server now stops, and the hospital stays at 3.

## A drain left a gradient on one disk

- **Symptom.** Found by reading, and shown with one server on fakes. A draining server did not hand over a slot that it
  had been unable to read since its start. If the only other replica was away, one lost disk then lost a saved step.
- **Fix.** With such a slot it waits out a lease, and hands over every gradient that the log needs, fetched from
  wherever it is. To wait until the slot reads would never drain a server with a bad sector.

## Three waits without end, all with added servers

- **Two newcomers waited for each other.** About 40 of simulation seeds 200,000 to 299,999. A server that the log has
  yet to name copies as far as two others have it, and took the other newcomer for one of those. It now counts only
  servers that are ready.
- **The ledger could not find an added server.** The audit's `stale-files`. Of the servers in the members' files one
  was left, and it lost its disk in a blackout. In 0.1 every server sent it heartbeats, but now only a coordinator does,
  and there is none without a ledger. An added server that has lost the ledger now sends `Introduce` to the others.
- **Nobody was elected.** Seeds 268605 and 317503. A restarted server learnt the added servers' addresses only
  from a heartbeat, so it could ask none for its pre-vote. It now takes them from its log.

## A hospital never filed its parts

Seeds 359684 and 444193. One that was making a damaged part again read on into the next marker, and was stopped there
before it had noted that marker as durable. It then waited for that for good. It now forgets such marks afterwards.

## Two servers called themselves settled too soon

- **A checkpoint stayed on two disks.** Seed 244745. An `Add` moves some replicas in the ring even if that server never
  serves, but duties were shared out anew only when the serving ones changed. Two servers each left it to the other.
- **The end of the log was not on a disk.** The audit's `random-22016`. A server that had just caught up was stopped
  within the half second for which it may leave entries unwritten. Three others had them.

## Two delays and a traceback

- **Members ran to no effect for 16 s.** Seeds 207, 262136 and 263817. One was a learner, or they were in different
  clusters, and the third was gone. They waited four turns as for an election, which they could not hold. Now they wait one.
- **A hospital that vanished in a recomputed pass was present for a lease.** Seed 215682. Now only while it is heard.
- **A server that was stopped as a caller came printed a traceback,** from asyncio's `sock_accept`. The audit's
  `random-21001`. `routes.accept` takes its place.

## A disk that came back put a step that was never saved into the trunk

- **Symptom.** Found by reading, and shown on real processes, with rounds of one step and no elections. The coordinator
  alone read a `Seal`, and lost its disk. A bootstrap rightly dropped the entry, and another hospital's step was saved
  in its place. The server then came back with that disk, and its links to the others took 6 s to come up. It closed
  round 7 from the dropped step, and the log took that as the round of the saved one, whose gradient is in no sum.
- **Cause.** A `Round` only counts its steps, so it passes in any log that has as many. The guard against that held
  only for a retired server.
- **Fix.** A coordinator closes no round until all that it found on its disk at the start is replicated. In the same
  trial the trunk stays at version 6, and the server stops.

## A disk that came back could serve a dropped version

- **Symptom.** Found by reading, and not shown on real processes. Just after a blackout a heartbeat may vouch for
  nothing yet. A server with a dropped `Round` could then run a step on its weights, under a number that the log has
  given to other weights, so that replay would fail.
- **Fix.** It offers no credits until all that it found on its disk is replicated.

## A bootstrap could join the end of a dropped log to the true one

- **Symptom.** Found by reading, and shown on the rules alone. A disk came back with a longer log than the others had,
  and they stood exactly where the copy that was fetched from it began. Their chain hashes were not compared, so its
  last entries were carried over. A `Round` among them would count without the `Seal` that it was made from.
- **Fix.** They are compared, and the members stop, as for any two logs that differ. The mutant that is this very fix
  had been excused.

## A disk that came back stopped the coordinator

- **Symptom.** A coordinator that was the first to see another log in a report stopped, and so might its successors.
- **Fix.** It takes that server for failed, and that server stops at a heartbeat. The coordinator stops only if every
  other server has differed and none has vouched for its own disk. Of two servers, either may so be the one that stops.

## The compiled TLS ignored the host's ciphers, and no connection changed its keys

- **Symptom.** On a host that allows only AES-256, `session.c` agreed on AES-128. A connection in constant use kept one
  key for ever, although RFC 8446 allows an AES-GCM key about 360 GiB: 23,000 steps.
- **Fix.** `session.c` names no cipher. OpenSSL's own first choice is AES-256, which `openssl speed -evp aes-256-gcm` put
  3% behind AES-128 (one run, on a busy machine). A connection is not reused after 32 GiB, and is ended at 64 GiB.
  A KeyUpdate would have needed more C, and Python's `ssl` cannot send one.

## Replayed ClientHellos locked hospitals out

- **Symptom.** The server signed for each hello, and could do so 570 times a second. At that rate from one address, an
  honest caller made 3 connections in 5 s in place of 83, and 2 more timed out.
- **Fix.** An address is charged the processor time of its failed handshakes, and is turned away unread beyond a fifth
  of a core. Beside 6,400 hellos a second, the honest caller made 61 connections and none failed. A limit on all
  handshakes would have hindered hospitals that share a proxy.

## One machine could hold all three replicas

- **Symptom.** With three of six servers on one host, wiping that host lost a round's sum, and a hospital could never rebuild.
- **Fix.** Replicas and copies of the log are [counted by machine](machines.md).

## A stalled hospital cost the others more than 2 s

- **Symptom.** Seeds 209829, 249299, 257769, 277069 and 368979 of 7d80738, and 615399 of 0090297. At a lone server with
  memory for one pass, a healthy hospital waited 2.01 to 3.48 s for a saved step.
- **Cause.** There were two. A site that had lost its memory won it again before every other site had had a turn,
  because a site that waits for a credit is not yet in the queue for memory. And a site that kept losing its memory was
  given twice as long each time, so that any hospital could earn the right to hold the others up for a whole lease.
- **Fix.** The doubling is deleted. A site that has kept another waiting is turned away for `reclaim_s`. The six seeds
  now have gaps of 1.04 to 1.34 s. A hospital that is always so slow says which settings to raise.

## A hospital waited for its old self's lease

- **Symptom.** Seeds 466871 and 514970 of 7d80738: saving did not resume within 15 s.
- **Cause.** A hospital lost power in a pass, so nothing hung up. Its old self held the site's whole share of a small
  budget, and memory was reclaimed only for a site that was within its share.
- **Fix.** A silent pass gives way to any pass that waits, also of its own site.

## Hospitals waited without saying why

- **Symptom.** The simulator's new watchdog failed 5 of its first 1,200 seeds.
- **Cause.** A hospital spoke of refusals only after eight in a row, which can take eight leases. It said nothing while
  it waited for the trunk's part of the final snapshot.
  Later seeds chained several waits of just under 3 s, of which none was long enough to be said.
- **Fix.** A hospital that has had no step saved for 6 s says so, and it names the final snapshot after 3 s.

## A hospital that lost power had no credit for a lease

- **Cause.** A site's running steps are capped over all its incarnations, and a pass whose hospital never hung up ran on
  until its lease ended, although the log had fenced its step.
- **Fix.** A pass ends as soon as the log shows that its step is over.

## Copying the log went at 20 entries a second

- **Symptom.** Seed 499125 of 7d80738 and seed 617875 of 0090297 did not end within 90 s. The audit blamed the small
  pages that those seeds draw, which was wrong: a page took 10 ms.
- **Cause.** A server that held as many unwritten entries as it may waited for a write, and the writer waited out its
  half second for more entries. With the real limit of 5,000 entries, the ceiling was 10,000 entries a second.
- **Fix.** The writer begins at once when anybody waits for it.

## Five steps of one hospital put NaN into the trunk

- **Symptom.** A round whose steps had next to no weight divided 0 by 0 for BatchNorm's statistics. Honest hospitals
  stopped and blamed their studies, and `verify` passed.
- **Fix.** [A round whose result is not finite is skipped](finite.md), and `verify` reads every stored state.

## Replay trusted the numbers by which a step is weighed

- **Symptom.** Servers that logged a gradient norm of 10⁹ kept one hospital out of the trunk, and `replay` passed. Going
  through every field of every entry showed one more such number: the count of steps from which staleness follows.
- **Fix.** Both are claims, which replay holds to what it computes. On separate machines the hospital's replay checks the
  norm, which a server now sends with a recomputed pass, and the operator's replay checks the count.

## One hospital starved the others through the scheduler

- **Symptom.** It set the median duration of steps, and then held every credit.
- **Fix.** [One voice and a cap for each site](scheduler.md#a-site-that-hoards-credits).

## A strided 1×1 convolution crashed `run`

- **Symptom.** With fewer than 8 input channels, `run` ended with status 139 and no message.
- **Cause and fix.** A kernel of oneDNN writes past its buffer, and [that pass now avoids it](layouts.md#the-crash).

## A short lack of memory had lasting effects

- **Symptom.** A server failed every new batch size, a hospital hung, and a killed fork stopped its server for good.
- **Cause and fix.** There were [three causes](shortages.md#the-causes). Spoilt threads and lost forks are now replaced.

## A member that stood back left another alone in a cluster

- **Symptom.** Seed 15097, during the change to four members. One member was gone, and another's etcd exited once during a
  bootstrap. Saving had not resumed 15 s later.
- **Cause.** A member whose etcd had failed to start turned down invitations from fewer than all four, for 12 s. The host
  could not know that, and each time another guest had already accepted, and sat alone in its etcd for 4 s or more.
- **Fix.** That rule is deleted. Such a member shows its disk later instead, so it is not invited: 2 s later after one
  failure, and longer after each further one.

## A hospital stopped for a lease that worked

- **Symptom.** Seed 31181, before the change was released. Outages of the ledger made a hospital's first steps overrun, and
  it stopped for good, although its trial passes took 0.4 s of a lease of 0.7 s and other hospitals were saving steps.
- **Fix.** It stops early only if its passes take longer than the whole lease, and after 45 s instead of 20 s.

## A hospital dialled silent servers one by one

- **Symptom.** Seed 34506, during the same work. Five of six servers were on a host that was gone. The sixth was not yet ready
  at its turn, and its next turn came 10 s later.
- **Fix.** A hospital that has had no news for 3 s asks every server at once, and makes the first that answers its home.
  A new server that had to copy the log lost its time in the same way (seed 60086), and now also takes the first that answers.

## The ledger was trimmed to two copies while a third server drained

- **Symptom.** Seed 2004505 of 1f39990. Of three servers, one was draining and lagged, and the ledger gave up entries that only
  the other two had.
- **Cause.** The mend for [a drain beside a server that lags](audits.md) counted only the servers that stay. Where those are
  two, it asked for two copies, although a draining server serves again if one of them is retired.
- **Fix.** The copies must be enough both with the draining servers and without them.

## The console said that all was well, with most steps refused

- **Symptom.** The only hospital at work had 14 of its 17 steps refused, under a green banner.
- **Cause.** A hospital counted as healthy if it had saved any step within a lease, and one of the three was that recent.
- **Fix.** The console keeps each hospital's last 20 outcomes. Five refusals among them turn the banner amber, and a majority turns it red.

## An epoch went without one hospital's score

- **Symptom.** Seed 20000064, before the change was released. One read of a snapshot's file failed for a moment, and the hospital took the part for lost.
- **Fix.** It scores the weights in the marker's record, and reads the file only if that record is damaged.
- **And again.** In seed 20000463 a hospital that was admitted shared a score before its first `Join` had landed, so the log ignored it. That cannot happen now, as an epoch ends only when every hospital has ended its own.

## Members were slow to leave a cluster that could not commit

- **Symptom.** Two members that restarted went unnoticed by the other two for 2.6 s. And on dc61aeb, beside a member whose etcd
  never starts, saving had not resumed after 15 s in three simulated runs of four: the others sat in failed clusters by turns.
- **Cause.** A member asked who was waiting only between probes, which each took 1.3 s to fail. dc61aeb then let it ignore the answer
  until it had voted, because the guests of a new cluster also wait while they receive a large log.
- **Fix.** It asks every half second while a probe is unanswered. It overlooks only a member that still has the nonce which the
  invitation names, since no other can come into that cluster. Beside the broken member, saving resumed after 3 to 8 s in 48 runs.
  Before dc61aeb it took 10 to 12 s.

## A paused fork held its step for good

- **Symptom.** An independent review paused the forks of one server. Hospitals with one step in flight stopped, and nothing said why.
- **Cause.** A call to a fork cannot be cancelled, so the step kept its credit after its lease had run out.
- **Fix.** A server kills a fork that it sees stopped twice, half a second apart. A network that never returns from a pass still holds that pass.

## A server with forks outgrew its budget

- **Symptom.** With a budget of 256 MiB a server grew by 340 MiB, where 320 are allowed.
- **Cause.** The budget counted each pass's fork, but not the fork that computes rounds.
- **Fix.** The rounds' share of the budget includes 48 MiB for that fork.

## A mirror lacked a part whose marker was damaged

- **Symptom.** Seed 20000756 of 54c46b9. A hospital's disk was damaged just after a snapshot, and lost 12 s later. Its mirror was
  sound, but its part of that snapshot was gone.
- **Cause.** The mirror copied a part only within its marker's record. The damage took that record and spared the part's file, so the
  mirror passed over the snapshot, and the hospital still let the servers prune past it.
- **Fix.** If the marker is damaged, the mirror keeps the part's file instead.
- **Left,** and [mended since](bugs/a-damaged-part-was-never-mirrored.md). If both were damaged before they were mirrored, that part was lost.

**A hospital left the wrong server.** One slow path holds up a site's payloads to other servers too. The site left whichever server
first had six slow payloads in a row, which was the one that it used most. In the simulator it left three sound servers and ended on
the slow one, at half its speed. It now leaves the server with the largest share of slow payloads.

## A hospital gave up while it was copying from its mirror

- **Symptom.** Seed 10202340 of a6df6e2. A hospital with a new, slow disk and a sound mirror stopped, saying that the history was pruned.
- **Cause.** One task was still syncing the mirror's checkpoint when another read it, found nothing lacking, and took the mirror for useless.
- **Fix.** The copy is written under the lock that both take.

## A new coordinator waited for a disk that hung

- **Symptom.** Seeds 3047946 and 3048046 of 52ac581. The disks of the coordinator's host hung, and healthy hospitals waited 7.78 s and
  5.39 s, against a limit of 5 s.
- **Cause.** A new coordinator makes the trunk's state from the rounds' sums. It asked one holder at a time for each, and gave up only on
  silence. A server whose disk hangs is not silent, so the wait had no end but the disk's.
- **Fix.** When an answer is 0.25 s late, the next holder is asked too. The wait is longer for a large trunk.

We then aimed 300 seeds at that one fault, and the worst still took 4.40 s. Their traces showed three more causes:

| cause | fix |
|---|---|
| A deposed coordinator dialled again, and its heartbeat was read before its link was refused. The servers then unseated its successor. | A heartbeat counts only if it is of the present term. |
| A server that had lost touch held a hospital's request for news for the rest of a second. | It looks four times a second. |
| Each server waited a second for a replica on a server that every heartbeat called not ready. | Such a server counts as suspected. |

The worst of 600 aimed seeds then took 3.78 s.

## A deaf server kept a hospital waiting

- **Symptom.** With 2,000 seeds aimed at one server that is cut off, one hospital waited 5.42 s, and two more over 4 s.
- **Cause.** The server could send but not hear. It granted a waiting step up to 2 s into the cut, and the hospital's 2 s of patience began
  again. The hospital's later steps lost their memory at the sound servers, which turned it away, so it went back to the deaf one.
- **Fix.** A server grants nothing to a hospital that it does not hear. While news comes, a hospital chooses only among the servers that it names.
- **Also.** A deaf server's reports still reached the coordinator, so it kept its duties, and every other server lost a second on it. It now
  ends that link after 2 s without a heartbeat.

## `drain` ended in a `KeyError`

- **Symptom.** Seed 3000543, when a server was drained just after it had been added.
- **Cause.** The command went by the first ready server to answer, which had not yet read of the new one. Any command could be misled so.
- **Fix.** A command goes by no server that is behind an earlier answer. That replaces a count that only `snapshot` kept.

## A renewal took 7 s while a member was away

- **Symptom.** Seed 10200806 of 52ac581 resumed after 12 s, where 15 s are allowed.
- **Cause.** A member looked at the length of Raft's log only after a commit. Once the first of three had left, the others had none.
- **Fix.** It looks twice a second, whether or not its etcd commits.

## A hospital trained on after its PyTorch was changed

- **Symptom.** A hospital was stopped after 130 steps under PyTorch 2.13.0, and started again under 2.11.0. It saved 270 more steps
  without a word. Stopped after 10 steps, or with an empty disk, it was refused as it should be.
- **Cause.** A hospital compared its terms with the run's when its feed told of the log's first entry. From its first checkpoint on,
  it never hears that entry again. So a changed job or changed code would also have passed. A trunk server compared its terms only
  when the ledger gave it a new entry, and could compute rounds from its own disk before that.
- **Fix.** A hospital's checkpoint holds its terms. Both roles compare the terms on their disk before they do anything else.

## Members sat in a new cluster that could never commit

- **Symptom.** Seed 3001367 did not resume within 15 s. One of the three members of a bootstrap had a slow disk, and the fourth was gone.
- **Cause.** When one of the three gave up, the other two hoped for the fourth, which had not been invited and so could not come. They had
  also become more patient, only because they had given up a sound etcd before. And they went by who was waiting 2 s earlier.
- **Fix.** Until its etcd votes, a member counts one that was not invited as missing. Its patience grows only after an etcd that never
  voted, and it asks in one place who is waiting.

## A hospital caught up in silence

- **Symptom.** The watchdog failed seed 454. A restarted hospital with a slow disk said nothing for 10 s.
- **Cause.** It read its missed refusals in several waits, of which none was long enough to be said.
- **Fix.** Catching up is one wait from its first news on, which it names after 3 s. We first began that wait at the start. It then
  hid the planted bug of a hospital that does not say which server it lacks.

## The seeds that missed their limits at 0090297

All of these seeds pass now. That says little, as each now draws other faults, so each cause has a test of its own in `tests/simulation/`.

| seeds | what failed | what became of it |
|---|---|---|
| 209829, 249299, 257769, 277069, 368979, 615399, 274219 | A stalled hospital cost the others up to 3.48 s. | [Mended](#a-stalled-hospital-cost-the-others-more-than-2-s), and tested in `test_scheduling.py`. |
| 466871, 514970 | A hospital waited for its old self's memory. | [Mended](#a-hospital-waited-for-its-old-selfs-lease), and tested in `test_scheduling.py`. |
| 268332, 499084, 612825, 315380 | A bootstrap waited for a server that was gone. | A bootstrap [asks no server](finality.md) any more. `test_recoveries.py` has a blackout without a member and a server. |
| 499125, 617875 | A server copied the log too slowly. | [Mended](#copying-the-log-went-at-20-entries-a-second), and tested in `test_recoveries.py`. |

## A full disk left a hospital out of the report

- **Symptom.** A run of eight hospitals ended just after its machine's disk had been full. Its mean AUROC was over seven.
- **Cause.** We did not keep that run's logs. But a score that the disk refused was dropped, like a loss, and the final score was no exception.
- **Fix.** A hospital waits until the disk takes a score, and cuts off a line of which the disk took only a part.

## A short pause kept a hospital silent

- **Symptom.** The watchdog failed seed 3076532. A hospital whose steps were being refused said nothing for 10 s.
- **Cause.** A hospital speaks after 6 s without a saved step. A pause of a moment began those 6 s again.
- **Fix.** Only a saved step begins them again.

## A leader that slept wrote its first entry late

- **Symptom.** The oracle failed seed 6052157, as a cluster with epoch 15 seemed to come after one with epoch 16.
- **Cause.** The oracle was wrong. The cluster of epoch 15 had elected its leader first, and that leader then slept. It made its first write, which could
  never commit, after the next cluster had begun. The oracle ordered clusters by that write.
- **Fix.** The oracle orders clusters by their first elections, and requires their epochs to rise in that order.

## The oracle forgot a mirror's checkpoint

- **Symptom.** The oracle failed seed 10602147, as a hospital seemed to waive steps that it had never mirrored.
- **Cause.** The oracle was wrong. The hospital had mirrored them. Two faults in a row then put other hospitals' checkpoints of the same name in
  its mirror, and the simulated disk remembered only the last thing that it had lost under each name.
- **Fix.** It remembers all that it has lost.

## A retired hospital was told to have itself retired

- **Symptom.** In seed 10700372 a hospital stopped in the middle of a rebuild, and said that its history was pruned and that the operator should retire it.
- **Cause.** It had just been retired, which allowed the pruning. A server checked for retirement only as a request began, and then answered "pruned".
- **Fix.** A server that cannot serve a version checks again, and tells such a hospital that it is retired.

## A server outlived its nursery

- **Symptom.** The audit's drill `forks` killed the process from which a server forks its passes, and the server was still running a minute later.
- **Cause.** The server noticed that only when it next needed a fork, and it was given no further step.
- **Fix.** It looks twice a second, and ends itself to be started again.

## A short pause made a hospital fall silent again

- **Symptom.** The watchdog failed seed 8052625, in which a hospital said nothing for 10 s while the ledger was down.
- **Cause.** A pause of 0.2 s ended the hospital's wait for a saved step, and a new wait is told only after 3 s.
- **Fix.** The wait lasts until a step is saved. It is merely not told during a pause.

## A member stood back for the others' failures

- **Symptom.** In seed 8058947 the ledger was not back 15 s after the last fault. Nothing was lost.
- **Cause.** A member whose etcd fails to start stands back for a while. That while was its patience, which had grown to 20 s as bootstraps
  failed for other reasons. Another member was away, so the ledger needed this one.
- **Fix.** The while grows only with the member's own failures to start.

## A hospital went back and forth between two servers that were cut off

This and the next two seeds failed on bd379ef, and none lost a step. We checked each fix on that commit with no other change.

- **Symptom.** In seed 9002046 a healthy hospital waited 5.02 s for a saved step, against a limit of 5 s.
- **Cause.** Its last news came from a server that was cut off, and named only that server and one beside it. Both then declined every request.
  The hospital asks no server that fresh news leaves out, as such a server may be silent. So it asked those two in turn for 3 s, while six others were ready.
- **Fix.** A hospital that comes back to a server which has just failed to give it news asks all servers at once. The seed's run is the same
  until that moment, and its longest gap is now 2.57 s.

## A retired server's silence was waited out twice

- **Symptom.** In seed 9027380 the job had not moved on 15 s after the last fault.
- **Cause.** Nothing was stuck, but four waits added up. The last server took 3.5 s to start again, and the job waits 6 s before it retires an absent
  hospital. The other two waits were needless. `retire` asked the lost server for its status, and the last server asked the lost one for its vote and went on
  waiting after it was retired. Each of those took 2 s.
- **Fix.** `retire` does not ask the server that it retires, and a vote ends when the run's servers change.
- **What we got wrong.** The first of these fixes made the seed pass, but only because it moved the simulator's draws. When we switched it on only after the
  last fault, the election came at the same moment as before. Switched on in that way, the two fixes together make the election 1.9 s earlier, and the job moves on after 14 s.

## Nobody said that a machine was missing

- **Symptom.** In seed 9074866 the only server of one of two machines was lost for good, and no step was saved again. That is right, as every step must be on two
  machines. But the hospitals blamed their leases, and the servers said nothing.
- **Cause.** Each step failed by itself, after a wait for a replica. No part of a server looked at which machines were left.
- **Fix.** A server that has heard of no second machine for 3 s says which one is missing, and which command ends the wait (`trunk/membership/stranding.py`). `status`
  shows those words. The server also sends them to each hospital that asks for news, and the hospital says them in place of its own guesses. A server that misses several machines is probably cut off itself, so it
  advises no `retire`. The simulated operator now gives the command that a server names, if that server is indeed lost. With only that change to the operator, the seed still fails.

## A healthy hospital on a thin link said that its link was slow

- **Symptom.** A hospital whose steps came more than 6 s apart logged before each one that "this machine, its link, a trunk server or the ledger is slow".
- **Fix.** The time for which its last step's payloads were on the link no longer counts as waiting. So on a thin link a real fault is told that much later.
  The message now gives only what the hospital knows, which is that no step has been refused.

## `recover` misjudged a server that went down while the logs were compared

- **Symptom.** Found by [mutation testing](mutation.md), and not in a run: no test noticed when the line that asks the servers again was deleted.
  If the server with the longest log went down at that moment, `recover` said that two servers "have read different logs", and advised `--without`.
  An operator who followed that advice would lose the steps that only this server held. If the server came back at once with an empty disk,
  `recover` began the new ledger at position 0, before the ends of the other servers' logs.
- **Cause.** One `except` caught both "the logs differ" and "did not answer". Asking again also replaced the lengths that the servers had reported.
- **Fix.** The two errors are kept apart, and the new ledger begins at the length that was reported when every server had stopped reading.
  `tests/ledger/test_recovery_rules.py` has both cases.

## Four seeds that fail on fdac1dd

A sweep of 100,160 new seeds failed four. Run one with `python -m tests.simulation --seeds N --trace`.

| seeds | symptom | what we know |
|---|---|---|
| 11073350, 11073761, 21088424 | A hospital finishes without the file of its part of a snapshot. | In each, the hospital's disk was wiped or damaged, in a job that prunes its history. A hospital checks those files only when it starts. These three are [mended now](bugs/a-damaged-part-was-never-mirrored.md). |
| 21087375 | A job of 40 hospitals has not finished 90 s after the last fault. | Its group commits filled with steps that were over. It is [mended now](bugs/group-commits-fill-with-dead-steps.md). |
