# One comparison with the user's whole model

Four models trained or scored wrongly without a word: a hook's dropout stayed on in `eval`, an adapter that a hook called was never trained,
a penalty that the loss read was dropped, and `one_model` lost an assigned mask. Each had passed two checks. One ran the model and the
pieces on the same layers, so both found whatever the other had left there. The other had a separate build, but ran only in training, asked
only for the parts' own gradients, left the loss out, and with `one_model` compared the parts with themselves.

## The comparison

`agreement.py` now replaces both. It builds the model afresh, never cuts it, and runs it with its own loss. The parts are the job's own, with
their layouts, kernels and tiles. They are compared in training on the shortest batch, on 4 studies and on a full batch, and in `eval` on one
study and on a full batch. Gradients are compared on up to 4 studies, for every weight of the model.

| Question | Choice | Why |
|---|---|---|
| How close must the two be? | Within 0.1%. A larger difference is excused only if it vanishes with PyTorch's own kernels, and is within 2% plus ten times what a nudge of the scans does. | Either bound alone fails. Our kernels move a new MobileNet's gradients by up to 1%, and a nudge of 1e-4 moves them by 58%, which would hide any lost hook. |
| How is a small penalty found? | By the graph: no weight may get a gradient from the loss of a copy of the logits. | A term of 1e-6 is within every tolerance. |
| Must the loss's value be the same? | No, only its gradient. | A detached term that is added for a log trains nothing, and such a model trained rightly. |
| How is the frozen bottom of `one_model` compared? | It runs in training mode for the trials in training. | No mode of the whole model has the bottom in `eval` and the rest in training. |
| Are the projections of `cut_kib` compared? | No. | They change the function on purpose. |
| What of a stored job? | It is warned, and goes on. | It must resume with its bits. |

## Making models work

A hook that is a method is copied with the model, and one that is a closure keeps the original. Both must see the pass's mode and weights.

| Option | Verdict |
|---|---|
| Refuse all such models | Stored jobs would stay wrongly scored. |
| Copy closures too | Not built. A closure of the head that leaves a value for the loss worked before, and would write to a copy. |
| Run such parts on the original, under the lock | Not built. Steps in flight would share a bottom's attributes. |
| **Switch the modes in the original and in the copy, and exchange the hollow weights where they are used** | Chosen. What a closure writes goes where it went before. |

A stored job's settlements are in its log, and a hospital must be able to make them again. So its nodes score as before, and only the
commands that report results build the network in the new way, if a trial shows that this differs (`results/as_written.py`).

## Wrong guesses

- **That plain PyTorch is the oracle.** Release 0.5.0 refused CvT from `transformers` for a batch of one study. A finite difference gave a
  slope of 0.2, where the parts gave -0.05 and plain PyTorch -13,985: the model permutes its maps, and so meets [PyTorch's own fault](norms.md).
  The fresh model now has that fault mended, with PyTorch's operations.
- **That a fresh model needs no care.** A frozen layer that caches in `eval` had cached its random weights before the file was loaded, so the first
  version refused a sound model. An earlier bug's script showed it. Running statistics also drifted from one trial to the next.
- **That a norm layer whose hook has run was run.** A subclass may skip itself. A trial now changes the statistics to see whether they are read.

## Which models pass

The checks accept 26 models: from MONAI, DenseNet-121, a 3-D ResNet, EfficientNet, SE-ResNet, ViT, `Classifier`, BasicUNet, SegResNet,
AttentionUnet, VNet and UNet; and from `transformers`, ViT with and without LoRA, DINOv2, BEiT, DeiT, Swin, ConvNeXt, ResNet in `eval` with and
without a frozen stage, MobileNetV2, RegNet, LeViT, SegFormer, PoolFormer and CvT. Each was tried with and without `one_model`, most of them in
a small size. Release 0.5.0's checks accept all but CvT. Four were also tried with `cut_kib` and with two views. Neither version could cut
DynUNet after the layers that we named, as it holds them under two names.

## The cost

These are processor seconds for all checks of a network with batches of 32, on one core of a busy AMD EPYC. The two versions ran in turn.

| Network | Who checks | 0.5.0 | Now |
|---|---|---|---|
| `examples/networks/small.py` | a hospital | 0.50, 0.41, 0.38 | 0.41, 0.51, 0.53 |
| `examples/networks/vit.py` | a hospital | 4.2 | 5.0 |
| DenseNet-121 at 32² | a hospital | 14.2, 16.0, 14.5 | 12.9, 13.2, 12.3 |
| ResNet-50 at 224² | a hospital | 79, and 8.3 GiB | 58, and 4.9 GiB |
| ResNet-50 at 224² | a server | 45 | 25 |

The fresh model needs no recording, which pays for the new trials in `eval`. Running the comparison at the servers too took the ViT's checks
there from 1.9 s to 4.8 s. So a server with the hospitals' kernels leaves it to them.
