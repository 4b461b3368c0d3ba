# Cutting a whole model

**Problem.** A user had to cut a model into three modules by hand. That is easy for a `Sequential`, but for a ViT it
means copying its `forward`, and for a U-Net it was impossible, since a cut carried one tensor. The exported weights
then had other names than the user's class.

**Decision.** Run the model on made-up scans and write what it does into a `torch.fx` graph. Look only into the modules
that enclose a cut. Split the graph by the order in which things ran, and hand on three ordinary modules.

## Getting the graph

We tried four ways on 15 models: from MONAI DenseNet-121, ResNet-18, a 3-D ResNet-10, ViT, UNet, BasicUNet, SegResNet,
EfficientNet and SwinUNETR; from torchvision ResNet-18, ViT, ConvNeXt and DenseNet-121; from timm ViT and Swin. The three
losers were only trials, of one library call each for training and for `eval`. Times are CPU seconds of one run on a busy machine.

| | models traced | DenseNet-121 | why not |
|---|---|---|---|
| `fx.symbolic_trace` | 11 of 15 | 0.7 s | It fails on `len(x)`, and on shapes that are given to NumPy or einops. |
| the same, opening only the modules around a cut | 13 of 15 | 0.3 s | It replaces `nn.Module.__call__` for the whole process while it works, and we build a hospital's bottom while other threads are in a pass. Sizes become values that must cross the cut. |
| `torch.export` | 14 of 15 | 6.2 s | Each start of a node builds its network five times or more. It also opens every layer, so one that branches on its values would sink the model. |
| recording a real run, with hooks and a `TorchFunctionMode` | 15 of 15 | 1.0 s | chosen |

The recording costs us about 250 lines that a library would otherwise hold. It needs two runs, on batches of 2 and 3,
to learn which numbers follow the batch's size. It cannot see a branch that neither run takes, so the check compares the
parts with the whole model on other sizes, and [lists the calls at every size](bugs/some-branches-on-batch-size-pass.md). Our first recording refused MONAI's ViT, which returns a
tuple. The first tensor is now taken as the logits.

## What belongs to which part

By the order of running, and not by what the named layer depends on: a user can then tell from reading `forward`, and
a later name always gives a larger bottom. Whatever does not depend on the scans is computed by the part that uses it.
Otherwise a table of positions that was expanded early would cross the cut, and with it the bottom's weights.

Several tensors cross flat, end to end, so the wire, the boundary and the servers know nothing of them. A lone tensor keeps
its shape, because `int8` has a scale for each row, and because convolutions are quicker on what lies channels last.

## Keeping the scans in

Each block of memory that is made from the scans is marked as scans, until a convolution or a product with weights has
been applied to it. A marked tensor may not cross. Marking memory, and not tensors, also follows views and writes in place.
This refuses what the older check, which looks for activations that move as a pixel does, would pass: a pooled copy of the
scan. The older check stays, as it refuses what this one passes: a 1×1 convolution. Neither stops code that means to leak.

## Three modules stay

A whole model becomes three modules, and nothing after that knows the difference, but for skips. We did not turn three
modules into a whole model instead. They are the way out for a model that cannot be traced, so they must not need tracing.

## The run's copy of the code

`run` copies the code, and the nodes always run the copy. The other design used the original for as long as it had the same
digest. We only reasoned that one through: its copy would first be tried on the day that it was needed. The price of ours is
that a file with both a network and a `Dataset` is imported twice, once from each place, since the `Dataset` may find its
scans from `__file__`.

## Fitting to a finished trunk

A hospital that took no part trains a new bottom and head through the trunk, in one process. The trunk runs in `eval` mode,
since its running statistics are the alliance's and are what the new site will be scored with. We gave the stand-in 3,000 steps
at four sites, and fitted a fifth synthetic site, with 1,024 studies held out. These are AUROCs of one run each:

| studies | 1 epoch | 5 epochs | 15 epochs | alone, 5 epochs |
|---|---|---|---|---|
| 640 | 0.747 | 0.776 | 0.780 | 0.581 |
| 2,560 | 0.801 | 0.799 | 0.786 | 0.677 |

So the default is 5 epochs. The job's own number would often be 1, which is too few for a small site.
