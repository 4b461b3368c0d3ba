# Second opinions

**The problem.** [Steps and rounds are checked](faulty-servers.md), but all else that a hospital got from the trunk rested on one server's word. An independent test
made one server err once, and so [lost a final model](bugs/one-nan-lost-a-final-model.md), [stopped every rebuild](bugs/a-wrong-settlement-stopped-every-rebuild.md),
[spoilt the statistics](bugs/one-wrong-number-spoilt-the-statistics.md) and [got wrong predictions](bugs/predict-gave-a-faulty-servers-numbers.md). The hospital had
two rules of its own for asking again, one for wrong steps and one for versions that cannot be made. Both counted the servers that were ready.

**The decision.** One loop, in `hospital/opinions.py`, replaces both rules and serves every pass that is no step. A result counts once the log has it, or two
servers have given it, or the job's only server has computed it twice. "Not finite" is a result too.

## The options

None of those that lost was built.

| Option | Why not |
|---|---|
| Check a sample, as for steps | One wrong pass spoils a whole settlement, or a patient's prediction. |
| The first server passes the activations to a witness | That spares the hospital's link, but the witness inherits whatever the first server has spoilt, and the verdict comes back through the suspect. |
| Compare whole settlements | The bottom would run twice, and a difference would cost 32 further passes. |
| Leave the scores of a hospital's own epochs unchecked | They choose nothing, but they are shared and plotted, and it would be a second way to score. |
| **The hospital sends the same bytes to two servers** | Chosen. The bottom runs once, and a difference costs one pass. |

A rebuild does compare whole settlements, as the log has only that digest. It so needs one server while nothing differs, and gets past a faulty server even if there
are only two. Statistics are compared by their last digest, as each pass builds on the one before.

## Few servers, and absent ones

| The job has | What happens |
|---|---|
| One server | It computes each pass twice, on one upload. That finds a fault that passes, and none that lasts. |
| Two, which differ | Both are asked again, after pauses that double up to a minute. A node says what it waits for, and a command gives up after 10 s. |
| Several, of which one answers | A node waits, and a command gives up. Retiring the others ends the wait. |
| Two that never repeat themselves | One faulty server cannot explain that, so the hospital stops and names the network's randomness as a cause. |

At first the hospital sent each batch to a lone server twice, so that servers needed no rule at all. A simulated job with three very slow sites and one server
then took 697 s in place of 475 s, which was more than its test allows. So that server now repeats a forward pass by itself.

The third row costs availability: release 0.5.0 would `evaluate` a named snapshot at a lone survivor. We considered going on with a warning, but that is just when
a wrong number would reach a patient. An exported model needs no server.

A hospital avoids a server that differs, and names it in its log. It does not have that server outvoted, as a hostile hospital could then outvote all but two.

## Privacy

The second server is sent the very same activations as the first, so the servers together learn nothing new. One server alone sees twice its former share of the
settling and held-out batches. The promises never relied on that share, as any server may be sent any batch. Forward passes carry no gradient, and so no label.
A step that is rebuilt goes to a second server only if the first has not given the log's result. Each pass has its own lines in the egress record, under its purpose.

## What it costs

Settling and scoring send exactly twice the bytes if the job has several servers, and `splitledger cuts` and the predicted times count that. Training sends what it did.

| The main job's largest hospital sends | Before | Now |
|---|---|---|
| Training | 88.0 GiB | 88.0 GiB |
| Settling, for which the final snapshot waits | 0.5 GiB | 1.0 GiB |
| Scoring, which comes after the final snapshot | 1.0 GiB | 2.0 GiB |

So the final snapshot waits for 32 further forward passes of each hospital: 1,280 in all, beside 100,000 steps. A hospital asks its two servers at once, and runs its
bottom once for both. It asks them in turn only while it trains with one or two steps in flight, as its leases may then be tight. At first it did so whenever it
trained, and a snapshot on a link of 4 Mbit/s was then still pending after 100 s on three crowded cores.

We timed `splitledger run` with the stand-in, three servers, and two hospitals of 1,024 training and 1,024 held-out studies. All nodes shared two virtual cores of an
AMD EPYC whose other cores were busy. The commits before and after the change ran in turn, and the times are from the hospitals' egress records.

| Seconds | Before | Now |
|---|---|---|
| From the last vote to the last part | 1.41, 1.46, 2.31 | 3.07, 2.83, 2.99 |
| Scoring | 1.15, 1.22, 1.49 | 2.52, 2.35, 2.51 |

Where the processors are the limit, the job's end thus takes twice as long, or about 20 ms of two cores for each further pass. **Not measured:** the main job at full
size, a real link, and a trunk with running statistics.

## What is left

- A server that errs only in forward passes is named in hospitals' logs, but not by `status`.
- Two servers on one machine may both be asked, if no server elsewhere answers.
- Statistics that an earlier release has filed wrongly stay in their snapshot, and a model that it left unsettled stays so.
