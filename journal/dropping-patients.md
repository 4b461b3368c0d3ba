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

## A kit from before the drop

At first, a whole kit that went back to an older backup, without a mirror, undid the drop. If no saved step had used a stand-in yet, the hospital trained on the patient again, and said
nothing. If one had, its rebuild failed for good. We had taken that for a limit, as nothing on the machine knows of the drop. But the log can know.

| Option | Result |
|---|---|
| A new entry, or a field in `Join` | The servers would learn of each drop, unless every `Join` had the field and it was encrypted. That changes an entry. |
| The digest of a step's inputs, which a vote has anyway | It shows only a stand-in that has been used, and never a held-out patient. |
| **The count of dropped patients, hidden in the nonce of each `Join`** | No size or entry changes, and a hospital without drops makes the same nonce as before. |

A hospital that hears of a drop that it lacks notes that beside its credentials, for all jobs. It then waits, and its commands send nothing. Once `drop` has been given again, its rebuild
lets the stand-ins in at that same `Join`, and so gives the saved steps again.

### A count was not enough

The independent check's scenario `restored-drop` broke this first design. A drop of as many *other* patients ended the wait. Their stand-ins were written down at the lost drop's `Join`, for good, so
even the right drop could no longer rebuild the weights. A whole register of opt-outs failed too, and a hospital might have trained on the forgotten patients again.

| Option | Result |
|---|---|
| A longer nonce, from which linear algebra finds the set among thousands | It would take any superset. But a nonce has 16 bytes, and servers of the earlier wire must draw the same facts from a `Join`. |
| Find the stand-ins from the digest of each step's inputs | It still shows no held-out patient, and none whom no later step would have read. |
| Let the nonce's proof cover the set | A kit could not tell a drop that it lacks from a forged nonce, so one lying server could stop it for good. |
| **A tally of the set, with a proof of its own, and a short search** | Built, in `data/tallies.py`. |

The nonce of a hospital with drops has 3 bytes of its turn, 3 random ones, 6 that mask the tally, and 4 of proof. A forger's chance is one in 2^32 for each try. Two copies of one hospital that join at
the same moment draw the same nonce once in 2^24. A hospital without drops makes a nonce of the same form as in 0.4.0. At first, two `Join`s of one such process had eight bytes in common,
against six with drops. A server that made it ask twice could thus tell whether it had ever dropped a patient. So those two bytes now vary in both cases.

The tally is a count and a digest of 32 bits. Lists now keep the time and the order in which their IDs were given, so the first try, with the earliest patients, is right unless a kit was restored. The other tries are:

- any one list, or its beginning, with the earliest patients. So a register that has grown at its end is enough, and one command with the lost IDs always ends the wait;
- any choice of the ten nearest lists, likewise;
- any choice of the sixteen nearest patients. So up to eight lost patients and eight later ones may come in any order and grouping.

Those are about 14,000 tries and one for each list, so a wrong set fits less than once in 200,000 searches. A rebuild replaces only the places of the set that it has found, at each `Join` in turn, and the rest at its own.
It does so before it moves past that `Join`. The first design stored the checkpoint after the `Join` first, and a crash just then would have left the stand-ins out for good.

## What is left

[A later design](permission-to-delete.md) has since dealt with rewinds, other spellings and the simulator.

- A restored kit learns of a drop only from a job that has joined since, as it reads that job's log. A drop between jobs is in no log until the next job begins, and a new job may begin before a
  closed one has been checked. On its way to that `Join`, a rebuild sends the earlier steps again, also those that read the patient.
- Six bytes cannot name many lost patients who are mixed with many later ones. The hospital then waits, and asks for the lost ones in one command. The rebuild needs the files of all whom it must read on its way.
- With over 65,536 dropped patients, the count in that message is too small by a multiple of that number.
- Keyed digests of the patient's ID, pictures and labels stay in the credentials. So do the rows in `evaluation/`, until a person deletes them.
- After a `rewind` to before the drop, the hospital cannot rebuild the steps that read the patient.
- Only spellings that `patients.digest_of` takes for one ID are matched. `MRN-17` and `17` must both be named.
- `predict` and `evaluate MODEL SCANS` read whatever folder they are given.
- The simulator has no studies, and so no drops. Two tests on real processes cover them. A drop under `run`, with BatchNorm, protected labels, a
  wiped disk and a later `[start]`, was tried once and passed. So was a drop in a later job under `serve`.
