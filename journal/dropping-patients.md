# Dropping patients in mid-job

## The problem

A patient who opted out made the whole hospital leave its job. To delete the files was worse: the hospital could then never rebuild its weights. Three things
had to hold at once. The log's count of studies cannot change. A hospital may lose its state disk at any time. And the servers must not learn who has left.

All options here were reasoned through, and only those in bold were built.

## What fills the place

| Option | What the servers learn | Other costs |
|---|---|---|
| A shorter batch | That a patient has left, how many studies they had, and which batches | New rules in the log. A batch may shrink to one study, which BatchNorm refuses. |
| A new count, and a new order | How many studies have left, and when | A new entry, and a batch's number would mean two things. |
| A blank scan with unknown labels | The same as from a shorter batch, since they see its activations | It spoils BatchNorm, and some losses take no NaN. |
| **Another study, drawn by the secret** | No count or size changes. They see one restart. | That study is trained once more in the epoch. |

A stand-in gives the same protected labels as in its own place, so it spends no further ε. A server that reconstructs the scans can still notice that one no
longer comes, and no design prevents that. Dropping a held-out patient may shorten the scoring passes by one study, which the servers do see. A hospital that has
shared a score then shares no more, as the difference would describe that patient.

## What becomes of the saved steps

They stay in every party's weights. Those that read the patient can never be computed again, and so neither can any weights after them.

| Option | Why not |
|---|---|
| Keep the patient's activations or gradients | Those are the patient's data. |
| Require a mirror | An opt-out cannot wait for one. |
| Use the credentials folder as a mirror | `Join` would tell the servers of a new mirror, and they might prune on the strength of it. |
| **Keep one checkpoint, and those of the snapshots, with the credentials** | |

Only the log knows which steps are saved. So the hospital restarts, joins, writes a checkpoint, and only then lets others stand in. Until then a rebuild may
still read the patient's files, and `drop` says to keep them. We first wanted no read at all after the command. That loses the model if the state disk fails in
those seconds, or if the drop meets a rebuild. If no saved step has read the patient, nothing is kept, and `replay` still reaches from the seed.

`replay` begins at the kept checkpoint, and exits 3. In a run's folder it takes the rounds before that from their stored sums.

## How the drop holds

- The gate lists the folder of drops before every message. So nothing more leaves a process that read its studies earlier, even `evaluate`.
- The hospital then replaces its own process. To exit would make `serve` report a failure to the queue.
- Each command writes one file that is named after its content. Copies in the credentials, the state folder and the mirror merge by union, with no lock.
- An ID that no study has is refused, since a slip would leave the real patient in. `--anyway` is for a register of opt-outs.

## What is left

- If the whole kit is restored from a backup that is older than the drop, and no mirror answers, nothing on the machine knows of the drop. If the files were
  deleted, the hospital refuses to start. If not, a job that has used a stand-in since cannot be rebuilt, and a new job would train on the patient.
- Keyed digests of the patient's ID, pictures and labels stay in the credentials. So do the rows in `evaluation/`, until a person deletes them.
- After a `rewind` to before the drop, the hospital cannot rebuild the steps that read the patient.
- Only spellings that `patients.digest_of` takes for one ID are matched. `MRN-17` and `17` must both be named.
- `predict` and `evaluate MODEL SCANS` read whatever folder they are given.
- The simulator has no studies, and so no drops. Two tests on real processes cover them. A drop under `run`, with BatchNorm, protected labels, a
  wiped disk and a later `[start]`, was tried once and passed. So was a drop in a later job under `serve`.
