# What a server or a watcher sees, and why no true label shows in it

Release 0.5.0 protected the labels in the gradient, and nothing beside it. An independent test then read true labels from the order of
studies, from digests and from repeats. So we listed all that leaves a hospital, and asked of each item what it is a function of.

| What is seen | What it follows from | How a true label is kept out |
|---|---|---|
| Activations in training and settling | Scans, and weights that protected labels have trained | Nothing else is read. |
| The gradient of the features | The same, and the protected labels | Each finding has one name, and each picture one answer. |
| Which studies share a batch, and the batches' order | The secret, the seed and the set of pictures | The list is sorted by the pictures' digests before it is shuffled. |
| Stand-ins for dropped studies | The same | They are drawn from that sorted list. |
| The number of studies, and of steps | The number of different pictures | Copies count once. |
| Held-out and test scans, and those of `predict` | The secret and the set of pictures | They leave in the order of keyed digests, and a copy does not leave again. |
| A vote's digest | The gradient, which has flags of the true labels | It is keyed, and new for each run, step and batch. |
| A vote's seal on the inputs | The true labels | It is keyed, and new for each run and step. |
| The digests of parts and settlements | The state, which has those flags | They are keyed, and have a salt of the run and the count of steps. |
| A score's digest of the held-out studies | Their true labels | It is keyed and new for each run. It leaves only with a shared score. |
| Whether the job fails here | Files and settings | A label that cannot be understood is unknown (`data/doubts.py`). |
| Whether scans are grey, the tally of drops, counters, hours and speeds | No label | |
| The size of each message, and of each burst | The zeros of four or more scans together | |
| Shared scores and evaluations | The true held-out labels | They are not covered, and [stay off by default](what-privacy-leaves-open.md). |

`tests/boundary/test_one_label_apart.py` plays two hospitals with one secret whose true labels differ in one study, against the real trunk
in one process. Their folders or items are sorted by label, and some repeat their positive studies. If the protected answer is the same in
both, every payload and count must be the same to the byte. Keyed digests do differ then, so for those it shows that no two are ever equal.

## The order

| Option | Outcome |
|---|---|
| Put the run's ID into the shuffle's key. | Two jobs' orders would be independent. But two runs of one job could no longer be compared, and no test could show byte for byte that a label changes nothing. We did not build it. |
| Sort by keyed names. | A `Dataset`'s items are named by their places, and a file's name may be its label. We did not build it. |
| Reorder the list itself. | Every place in the manifest, the fingerprint and the drops would need matching by content. We did not build it. |
| Keep the list, and shuffle it as it is sorted by the pictures' digests. | We chose this. It costs one sort at the start. Synthetic studies keep their order, so no seeded figure on them has moved. |

A corrected picture has another digest, and would move the studies between its old and its new rank into other batches. So a job keeps
its first order, in both the fingerprint and the manifest. The checkpoint's digest covers it, so the loss of both is noticed.

The new order first changed the last bit of a stored job's `predict`, as a sigmoid's last bit depends on its place in a tensor. So the
logits are put back in the listed order before they become probabilities.

## Copies

The first idea was to give all copies one answer. That leaves their count, which is the label if only positives are repeated. The second was
to merge only one patient's copies, but a script that copies files may well number its patients anew. So a picture is trained once, whatever
its IDs. Labels are merged only within one patient, or dropping a patient would change another's label after it was trained.

## The digests

Keying every digest by its run would have touched about twenty places that compare parts, across jobs and releases. A salt inside the
state touches one. Votes are bound outside the gradient instead, so that a job of 0.5.0 is mended too and keeps its bits.

## Accuracy

We trained a small convolutional network in one process for three epochs with ε = 2, on 6,000 made-up pictures in two folders that are
sorted by label. The table has the AUROC on 2,000 held-out pictures. Each pair shares its seed, its secret and its noise.

| Seed | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | Mean |
|---|---|---|---|---|---|---|---|---|---|
| The arithmetic of 0.5.0 | 0.8653 | 0.8465 | 0.8620 | 0.8672 | 0.8554 | 0.8557 | 0.8598 | 0.8651 | 0.8596 |
| The new arithmetic | 0.8652 | 0.8462 | 0.8588 | 0.8642 | 0.8555 | 0.8531 | 0.8640 | 0.8677 | 0.8593 |

The first three seeds were all a little lower, so we ran five more. The mean difference is -0.0003, with a standard error of 0.001. This
list had no copies. One that repeats its studies now teaches less than before, as each further answer had spent ε again.

## What is left

- A job keeps the arithmetic that it names, and an operator can name an earlier one. Two such jobs with one seed still show where a
  sorted list has changed. A hospital that has lost its records could not tell which order it had used, so it cannot choose for itself.
- Without patient IDs, a file's name decides whether it is held out. Someone who knows the names and the pictures could test a guess at a
  folder. To draw by the picture instead would move every such hospital's validation and test studies between two releases.
- `data.npz` is dealt out by its public seed, and its copies are not merged. Every party has that file.
- We have not measured whether a hospital's timing shows anything of its labels.
