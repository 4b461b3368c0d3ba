# Every key has its effect, or is refused

## The problem

A sweep over learning rates [did nothing](bugs/own-optimisers-silenced-the-jobs-rates.md) for a network with its own optimisers, and
`baseline` [dropped whole tables](bugs/baseline-dropped-the-jobs-training.md). Unknown keys were errors already, but a known key could be
silenced by another key, by the network or by the command.

## Apply the rate, or refuse it?

| Option | Verdict |
|---|---|
| Write the job's rate into the user's optimiser | Not built. An optimiser may have groups with different rates, so the key could set all of them or scale them. `momentum` and `weight_decay` have no common name or meaning among optimisers, so they would need a refusal anyway. A job of 0.4.0 would train differently without a word. |
| Warn | Not built. A sweep in a script prints many lines, and its result would still be wrong. |
| Refuse | Chosen. Each value has one home, and `network.options` carries a swept value to the optimiser. |

## When is a key set?

A run's own copy of its job spells out every default, and users start new runs from such copies. Refusing every key that stands in the
file would refuse those copies. Refusing only values that differ from the default would pass `optimiser = "muon"` beside the user's AdamW.
So a default counts as set only in a file that a person wrote, and only for the four keys whose default can be false: `optimiser`,
`schedule`, `keep_best` and `common_start`.

A key that is true as it stands is not refused, even if it changes nothing: `look_ahead = false` with a frozen trunk, or a `patience`
longer than the job. Refusing those would break sweeps over other keys, and protect no result. Two first rules were dropped for that
reason. One refused a name in `scans.uncertain` that the job lacks, although one table of meanings serves jobs on any of its findings. The
other refused `for_s` for a ledger member that vanishes.

The rules ask the job's version of the arithmetic, so a job of an earlier release resumes with its idle keys.

## What a baseline follows

| Keys | `--pooled` | `--alone` | Why |
|---|---|---|---|
| `[training]` | yes | yes | `round_steps` counts only if the user set it. `staleness_steps` and `look_ahead` have no staleness to act on. |
| `[start]` | yes | yes | A pool has one bottom and one head, and takes those of the largest hospital. |
| `label_epsilon`, `scan_noise` | yes | no, with a note | A hospital that trains alone sends nothing. Noise there would flatter the alliance. |
| `one_model`, a `cut` that rounds, `bfloat16` kernels | no, with a note | no, with a note | They are the price of splitting, which the comparison is to show. With `[start]`, one model stays one model, as its weights fit no other. |
| Servers, links, disks, timeouts, events | no | no | One process has none. |

`fit` sends nothing either, and treats the noise as `--alone` does.

## The table

`tests/keys/table.py` runs the code that acts on each key, with the key and without it, and requires a different outcome: other weights,
other studies, another plan or another decision. A key without a row fails the test. Each way of looking is also run twice on one job. That
check found that the first way to see the disk keys included a measured duration, and so would have passed for any key.

On release 0.4.0, 81 of the table's 187 tests fail. A few of those fail only because their key is new, or because that release's
`baseline` built the network later.

One limit remains. `submit` takes the paths in a job's `[scans]` with a warning, since the same file serves `run`.
