# A trunk that is always finite

**The problem.** A review put NaN into a trunk with BatchNorm for good, with five steps from one hospital. Their
gradients were so large that the steps got weights below 10⁻⁴⁶. A round of only such steps divided its sum of
statistics by that weight, which is 0 / 0 in float32. Every pass had been checked, but no round was. Honest
hospitals then stopped and blamed their own studies, and `verify` passed.

**The decision** (2b4cf04). `Trunk.advance` is the only place that makes a version. It looks at its own result, and
at the weights that would be served from it. If any number is not finite, the round is *skipped*: the version has
the weights and the optimiser of the one before. This is a function of the round's inputs, so it needs no entry,
and every server and every replay agrees. The state counts its skipped rounds, and `verify` notes them, so that a
trunk which never learns does not pass in silence.

## Options

The others were reasoned through, and not built.

| option | verdict |
|---|---|
| Mend the division | Done too, but it covers one cause. A sum of 10³⁰ overflowed Adam's squares, and a user's optimiser may do anything. |
| Refuse the round, or raise an error | Its steps are saved already, so every coordinator would try the same round for ever. |
| Keep the old value only where the new one is not finite | The weights and the optimiser's state would no longer belong together. |
| Check before a step is saved | A step's effect depends on the round and the state that it will meet. |
| **Skip the round** | Chosen. It costs the trunk one update. Mixed-precision training treats an overflow in the same way. |

With the review's attack on real processes, 216 hostile steps with a weight of 2 × 10⁻⁴⁹ were saved, and the three
honest hospitals finished.

## A trunk that is finite and useless

**Huge weights.** Muon and Adam move a weight by a bounded step, and SGD by a multiple of the bound on a gradient's
norm. That bound followed the median of the sites that had trained. So a site that began first could nearly double the
bound with each of its steps, and reach 10¹⁹ in about 60. Sites that have not begun now vote against any bound above
100. An alliance whose honest norms are larger gives its steps less weight until more than half of its sites have begun.

**Huge running statistics** stop no training, because a training pass does not read them. They fade as honest steps
are applied: `tests/learning/test_finite.py` starts from 9 × 10¹⁸. But they can spoil scoring and a snapshot, and
**that is not mended**. We thought of a second bound, on the norm of a step's statistics. It fails, because activations
of zero drive every variance to zero with a small norm, and because the site that trains last has the last word
under any rule that blends steps. A real defence needs statistics for each site and their median, which would change
what every round adds up. [The threat model](../docs/explanation/privacy.md#a-hostile-hospital) says what is left open.

**Blame.** A learning rate that is too high can still make every pass overflow. A hospital whose batch has failed
three times now runs that batch on its first weights and with no trunk. It names its studies only if that fails too.
