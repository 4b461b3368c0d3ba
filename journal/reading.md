# What the literature means for us

**The problem.** Before fixing the protocol, we needed to know what U-shaped split learning is known to
hide, and what it does not.

**The decision.** Treat activations as patient data, protect labels by randomising them once, and let the
trunk learn in rounds that wait for nobody (516502d).

**How much was read:** the abstract of each paper below, and the opening of the introduction for
2102.08504, 2203.05222 and 2310.10483. The full texts were out of reach, so no proof, table or
experimental set-up was checked, and every number quoted is the authors' own claim. Papers are named by
their arXiv numbers.

## The shape

| paper | what it says | what we take from it |
|---|---|---|
| 1812.00564, Vepakomma et al. | Proposes split learning for health, with a variant in which labels are never shared. | That variant is our U. It makes a step two round trips, with the trunk holding its activations in between, which is why a server needs a memory budget and a lease. |
| 2109.09246, multi-head split learning | Never synchronising the clients' layers costs 1–2% of accuracy on MNIST, dealt evenly. | Bottoms and heads can stay private. But our bar is tighter than that, and our sites are uneven and start from different weights, so it had to be measured: see [update-rule.md](update-rule.md). |
| 2112.05929, SGLR | With many clients, the server and the clients need separate rates. It also sends every client the same averaged gradient. | We keep a rate for each part: a trunk version sees a round of batches, a bottom one. We do not average at the cut, which would send one hospital a function of another's labels and make each wait for the rest. |
| 2106.06639, FedBuff | Clients run asynchronously, and the server updates once K contributions have come, whoever sent them. | This is our round. It is what keeps a stalled hospital from holding up the others. |

## Labels leak through the gradient

| paper | what it says |
|---|---|
| 2102.08504, Li et al. | The norm or the direction of a gradient gives the label away. Marvell shapes noise against the worst such attacker. |
| 2112.01299, ExPLoit | Fitting labels and a stand-in for the hidden layers to the observed gradients recovers up to 99.96% of labels. |
| 2203.05222, Liu et al. | Similarity between gradients, or between activations, recovers nearly all labels, at inference too, and is claimed to survive Marvell and label differential privacy. |
| 2203.02073, TPSL | Perturbs gradients so that the whole transcript, not only the final model, is differentially private. |

- Keeping labels at home is not the same as hiding them. The boundary promise is about what is sent,
  and the docs must not let it be read as more.
- Hiding the head is no defence (ExPLoit and UnSplit do without it), so heads start from the public
  seed, which helps accuracy.
- The guarantee must cover the transcript. Randomising each label once, before anything is computed
  from it, does that for retries, later epochs, replay and rebuilds alike. Fresh noise on each
  gradient would be spent again by every retry. So `label_epsilon` is randomised response, fixed for
  each study by the hospital's secret.
- No protection of labels can hide what the scan itself shows. A trunk that has learned to find an
  effusion can find it in the activations. A measure of leakage has to tell the two apart.

## Scans leak through the activations

| paper | what it says |
|---|---|
| 2108.09033, UnSplit | A server that knows only the architecture recovers inputs and a working copy of the client's layers, and the labels too if only the last layer is hidden. |
| 2310.10483, SDAR | A passive server with similar data of its own learns a decodable imitation of the client's layers. In the U shape it recovers images, and over 98% of CIFAR-10's labels. |
| 2012.02670, Pasquini et al. | A malicious server can send gradients that steer the client's layers towards a form that it can invert. |

- Our bottom is one convolution whose output is eight times the size of its input: an easier target
  than the deep cuts that SDAR breaks. Starting it from a secret stops the exact least-squares
  inversion, and only raises the cost of a learned one.
- So activations are patient data. They travel under mutual TLS and never touch a trunk disk, and
  replay regenerates them instead of storing them.
- Whoever runs the trunk servers must be trusted not to attack the scans. Replay can show afterwards
  that a gradient was not the honest one; it cannot undo what was seen.
