# A review of the boundary

**The problem.** Jobs, tasks, sparse cuts and the trunk's own numerics were all added after the [last review of hostile
peers](hostile-peers.md). So someone who had written none of the code read bd379ef with two aims. The first aim was to get more out of a
hospital than its policy allows. The second was to harm the other hospitals, as one of them. Every result below was measured on real
processes, on one machine of 32 cores whose load was between 35 and 100, and each figure is from one run. The three faults that this
review left were [taken up afterwards](one-hospital.md).

## What got out of a hospital

| Attacker | What they did | Result on bd379ef | Now |
|---|---|---|---|
| operator | Named the stand-in in a kit's job, and put a package called `splitledger` in the job's `network.path`. | The package ran under the default policy, and read the hospital's secret. | mended |
| operator | Put bytecode in `__pycache__` beside code that the hospital had reviewed. | The bytecode ran under the reviewed digest. | mended |
| operator | Put modules named after PyTorch's optional libraries, such as `colorama.py`, beside that code. | PyTorch imported one of them. | mended |
| operator | Submitted an approved regression network again, with the finding `Patient ID`. | The policy approved the job by itself. The trunk solved one step's gradient for 36 of 36 patient IDs, exactly. | mended |
| operator | Gave the one label of a hospital's `Dataset` a new name in each job. | The policy approved five jobs of ε = 1 under `max_total_label_epsilon = 1`. Each job had new noise. | mended for automatic approval |
| trunk server | Made up snapshots, and chose the features so that each shared score told of one study. | It read 64 of 64 held-out labels in 12 s, in a job of one epoch with ε = 0.5. | limited to one score an epoch |
| operator | Put a secret in a new hospital's kit. | `certificate request` kept the secret without a word, so the operator knew all the noise. | it warns |

`tests/boundary/test_hostile_operator.py` and `tests/installation/test_refusals.py` have these attacks, and each test fails on bd379ef.

### Code

The digest covered some files, and Python imported from the whole folder. An offer to the queue could hold no other file, but a kit could.

| Option | Why it lost or won |
|---|---|
| Refuse a folder that has any other file | A hospital may keep its own `Dataset` there, and Python itself writes `__pycache__`. |
| Copy the approved files to a new folder at each start | It copies the weights too, leaves folders behind after a crash, and moves `__file__`. |
| **Import only the approved files, from source** | It is one function, `require_approved`, which also replaces six copies of the policy's check. |

### Findings

A job's findings choose columns of the hospital's table, and the digest does not cover them. Refusing the patient's column is not enough,
because a table may also have an age or an accession number. So the policy now lists the findings that may be approved automatically,
and a person sees any other. The patient's and the file's columns are refused in every job.

### Shared scores

A score is computed from the true held-out labels, and from features that a server chooses. So each shared score answers one question about
those labels, to three decimal places. The hospital now stores the first score that it shares for each of the job's epochs, and only ever
repeats that score. The score must be on the disk, because a server can make a hospital stop and score again.

That is a limit and no cure, because the operator chooses the number of epochs. The cure would be to compute the shared score from the
randomised labels, so that ε covers any number of scores. We did not do that, because the alliance would be shown a misleading number. By
calculation, a model with an AUROC of 0.90 would show 0.61 at ε = 2, for a finding that 5% of studies have.

## A stalled hospital, at servers with little memory

Three hospitals trained the stand-in beside a fourth that stalled, with `lease_s = 10`. The gap is the longest time between two saved steps
at any of the three. The target is 2 s, and an earlier audit had measured 3.5 s.

| The fourth hospital | Passes that fit a server | Servers | Gap before | Gap meanwhile | Steps a second, before and meanwhile |
|---|---|---|---|---|---|
| is paused for 4 s, 8 times | 1 | 2 | 1.1 s | 1.1 s | |
| is paused for 4 s, 8 times | 1 | 1 | 0.4 s | 1.3 s | |
| is paused for 4 s, 8 times | 2 | 2 | 0.8 s | 1.6 s | |
| takes memory and sends only keepalives, for 44 s | 1 | 2 | 0.8 s | 1.6 s | 11.5 and 7.9 |
| uploads 10 bytes a second to every server, for 44 s | 2 | 2 | 0.7 s | 1.8 s | 12.7 and 10.9 |
| uploads 10 bytes a second to every server, for 44 s | **1** | 2 | 0.4 s | **10.7 s** | **23.9 and 0.4** |

So the target now holds for a paused hospital, and **is missed for one that sends slowly to a server with memory for one pass.** An honest
hospital on a thin link holds that memory for just as long, and a server cannot tell the two apart. Cutting such an upload short would shut
the thin link out for good. Making the site sit out for as long as it was waited for should give the others half their speed back, but
would leave the gap at one lease. We did not build that rule.

With two passes the fault cannot arise, because no site may hold more than half of the memory. But the error for too small a budget used to
advise exactly one pass. The error now advises two, and a job with less than that is warned.

## BatchNorm's running statistics

One of four hospitals waited until the others had finished, and then multiplied its activations. The network was
`examples/networks/small.py`, and the job had 696 steps. We tried a clamp in each pass: the batch's variance may be at most four times the
running variance, and its mean at most two standard deviations from the running mean. The table gives the final AUROC at the honest hospitals.

| The last steps | Factor | As it is | With the clamp |
|---|---|---|---|
| 1 | 1 | 0.998 to 0.999 | |
| 30 | 4 | 0.998 to 0.999 | |
| 1 | 10,000 | 0.48 to 0.52 | 0.99 |
| 30 | 10,000 | | 0.80 to 0.91 |
| 90 | 10,000 | | 0.60 to 0.61 |

The clamp only slows the attack, because the running statistics are its yardstick, and the attacker moves them a little with each step. Any
site can arrange to be last. The clamp would also make honest statistics differ from PyTorch's. So we left it out, and **the fault remains.**

A bound that a minority cannot move would work as the bound on gradients does. `Save` would carry a second number, the norm of the step's
statistics. Each account would keep its usual value, and the step's weight would be multiplied by a second `norm_weight`, against eight times
the median site's value. That changes the log's format, replay and the independent audit. It has not been built or measured.

## What held

- **Sparse payloads and native kernels.** A site sent 400 passes to each of two servers, in each of three settings: `sparse-int8` with
  bfloat16 kernels, `sparse` with native kernels, both on two threads, and `sparse-bfloat16` with portable kernels. The passes had empty,
  full and false bitmaps, NaN, infinities, denormals and huge values. The two servers never differed in a bit, no server ended, and all
  three runs passed `verify` and `replay`. Both servers were on one machine, so this says nothing of two kinds of processor.
- **Hanging up in the middle of a pass,** 800 times in each of those runs, left a server with at most 9 processes and 401 MiB.
- **Asking for old versions of the trunk** without pause made each server compute 15 rounds for every request. In three turns the other
  hospitals saved 35 to 47 steps a second, against 28 to 68 between the turns, and their longest gap was 0.5 s. With rounds of only 2 steps,
  they fell from 46 to 17 steps a second, with a gap of 1.9 s. We did not try a large trunk.
- **By reading alone:** a retry, a rebuild and a replay draw no new noise in any task; no error's text can leave a hospital; an offer to the
  queue cannot name a path or hide a file; and a score that is far out of range is refused when it is decoded.

## What remains

A hospital may write 4 entries a second to the log at each server, and an entry can have 3.3 KB. With two servers, such entries grew a
server's disk by 1.4 MB in 20 s. With 16 servers that would be at least 18 GB a day on each. Revoke such a hospital's certificate, because
retiring it does not stop its entries.
