# Faulty servers

**The problem.** An independent test of operations made one feature 0.1% too large, in one pass. The step was saved, and no check at the servers noticed.
Its hospital later lost its state disk, had no mirror, and could never rebuild. Large fleets find about one faulty device in 1,000. [Rounds](fast-rounds.md)
were checked already, but a server that kept differing there was named only in the coordinator's log, and kept its steps.

**The decision.** A *witness* in another zone repeats one pass in 64 before its step is saved, and a third server settles a difference. The log judges the entry
`Differed` by a pure rule (`protocol/verdicts.py`). An outvoted server computes nothing more until `reinstate`. A hospital rebuilds past a step that was saved wrongly.

All times are from one virtual core of an AMD EPYC (Zen 5, AVX-512), while the machine's other cores were busy with other work.

## What a check costs

`splitledger run` with the stand-in, three hospitals of 2,560 studies, three servers, `in_flight = 2` and `round_steps = 8`. All nodes shared the one core, so the
time of a step is the processor time of the whole alliance. The two jobs ran in turn, and are timed from 20% to 80% of their steps.

| ms a step | first | second | third |
|---|---|---|---|
| one pass in 64 | 223 | 224 | 192 |
| `check_every_pass` | 281 | 345 | 271 |
| every pass costs more | 26% | 54% | 41% |
| **so the sample costs** | 0.4% | 0.9% | 0.6% |

The last row is the third divided by 63. It is not timed by itself, as it is far less than the runs differ. Where passes are all the work, the sample costs 1.6%.
No step was refused, and the last run with every pass checked replayed identically.

**A direct timing has neither confirmed nor refuted the 2%.** Three copies of the package, with other values of `SAMPLE_STEPS`, ran 280 steps of such a job at the same time.
Each had one core of a fully loaded machine, and the cores were swapped for the second turn. They are timed from 10% to 90% of their steps, and none had a step refused.

| ms a step | first | second |
|---|---|---|
| no sample | 213 | 236 |
| one pass in 64 | 291 | 177 |
| one pass in 4 | 349 | 263 |

One setting differs from itself by up to 64%, which hides any cost of 2%. The last row, divided by 16, would put the sample at 4.0% and 0.7%. That needs a quiet machine.

The sample is a count and no draw. With a chance of 1 in 64, a server that always errs would get past 100 steps one time in five. The bound of 100 holds while a
check takes less time than about 30 of the server's steps, and while witnesses answer. A process that starts in the middle of a job checks its first pass.

## How a third server gets the activations

A pass overwrites its activations with their gradient. None of the three designs that lost was built.

| Design | Why not |
|---|---|
| Ask two witnesses for each sample | It doubles the cost, and always shows the activations to three servers. |
| The witness keeps them, and passes them on | A witness with bad memory would give its mistake to the third, and the two would outvote a sound server. |
| Refuse the step, and watch the next ones | A rare fault would never be named. |
| **The step's server keeps a copy** | Chosen. It costs a second room, only while a check is due. |

A checked step holds its rooms while it waits for another server. With every pass checked, all servers could so wait for each other. The budget therefore grants
a copy only if a repeat still fits, and a repeat goes before any new room. A budget of under one pass and two rooms checks nothing. With `check_every_pass`, such a
server takes no step, and says so.

A witness that lacks the version is sent it, and compares it with the log's digest. To make it again could take 15 rounds. Native numerics need no rule of their
own, as a server with another kind of processor cannot join such a job.

## Sums and rounds

To check a group's sum, its gradients must travel. So only the sum of a group's first two steps is checked, once in 64 steps ([at first that group had only two](slow-disks.md)). That sends 2 gradients more, or about 12% of a
server's bytes with groups of 12. This is counted, and not timed. A job that checks every pass has no groups.

In rounds, one difference still only makes a server begin again from the checkpoint. An applier or an adder that differs even then is outvoted.

## A step that was saved wrongly

The lost gradient cannot be had again: it may not leave the hospital, and the server's answers may reach no disk. A further copy of the weights, beside the secret,
would only be a mirror on the same machine. So the hospital applies the right gradient, once two servers agree on it, and goes on along the trunk's versions as they were.

