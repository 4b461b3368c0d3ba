# The narrow cut

**The problem.** At 100 Mbit/s the largest site's epoch takes over two hours, and only bytes matter. A study's activations are
512 KiB, and [the smallest format](sparse-cut.md) leaves 83 KiB. The 180,000 studies of that site must each take about 32 KiB
for an epoch of under 10 minutes: 180,000 × 32,384 bytes are 466 s at that speed, before headers and scoring.

**The decision.** `network.cut_kib` divides each tensor into patches, and one learned matrix turns each patch into a code of 8-bit
values. A second matrix in the trunk turns it back. Both start from a basis that every node fits for itself, on made-up pictures.
The key is off by default. [The whole main job](#the-whole-main-job) loses no AUROC at 32 KiB, and 0.002 at 16 or 8 KiB.

All figures are of one process on a busy AMD EPYC (Zen 5, AVX-512). A case such as `32,side=1` is an argument of `benchmarks.narrow`.

## The whole main job

```sh
python -m benchmarks.narrow stand-in whole 32 16 8 4 --folded --seeds 123 1 2
```

These are all 100,000 steps at 40 sites, on 46def73a. Each run is one process with a median staleness of 59 steps.

| KiB | times fewer bytes | seed 123 | seed 1 | seed 2 | beside the whole cut | worst site, seed 1 | held-out loss, seed 1 |
|---|---|---|---|---|---|---|---|
| 512 | 1 | 0.9058 | 0.9042 | 0.9066 | | 0.887 | 0.0781 |
| 32 | 16 | 0.9055 | 0.9035 | 0.9069 | −0.0002 | 0.884 | 0.0785 |
| 16 | 32 | | 0.9023 | | −0.0019 | 0.884 | 0.0802 |
| 8 | 66 | | 0.9020 | | −0.0022 | 0.884 | 0.0802 |
| 4 | 129 | | 0.8981 | | −0.0061 | 0.880 | 0.0835 |

The target of 0.005 at 32 KiB is met in every seed. At 32 KiB the worst site is 0.004 higher, 0.003 lower and 0.004 lower. 16 and 8 KiB are within
the target too, but by one seed only, and 4 KiB is not. 8 KiB is level with 16. We had guessed that a longer job would show a larger loss. It
shows a smaller one: at a tenth of the job, 32 and 4 KiB had lost 0.003 and 0.014.

**The method.** A narrow step takes about 60 ms, so these nine runs would have taken over twelve core-hours. `benchmarks/folded.py` computes the same
gradients in float32 without storing the activations, and multiplies the widening into the trunk's first convolution. A run then took 36 to 59
core-minutes, and all nine took seven hours. Updates, rounds, settling and scoring are the product's own. Two things check it:

- Twenty steps of each run are also computed by the product. For the whole cut, the worst weight's gradient differs by 0.0002% in the median, and by
  0.04% at most. For narrow cuts it differs by 0.06% to 0.15% in the median, and by 3.7% at most, where a code is rounded the other way.
  With int8 left out of both, an early step differed by 0.001% to 0.14%.
- A real `run` of the whole cut with seed 123, on 40 hospitals and 16 servers, scored 0.9057 and 0.880 at the worst site. The simulation gives
  0.9058 and 0.880. The real run's median staleness was 87. No narrow cut has had such a real run.

**A weakness that cost nothing here.** A secret bottom starts small, and its projection takes off the mean of the public bottom. After 150 steps
of one site, 99.5% of the codes' energy was what all studies share, so int8 had few levels left for the rest. In an early step at 16 KiB, rounding
changed the gradients by 40%. That may be why short jobs lose more. A hospital could take off its own bottom's mean, but we did not try that.

## From scratch, in short trials

```sh
python -m benchmarks.narrow stand-in whole 32 32,rate=0.1 32,side=1,rate=0.1 --share 0.02 --sites 4
```

That is 2,000 steps, a fiftieth of the main job, at four sites with secret bottoms. Seed 1, unless two are given.

| KiB | option | code | mean AUROC | CPU s |
|---|---|---|---|---|
| 512 | the whole cut | 32×64×64 | 0.809, 0.824 | 77, 89 |
| 32 | **patches of 2×2** | 31×32×32 | 0.809, 0.830 | 146, 161 |
| 32 | the same at a tenth of the rate | | 0.811 | 153 |
| 32 | fewer channels alone, at a tenth of the rate | 7×64×64 | 0.805 | 139 |
| 32 | fewer channels alone, from a random basis, as in our first trial | 7×64×64 | 0.805 | 150 |
| 16 | **patches of 4×4** | 61×16×16 | 0.820 | 165 |
| 8 | **patches of 4×4** | 29×16×16 | 0.814 | 173 |
| 8 | the same at a tenth of the rate | | 0.803 | 141 |
| 8 | fewer channels alone, at a tenth of the rate | 1×64×64 | 0.772 | 178 |
| 4 | **patches of 8×8** | 55×8×8 | 0.804 | 167 |
| 4.2 | 4 bits, and twice the values | 29×16×16 | 0.792 | 126 |

Differences below 0.01 are noise here. What the table
does show is that channels alone run out at 8 KiB, and that 4 bits lose more than twice the values gain.

With `--share 0.1 --sites 10`, which is 10,000 steps, and seed 1 alone:

| KiB | whole | 32 | 16 | 4 |
|---|---|---|---|---|
| mean AUROC | 0.877 | 0.874 | 0.873 | 0.863 |
| worst site | 0.864 | 0.856 | 0.854 | 0.845 |

## What it costs

The stand-in's arithmetic took 66 ms a step at 32 KiB, against 32 ms for the whole cut, on one shared core. It now takes 58 ms. The codes
stay channels last, the bottom's convolution is joined with its ReLU again, and int8 packs several studies at once. We did not time
those three apart. Our first version also gathered patches by `permute`, whose two copies took longer than all the products.

Of the 26 ms that are left, 20 are the projections' six products, each of 130 million multiplications. They run about as fast as the
network's own convolutions, so only fewer multiplications would help. A real network has far more of its own. A whole step on real
processes is cheaper all the same, as it moves less: `python -m benchmarks thin splitledger --hospitals 1 --servers 2 --steps 200` gave 108
and 108 ms of processor time, against 117 and 122 for the whole cut.

- Viewing a patch's row as one place with more channels gained nothing at 2×2 and 4×4.
- With 32 values in a code instead of 31, the three passes take 8.6 ms instead of 10.6. Padding would spend much of that on copies.
- Multiplying the widening into the trunk's first convolution would leave a quarter of one product where there are now two. That needs
  a trunk that begins with a convolution whose patches do not overlap, which hardly any network but the stand-in has. We did not build it.

## Pretrained: how near it starts

```sh
python -m benchmarks.narrow resnet 3 3,side=1 3,basis=plain 3,bits=4 --start --npz pneumoniamnist.npz
```

The error is that of the trunk's features on real X-rays, as a share of how much they vary between X-rays. So 1 is no better than
the mean X-ray. ResNet-18 at 64 pixels has 64 KiB of activations, and here 2 KiB of codes. Its features take the other 1 KiB.

| option | error of activations | of features | AUROC after training |
|---|---|---|---|
| the whole cut | 0 | 0 | 0.964 |
| **patches of 4×4, weighed by the trunk's gradients** | 0.36 | **0.45** | 0.961 |
| the same, at the part's full rate | | | 0.955 |
| plain principal components | 0.31 | 0.75 | 0.961 |
| patches of 2×2 | 0.41 | 0.58 | |
| fewer channels alone | 0.68 | 0.96 | |
| fewer places: the mean over each patch | 0.90 | 1.17 | |
| bfloat16, and half the values | 0.44 | 0.70 | |
| 6 bits, in 2.2 KiB | 0.31 | 0.40 | |
| 4 bits, in 2.5 KiB | 0.34 | 0.74 | |
| fitted on white noise | 0.95 | 0.95 | |
| a random basis | 1.25 | 1.30 | 0.952 |
| fitted on a hospital's scans, which no job may do | 0.22 | 0.29 | |

At 1, 2, 4 and 8 KiB of codes, the features' error is 0.70, 0.45, 0.32 and 0.16. At 224 pixels (`--pixels 224`):

| network | whole | error at 32 KiB | at 16 KiB | CPU s to build at 32 KiB |
|---|---|---|---|---|
| ResNet-18 without its last stage | 810 KiB | 0.29 | 0.49 | 4.9, against 0.8 |
| four blocks of DINOv2-small | 389 KiB | 0.30 | 0.97 | 1.1 |

- **The gradients.** The components of most variance are not those that the trunk reads. Weighing by the gradient of random pulls
  on the features takes two fifths off ResNet's error, although it gained no AUROC in the one run. A weight for each channel alone
  gained nothing (0.57 against 0.56). For DINOv2's tokens the gradients made it worse (0.43 against 0.28), and would cost many
  backward passes, so tokens go without. A trunk that was drawn is not asked either.
- **The pictures.** We first gave every picture some colour, and the plain components' error was 0.65 for ResNet and 0.58 for DINOv2.
  Grey pictures gave 0.50 and 0.23. With one batch of four in colour, so that a fundus keeps its colours, they are 0.56 and 0.28.
  Those later pictures also had a little less fine contrast. No colour scans were tried. These figures, and those for a weight
  for each channel and for tokens, are from a trial with an eigensolver, which the benchmark does not repeat.
- **The size of a patch.** Patches grow until a code has 24 values, and three quarters of the channels. With the first rule alone,
  ResNet's error at 8 KiB was 0.29 and not 0.16. Still larger patches gain a little more (0.27 against 0.32 at 4 KiB), for four
  times the arithmetic.
- **6 bits** are level with 8 once their bytes are counted, which does not pay for a new format.

## Pretrained: what it learns

```sh
python -m benchmarks.narrow resnet whole 5 --seeds 1 2 3 4 5 --npz pneumoniamnist.npz
```

| network | bytes a study | AUROC on PneumoniaMNIST, seeds 1 to 5 | mean |
|---|---|---|---|
| ResNet-18 at 64 pixels | 68,608 | 0.964, 0.961, 0.964, 0.964, 0.957 | 0.962 |
| with `cut_kib = 5` | 5,088 | 0.963, 0.962, 0.962, 0.962, 0.957 | 0.961 |
| four blocks of DINOv2 at 56 pixels | 29,184 | 0.929, 0.937, 0.936, 0.936, 0.927 | 0.933 |
| with `cut_kib = 5` | 5,114 | 0.932, 0.933, 0.946, 0.930, 0.922 | 0.933 |

At larger sizes, on 46def73a, with `--pixels 112` or `224`. A run at 224 pixels takes 7 to 13 core-minutes.

| network | pixels | KiB | seeds 1 to 5 | mean |
|---|---|---|---|---|
| ResNet-18 | 112 | 203, whole | 0.963, 0.964, 0.963, 0.966, 0.952 | 0.961 |
| | | 8 | 0.963, 0.963, 0.962, 0.964, 0.955 | 0.961 |
| | 224 | 810, whole | 0.947, 0.957, 0.953, 0.954, 0.950 | 0.952 |
| | | 32 | 0.951, 0.958, 0.949, 0.955, 0.951 | 0.953 |
| DINOv2 | 112 | 101, whole | 0.929, 0.921, 0.936, 0.915, 0.929 | 0.926 |
| | | 8 | 0.941, 0.930, 0.937, 0.932, 0.929 | 0.934 |
| | 224 | 389, whole | 0.927, 0.915, 0.934; two runs were stopped for lack of time | 0.925 |
| | | 32 | **0.905**, 0.929, 0.939, 0.920, 0.926 | 0.924 |

All means are within the target of 0.01, but DINOv2 at 224 pixels has only three pairs, whose means are 0.925 and 0.924. **Its first narrow seed
lost 0.022,** because one site scored 0.813, where the worst site of the whole cut had 0.912. We do not know why. A run of that seed with frozen projections (`32,rate=0`) was stopped
too, and is the thing to try first. The narrow cut's held-out loss was also higher in all three pairs: 0.398 against 0.382 in the mean.

On that commit, `benchmarks.finetuning` with seeds 1 to 5 gave whole cuts a mean of 0.962 for ResNet-18, 0.933 for DINOv2 and 0.936 with LoRA.
Those are [the figures that release 0.4.0 recorded](results-before-0.5.md#pretrained-networks). These jobs are too short to [share sums](shared-sums.md#accuracy).

With `one_model`, whose projection at the hospital is frozen, ResNet scored 0.949 whole and 0.955 at 5 KiB, with seed 1. These X-rays
have only 28×28 pixels, so they flatter any compression. The rate was chosen on seed 1 of this same test split: a tenth of the
part's beside pretrained weights (DINOv2: 0.932 against 0.925 at the full rate), and all of it beside new ones.

## Beside FedAvg

```sh
python -m benchmarks.race pneumoniamnist.npz small --auroc 0.92 --cuts whole 1 --seeds 1 2
python -m benchmarks.race pneumoniamnist.npz resnet --auroc 0.955 --cuts 5 whole
```

Four sites have 1,280 X-rays. The bytes are the largest site's uploads. The times are worked out for 100 Mbit/s and 20 ms, and are
seconds and not hours, as the sites are small.

| network and AUROC | method | what it needed | AUROC | MB | s on the link | s of that site's share of the arithmetic |
|---|---|---|---|---|---|---|
| small, 0.92 | **FedAvg** | 1 round of 8 epochs | 0.921 | **0.19** | 0.05 | 0.8 |
| | `cut_kib = 1` | 8 epochs | 0.923 | 4.3 | 2.8 | 2.1 |
| | the whole cut | 16 epochs; 8 gave 0.919 | 0.930 | 57 | 9.4 | 2.3 |
| ResNet-18, 0.955 | **FedAvg** | 1 round of 4 epochs | 0.958 | **11.2** | 1.8 | 22 |
| | `cut_kib = 5` | 4 epochs; 2 gave 0.952 in 8.9 MB | 0.964 | 15.9 | 2.5 | 16 |
| | the whole cut | 4 epochs | 0.964 | 198 | 17 | 15 |

**FedAvg wins both races on bytes,** by 23 and 1.4 times. It wins the first on time, and the second is within this machine's noise. Our
first rates for ResNet were too low: FedAvg then reached only 0.946 in one round, and would have lost. The winning rate of 0.003 was
tried only with 4 epochs, and is the highest that we tried. The main job's stand-in was not raced. Its weights are about 1 MB, beside the
5.5 GiB that its largest site sends in a thin epoch, so FedAvg would have to need thousands of rounds to lose.

## It does not protect the scans

`splitledger leakage JOB --steps 150`, for the stand-in with `studies = [4800]` and `data.held_out = 128`:

| `cut_kib` | likeness, known bottom | with the earlier attack | likeness, secret bottom | with the earlier attack | matched |
|---|---|---|---|---|---|
| not set | 1.00 | | 0.89 | | all |
| 32 | 0.99 | 0.98 | 0.83 | 0.69 | all |
| 16 | 0.94 | | 0.81 | | all |
| 4 | 0.89 | 0.35 | 0.76 | 0.35 | all |

**The earlier figures at 4 KiB looked like protection, and were only a weak attack.** Many pictures give the same codes, and least squares
found one that was no scan. Since ea89085c the search is for the likeliest picture by the public scans' spectrum. In one trial at 4 KiB, a known bottom
gave 0.45 by least squares, 0.72 by a trained decoder and 0.91 by that search. An imitated bottom gave 0.65 by the decoder, and 0.75 by the search.
These figures are still floors. Labels leak as before: the attack by the public head has an AUROC of 1.00 at 32 and at 4 KiB.

## On an enrolled alliance

We used a network that nothing was tuned for: ConvNeXt's blocks on 47×39 X-rays, with 22 channels last at the cut and BatchNorm in the trunk. Its
39 KiB were narrowed to 3, at two hospitals and two servers under `serve`. It trained to an AUROC of 0.93. In mid-job one hospital's hours were
closed, edited wrongly, and opened with a higher limit. No step was refused, and `status` named the hours. A job with `[start]` and one with
`one_model` followed. The exported model agreed with the kit's to 0.002, and `fit` scored 0.92 at a third site. The hospitals' replays gave
the same bits. One said "not fully checked", as a starved second server had not reopened the closed job in time. Two things were wrong:

- [`submit` took a size that could not be reached](bugs/submit-took-a-job-that-no-node-could-build.md).
- `cuts --link-mbit-s` [went by the stand-in's sizes](counting-bytes.md#predictions-beside-real-runs), and suggested a setting that sent five times what the job did.

## Choices that have no numbers

- **The size bounds the features too,** as a ViT that is cut after its last block sends as much there as at its first cut. Features
  that are the model's outputs cannot be narrowed, and count towards the smallest size.
- **No eigensolver.** A trunk with native kernels fits its own copy, and a last bit could flip an eigenvector. Subspace iteration
  from a fixed start changes only as much as its inputs do. Its products are chains, so portable nodes get the same bits.
- **A secret bottom gets the public projection.** It cannot make the bottom less secret, and the trunk could read no other.
- **A whole tensor is never put into int8 unasked.** Its channels share a scale, so one of large values would round the others
  away. A projection evens them out.
- **The checks before training run on the wide network.** Behind a projection, a bottom that passes pixels on would not be found.
- **A projection is kept from a user's optimiser,** which may count on the number or the shapes of its weights.
- **A run cannot start from one with other projections.** A basis for trained, secret bottoms would need their activations.

## What is still to do

The feature is whole, and `tests/learning/test_narrow_cut.py` covers it. One enrolled alliance with `one_model`, and one run with
native kernels in which a server and a hospital were killed, both replayed to the same bits. Hugging Face's DINOv2 with LoRA, in two blocks, has been through `run`,
`export`, `replay`, `one_model` and `[start]`.
The constants of `bases.py` and `narrowing.py` may change until a release has stored a job with the key, and never afterwards.

1. 16, 8 and 4 KiB have one seed each at full size, and no narrow main job has run whole on real nodes.
2. X-rays of real resolution and whole networks are untried: ours are made from 28×28 pixels, and the networks are shortened. Tokens are the
   likelier to suffer, as each is narrowed alone. Patches of neighbouring tokens would need to know their grid.
3. An epoch of under 10 minutes at 100 Mbit/s and 20 ms is [projected to be met](lanes.md#the-thin-epoch), but has not run whole.
4. Every process fits the basis at its start, which was not timed for a large model or a volume.
