# The narrow cut

**The problem.** At 100 Mbit/s the largest site's epoch takes over two hours, and only bytes matter. A study's activations are
512 KiB, and [the smallest format](sparse-cut.md) leaves 83 KiB. The 180,000 studies of that site must each take about 32 KiB
for an epoch of under 10 minutes: 180,000 × 32,384 bytes are 466 s at that speed, before headers and scoring.

**The decision.** `network.cut_kib` divides each tensor into patches, and one learned matrix turns each patch into a code of 8-bit
values. A second matrix in the trunk turns it back. Both start from a basis that every node fits for itself, on made-up pictures.
The key is off by default. **The trials below are small, and [no target is shown at its full size](#what-is-still-to-do).**

All figures are of one process on a busy AMD EPYC (Zen 5, AVX-512). A case such as `32,side=1` is an argument of `benchmarks.narrow`.

## From scratch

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

Differences below 0.01 are noise here, and 0.81 is far from the whole job's 0.906, where a narrow cut may cost more. What the table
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

At `--pixels 112`, with seeds 1 and 2:

| network | whole | AUROC | `cut_kib` | AUROC |
|---|---|---|---|---|
| ResNet-18 | 203 KiB | 0.961, 0.962 | 8 | 0.960, 0.962 |
| DINOv2 | 101 KiB | 0.929, 0.921 | 16 | 0.938, 0.928 |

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

| `cut_kib` | likeness, known bottom | matched | likeness, secret bottom | matched |
|---|---|---|---|---|
| not set | 1.00 | all | 0.89 | all |
| 32 | 0.98 | all | 0.69 | all |
| 4 | 0.35 | all | 0.35 | 28% |

The attacks were not adapted. They do not use the trunk's own widening, so the lower figures may show only a weaker attack. Labels
leak as before at 32 KiB.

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

1. **The main job within 0.005 AUROC at 32 KiB over three seeds, and the curve down to 4 KiB.** Measured only at a tenth, with one
   seed. On 32 cores, one run at a time. The report has `auroc.mean` and `activation_bytes`.

   ```sh
   for kib in whole 32 16 8 4; do for seed in 1 2 3; do
     sed "s/^seed = .*/seed = $seed/" examples/alliance.toml > job.toml
     [ $kib = whole ] || printf '[network]\ncut_kib = %s\n' $kib >> job.toml
     splitledger run job.toml --dir runs/narrow-$kib-$seed
   done; done
   ```

   If 32 KiB misses, try other patches and rates first. Each of these takes a core for about half an hour:

   ```sh
   for case in whole 32 32,side=4 32,rate=0.3 32,basis=drawn 16 16,side=8; do for seed in 1 2 3; do
     python -m benchmarks.narrow stand-in $case --share 0.25 --seeds $seed &
   done; done; wait
   ```

2. **ResNet-18 and a ViT within 0.01 over five seeds.** Measured only for the shortened networks at small sizes, above. At the usual
   size, which is still made from 28×28 X-rays:

   ```sh
   for kind in resnet dino; do for case in whole 32 16; do for seed in 1 2 3 4 5; do
     python -m benchmarks.narrow $kind $case --pixels 224 --seeds $seed --npz pneumoniamnist.npz &
   done; done; done; wait
   ```

   X-rays of real resolution and whole networks are untried. Tokens are the likelier to miss, as each is narrowed alone: DINOv2
   starts badly at 16 KiB. Patches of neighbouring tokens would need to know their grid.
3. **An epoch of under 10 minutes at 100 Mbit/s and 20 ms** is [projected to be met](lanes.md#the-thin-epoch), but has not run whole. While its payloads travelled whole, it would have taken 15 minutes. The target needs 9.4 steps a second, and
   the link allows 12. `python -m benchmarks.links --mbit-s 100 --round-trip-ms 20 splitledger`, with `cut_kib = 32` in its job, made
   6.1, 6.3 and 6.3 on 6a30a231 with three half-idle cores, and 5.5 and 5.1 beside other work. With 8 steps in flight it made 5.5 and
   4.7. A gradient of 1 MiB took 250 ms to come down, where its bytes need 83 ms. So the transport was the limit. Before the pools
   of lanes, 4d922367 made 6.4 with 4 steps in flight and 6.0 with 8.
4. Every process fits the basis at its start, which was not timed for a large model or a volume.