`python -m benchmarks.wrong_steps --steps 400 800 --seed N` spoils the tenth step of each of two hospitals, and scores 1,024 studies at each.

| Seed | Steps | AUROC, lost | AUROC, rebuilt | Bottoms apart | Heads apart |
|---|---|---|---|---|---|
| 1 | 400 | 0.7920 | 0.7985 | 93% | 2.5% |
| 1 | 800 | 0.8331 | 0.8297 | 106% | 2.6% |
| 2 | 400 | 0.7887 | 0.7911 | 80% | 1.6% |
| 2 | 800 | 0.7708 | 0.7743 | 120% | 2.5% |
| 3 | 400 | 0.7911 | 0.7891 | 98% | 1.9% |
| 3 | 800 | 0.7949 | 0.7944 | 91% | 2.5% |

**We had guessed that the weights would differ only a little.** The bottoms end up as far apart as they are long, presumably because Muon makes a full step of any
small difference. The model is as good all the same, as each later gradient fits the bottom to the same trunk. Longer jobs and real networks have not been measured.

Other studies give other gradients too. A hospital with credentials from before a `drop` would otherwise train on a patient who has opted out. So 4 of the 16 bytes
of a vote's digest now stand for what the step has read, and a rebuild goes past only a step whose inputs are the same. Steps that an earlier release saved from a
hospital's own scans lack that, and still stop a rebuild. So do those of `data.npz`.

A part of a snapshot that was filed after the wrong step cannot be made again either. The hospital's checkpoint vouches for the rebuilt part. `evaluate`, `predict` and
`export` use it with a warning, `verify` exits 3, and `replay` names the step.

## What we got wrong

- **A server that gives NaN was never sampled,** as its steps never finished, and its hospital would have given up a sound batch after three tries. A result that is not
  finite is now a result like any other, and the hospital's next four passes are checked.
- **A rebuild gave up after eight tries at one server,** while a closed job's other servers were starting. It had also stopped trying those, as it takes in no news
  meanwhile. The test on real processes showed that. It now waits for a second server, and says so.
- **The simulator's overflows happened only once,** so a witness found a pass finite, and sound servers differed. They now come again at a witness. A user's trunk that is not
  reproducible is treated as a faulty server too.
- The first test on real processes made the wrong server faulty. It saved no step, and was outvoted as a witness. The second could still have begun to err in a sampled
  pass. Its fault now begins at a server's 16th pass, before any sample.
- **A simulated witness then repeated the overflow of an earlier try,** if it went backward before the step's server did. One of 1,060 seeds with groups so had sound servers differ.
  The fault was the model's, and a witness now fares as the pass that it repeats.

## The independent test, again

That test spoils one pass, or one round at the coordinator, and later wipes a hospital without a mirror. On four otherwise idle cores, both cases now pass: the hospital rebuilds,
and saves about 100 steps in the last 20 s, as the other does. After the wrong pass it names that step.

Three earlier runs, on cores that other work filled, failed the test's limit of 100 s for the rebuild. We kept the logs of two. Both rebuilds were advancing at about 4 steps a second,
and were 60% done. The one with the wrong pass was past that step.

## What is left

- A verdict holds for one job. The next job gives that server up to 64 steps before it is caught again, unless the operator has removed it.
- A part that has rotted cannot be made again past a wrong step. It counts as lost, and the hospital trains on.
- Scoring, settling and running statistics were not checked at first. They now get [a second opinion](second-opinions.md).
- A job's terms, the trunk's part of a snapshot and a pass's payloads [have since got checks of their own](one-wrong-server.md).
- `spec/` has no model of the rule. `tests/independent/reading.py` knows `Differed` and `Reinstate`, but has not yet read a log that has either.
- **Not run:** the mutants. The sample has not been timed on 32 cores, and no faulty server has met native numerics or a large trunk.
  [The drill of a long job](promises.md#the-drill-of-a-long-job) has since held real nodes to these promises, and found that a check's buffers outlived it.
