# Measuring what leaks

**The problem.** A trunk server is sent activations and gradients, and can work out scans and labels from
them. A hospital should be able to see how much, on its own studies, and we wanted a defence for scans.

**The decision.** `splitledger leakage` computes again exactly what the servers received in a hospital's
first steps, and attacks that (a7c1adb). The defence is noise on the scan (025b7ba), which turned out poor
and is off by default. [Privacy](../docs/explanation/privacy.md) has the results and the commands. The attacks' drafts
were not committed, except where one is named.

## Getting what a trunk received

Servers keep no activations or feature gradients, so they must be computed again.

| | |
|---|---|
| replay it all | 100,000 steps at 66 ms: two core-hours |
| push batches through the final weights | quick, but no trunk ever received those bits, and nothing can check them |
| steps drawn from all over the run | each needs its hospital's weights, and so all that hospital's earlier steps |
| **follow the smallest hospitals from their first step** | the trunk's versions come from the stored sums, at 20 ms a round, and both digests of each step are checked |

By those costs, 320 steps of the main job and the 1,600 rounds that they span take about a minute.

## Which number the bound is a bound on

The first public-head attack solved for the label, which is the head's prediction less the error in
the gradient. At ε = 1 a small test gave 0.809, against a bound of 0.731. Nothing was broken: with a head
that is not quite right, its own reading of the scan stays in the answer. Now only the exact head is
solved for labels, the attacks that read the scan are reported apart, and every attack is run again with
labels shuffled among the scans, where the bound holds without any condition. We considered comparing
only studies that the model scores alike, but a good model leaves few such pairs.

We took the known head for a ceiling that no real trunk reaches. It is not: a head starts from the public
seed, so the first gradient gives the labels, those give the head's update, and so on. A test follows a
head that way for 20 steps and ends with the same bits.

## Imitating a secret bottom

We expected to need the trunk and labelled scans, to train an imitation as a member would. Matching the
mean and covariances of 128 overheard activations is enough, in about ten seconds. The imitation's filters
are not even like the real ones (cosine 0.28), yet a decoder trained on it gives a likeness of 0.98.

- At first it failed on young bottoms (likeness 0.35 and 0.87 for two seeds), whose weights are no larger
  than its steps were. With smaller steps and activations scaled to one size, 0.94 and 0.95. That cost
  detail on a trained bottom (0.82 to 0.56 on PneumoniaMNIST), so the figures are floors.
- It still varies with the secret. On bottoms seven steps old, 24 secrets gave 0.92 to 0.97, but one run
  of the tests met 0.76. That run was not kept, so the cause is unknown. The test now fixes the secret.
- Fifty steps of L-BFGS (a7c1adb) invert a young bottom exactly, and a trained one only to 0.91, since 78%
  of its activations are zero. Three hundred (1fc43c4) give 0.999.
- Exact inversion under noise returns the noisy scan, with a likeness of 0.58 at σ = 0.5. That flattered
  the defence: Wiener's filter makes it 0.97.

## A defence for scans

Noise goes on the scan, and not on the activations. Noise there that is drawn afresh can be averaged over
retries, which a server can force; if it is fixed, two passes with different weights can be subtracted.
And a bottom can learn to outgrow it. That is an argument, and was not measured. Noise on the scan holds
for any network, and costs 4 ms a step.

It is a poor defence. At σ = 0.5 the synthetic job loses 0.092, and every recovered scan is still matched
to its original. A diagnosis needs much the same parts of a picture as recognising it does. It stays, off
by default, because it cost only 0.005 on PneumoniaMNIST, and halved the detail that a leaked bottom gives.

## The measurements before release 0.2

These figures are of 1230b6f, from `python -m benchmarks.privacy` with `examples/alliance.toml --every 8` and with
`examples/pneumonia.toml`. σ is `scan_noise`.

*Likeness* is the correlation with the true scan, leaving out what all scans share. *Detail* is the same
for all that is finer than 9 pixels. *Matched* is the share that are most like their own of 128 scans.

| σ | model | known bottom: likeness | detail | secret bottom: likeness | detail | matched |
|---|---|---|---|---|---|---|
| a tenth of the main job: none | 0.892 | 1.00 | 1.00 | 0.93 | 0.76 | all |
| 0.25 | 0.832 | 0.96 | 0.82 | 0.94 | 0.76 | all |
| 0.5 | 0.789 | 0.93 | 0.72 | 0.91 | 0.68 | all |
| 1 | 0.756 | 0.86 | 0.57 | 0.86 | 0.58 | all |
| PneumoniaMNIST: none | 0.939 | 1.00 | 1.00 | 0.98 | 0.60 | all |
| 0.5 | 0.921 | 0.97 | 0.52 | 0.97 | 0.51 | all |
| 2 | 0.892 | 0.88 | 0.33 | 0.87 | 0.26 | all |
