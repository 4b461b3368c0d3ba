# Counting all the bytes

**The problem.** One study uploaded 1,098 MB where its report said 396, and took 126 s where `run` had predicted 59. The report added
up the log's saved steps. But a hospital also sends batches forward to measure the trunk's statistics and to settle its model, and it
sends its held-out studies. The prediction counted a link only for steps, and not at all for a sparse cut.

All figures are from an AMD EPYC (Zen 5, AVX-512) that was shared with other work.

## One source

Every figure is a sum over the egress record. Settling, scoring and rebuilding send the same messages, so their payloads' lines now
have the purpose before the seal. A context variable carries that word from the code that makes the pass.

| Option | Why not |
|---|---|
| The servers count what arrives | A restart loses the count, and it could never agree with the record. |
| A file of totals beside the record | After a crash the two would differ. |
| The purpose in the column of the step | Scripts take any word there but `-` for a step. |
| Hospitals tell their totals to a server | That is a new message. Without it, an operator on another machine sees no totals. |

The record has payloads and messages. It lacks the headers of TLS and TCP, and all that a hospital receives.

## Predictions beside real runs

| Run | Predicted: training, settling, scoring | Sent | Predicted time | `wall_s` |
|---|---|---|---|---|
| `examples/densenet.toml` with one hospital and one server, paced at 3 Mbit/s and 40 ms | 12.6, 11.1 and 2.1 MiB | 15.2, 14.2 and 2.1 MiB | 143 s, with the nodes' start | 152.5 s |
| Two blocks of DINOv2 with `cut_kib = 6`, on a folder of scans | 1.9, 0.47 and **0.11** MiB | 1.9, 0.47 and **3.7** MiB | | |

The first run has a sparse cut, and our made-up pictures give more zeros than its scans do. The second showed a wrong guess: we took
the held-out studies to be the job's share, and that table marks 593 of them. `run` now uses the counts from its own check of the
scans. `cuts` reads no table, and says so.

`cuts --link-mbit-s` suggests the mildest setting with which an epoch's bytes take 10 minutes at most. We rejected a rule that times the
arithmetic too, as its advice would change with the machine's load. It never suggests less than a sixteenth of the whole cut.
At first that floor was 32 KiB for every network. So a network with a cut of 39 KiB was offered no `cut_kib` on a very thin link, and one of many MiB
would have been offered a size that nobody had tried.

## Sending fewer

```sh
python -m benchmarks.settling first first-classes first-protected first-regression xrays-first first-rare-protected rare \
  --seeds 11 12 13 --batches 16 8
```

The table has the held-out loss of the site that drifts most, as a mean over three seeds. A batch has 32 studies.

| Case | Not settled | All on 32 batches | **Statistics on 8** | Offsets too on 16 | Offsets too on 8 |
|---|---|---|---|---|---|
| `first` | 0.297 | 0.1986 | 0.1986 | 0.1986 | 0.1989 |
| `first-classes` | 1.356 | 0.1718 | 0.1720 | 0.1748 | 0.1862 |
| `first-protected` | 1.684 | 0.2583 | 0.2582 | 0.2614 | 0.2782 |
| `first-regression` | 0.353 | 0.0422 | 0.0421 | 0.0422 | 0.0418 |
| `xrays-first` | 0.091 | 0.0875 | 0.0875 | 0.0875 | 0.0875 |
| `first-rare-protected` | 0.076 | 0.0761 | 0.0761 | 0.0761 | 0.0762 |
| `rare` | 0.059 | 0.0566 | 0.0565 | 0.0568 | 0.0576 |

Pretrained ResNet-18 on X-rays scored 0.9637 and 0.9657 in two seeds with statistics from up to 30 batches, and 0.9636 and 0.9661 with
8. Its loss rose by 0.003 of 0.30. So a new job measures on 8 batches, or on 256 studies if its batches are small.

That is done for every epoch's score. A hospital with 32 batches, BatchNorm in the trunk and 10 epochs sends 432 batches beside its
held-out ones, where it sent 672. With one epoch it sends 72, where it sent 96. **A trunk without such statistics gains nothing:**
`examples/thin-link.toml` still sends 96 MiB to settle, beside 97 MiB to train.

What we left:

- **Offsets on fewer batches** cost up to 0.003 of loss at 16 and 0.02 at 8. Only the last snapshot needs them in most jobs.
- **Stopping early if the first batches show no drift** would tell a server something about the labels.
- **Forward passes in bfloat16** would halve them, but a server would need a second format for one job. It was not tried.
- **Keeping a frozen bottom's activations at the servers** would need memory without a bound.
