# Protecting labels

**The problem.** Labels never leave a hospital, but the gradient that it sends gives them away: a trunk
server can solve it for every label (AUROC 1.000).

**The decision.** A hospital flips each label with a small probability, once, before anything is computed
from it. This is *randomised response*, set by `label_epsilon` (025b7ba). We built two other defences and
[attacked all three](../docs/explanation/privacy.md). One did as well in our trials, but only this one has a
guarantee.

## Three defences

A tenth of the main job, one seed. The losers are in ea1398f, and were removed by 2086768.

```sh
git checkout ea1398f
python -m benchmarks.privacy examples/alliance.toml --every 8 "" "secret_heads = true" \
    "label_epsilon = "{2,1} "gradient_noise = "{0.6,1.15}
```

| | model | known head | the best that is not told the head | guarantee |
|---|---|---|---|---|
| none | 0.858 | 1.000 | 0.975 | |
| secret heads | 0.843 | 1.000 | 0.985 | none |
| randomised response, ε = 2 | 0.765 | 0.881 | 0.837 | ε |
| gradient noise, σ = 0.6 | 0.769 | 0.876 | 0.772 | none |
| randomised response, ε = 1 | 0.694 | 0.731 | 0.690 | ε |
| gradient noise, σ = 1.15 | 0.701 | 0.724 | 0.675 | none |

**Secret heads** stop only the attack that assumes the public head (0.971 to 0.554). A few known labels
find the directions again, and the model loses 0.015.

**Gradient noise** is like Marvell in that it lies only along the directions that tell the classes apart,
and the head learns from true labels. It does not solve Marvell's problem for each batch's covariance.
Each σ was chosen to match an ε against the known head. We expected it to lose, as it has more variance
for the same leak (0.36 against 0.18 at ε = 2). **It did not**: the two tie, and it does better against
the weaker attacks. Perhaps its clean head makes up the difference; we did not test that.

**Randomised response stays for its guarantee**, not for its curve. With gradient noise the head is
trained on true labels, and every later gradient passes through that head, so nothing can be proved. A
hostile trunk chooses the features, and no average over honest runs says what it could then learn.

## The guarantee had holes between runs

Within a run it was sound: digests, refusals and a step's size all follow from the flipped labels. But
until 025b7ba a label was flipped if a coin, keyed by secret, seed and study number, fell below 1 / (1 +
e^ε).

- **Another ε showed labels for certain.** With the same coin, answers at ε = 1 and 2 differ only when
  the first is flipped and the second is not. Of 70,000 labels 15% differed, and for every one of those
  the second answer was true. `[start]` keeps the secret, so a user would have met this.
- **Another seed, or a study added to the list,** drew the coins afresh, so the ε's added up.
- A label corrected between runs is a case that the mend had to mind: with one coin for both values, an
  answer that changes is a true one.

Putting ε in the key would have cost ε₁ + ε₂. Instead the answers for all ε form a Markov chain, so any
number of runs cost the largest (025b7ba). Coins are keyed by the scan's pixels, the finding's name and
the label. That takes 1.6 ms a step. `tests/learning/test_privacy.py` measures the odds of each pair.

## A tenth is not the whole

We expected a tenth of the job to show the whole one's curve, a little lower. But ε = 2 costs 0.093
there, against 0.024 on the whole job, and the smallest site falls below training alone. At a quarter
it is just above. So the recommendation depends on the job's size.

The simulated runs were trained by a draft of this code, started before the attacks were written, and
attacked by 1fc43c4's. The benchmark at 2eee30b gave the same figures for ε = 1, to every printed digit.

## Fitting by likelihood

0.1 stretched each answer until its mean was the true label, and used the usual loss. That is unbiased, but for
a rare finding nearly every yes is a flip, and it pulls as hard as a true one. The likelihood of the answer
heeds a yes only as far as the scan makes it believable (973e4c8). The answers and ε are as they were. The
fit is a change of the logits before the loss, which is right only if each is the log odds of one finding. So a
network's own loss, which may be a softmax, still gets stretched targets.

On a tenth of the main job at ε = 2, likelihood alone gained 0.017 (seed 7).
[Damping and centring](many-sites.md), which were meant for staleness, gained about 0.05 more. On seed 123
and at the same staleness, ε = 2 cost the old rule 0.088, and now costs 0.032. On the whole job, eleven changes
to rates, momentum, decay and the head all gave 0.892 to 0.894 against 0.893, and a common start 0.896.

**A second head**, trained on true labels and kept at home, was tried in
[the quick simulation](many-sites.md) and not built. On the whole job it gained nothing at ε = 2 and 0.003 at
ε = 1. On a tenth it gained 0.014 at ε = 1, where a site still does better alone.

## The measurements before release 0.2

These figures are of 1230b6f, from `python -m benchmarks.privacy examples/alliance.toml`, with `--every 8` for a tenth of the
job and `--every 4` for a quarter. [The page on privacy](../docs/explanation/privacy.md) describes the attacks.

This is **a tenth of the main job**: every eighth hospital at its full size, 10,358 steps, simulated,
with one seed. The victim is the smallest, with 20,000 studies, which scores 0.828 alone. The attacks'
AUROCs are good to 0.008, and weigh findings by how common they are.

| ε for a finding | none | 4 | 3 | 2 | 1 |
|---|---|---|---|---|---|
| the model, mean of the sites | 0.892 | 0.890 | 0.883 | 0.860 | 0.756 |
| the model at the smallest site | 0.896 | 0.897 | 0.890 | 0.866 | 0.770 |
| norm | 0.769 | 0.741 | 0.724 | 0.698 | 0.667 |
| direction | 0.950 | 0.894 | 0.838 | 0.769 | 0.634 |
| clustering | 0.887 | 0.825 | 0.768 | 0.709 | 0.632 |
| regression | 0.957 | 0.913 | 0.861 | 0.791 | 0.660 |
| public head | 0.965 | 0.935 | 0.902 | 0.837 | 0.702 |
| **known head** | **1.000** | **0.983** | **0.954** | **0.881** | **0.731** |
| the strongest, with labels shuffled | 1.000 | 0.982 | 0.952 | 0.879 | 0.734 |
| *the bound* | 1 | 0.982 | 0.953 | 0.881 | 0.731 |
| the scans alone, as training goes | 0.871 | 0.864 | 0.851 | 0.825 | 0.748 |
| scans and gradients | 1.000 | 0.995 | 0.986 | 0.954 | 0.851 |

The strongest attack reaches the bound, so there is no slack in it. With the scans a trunk does better
than the bound, and better still if it keeps the activations until the model is trained.

**Noise is paid for in studies.** ε = 2 costs a tenth of the job 0.032, 0.042 and 0.026 on three seeds, and
the whole job 0.010, 0.013 and 0.009. At ε = 1 the whole job scores 0.855, and a tenth of it leaves the smallest
site worse off than alone.

| at ε = 2, simulated | mean | smallest site (0.828 alone) | known head | scans | scans and gradients |
|---|---|---|---|---|---|
| a tenth of the job | 0.860 | 0.866 | 0.881 | 0.825 | 0.954 |
| a quarter | 0.885 | 0.885 | 0.881 | 0.853 | 0.961 |
| **the whole** (mean 0.905 unprotected) | **0.896** | **0.906** | 0.881 | 0.882 | 0.968 |

On PneumoniaMNIST, with one finding and 4,708 studies, the mean is 0.939 unprotected, and 0.934, 0.924
and 0.877 at ε = 4, 2 and 1. There the scans give the labels away at 0.97 or more, whatever ε is.
