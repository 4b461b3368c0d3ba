# Missing labels under label protection

**The problem.** A missing label had a gradient of exactly zero. On a table like CheXpert's, a server reached an AUROC of 0.948 at
ε = 1, against the promised 0.731.

| Option | Why it won or lost |
|---|---|
| Refuse a table with blanks | The refusal itself tells of a label, and labels that are truly unknown would have no way out. |
| Make "missing" a third answer | At ε = 2 it drops 11% of the labels of a table without any blank, and still needs the share that is missing. |
| A fair draw for each missing label | It is private, but with half of the labels missing, a prevalence of 0.2 is learnt as 0.35. |
| A fair draw, and a noisy count to undo its pull | Chosen. The test learns 0.2 again, to within 0.08. A table without blanks keeps its answers. |

Only the last was built. The other figures are arithmetic. `learning/protection.py` has the argument for the privacy.

**Costs.** The draws add noise. The count's noise has a scale of 2.6 labels at ε = 1, so fewer than about 32 missing labels are not
corrected for, and a finding with fewer than about 21 known labels among many missing ones is not trained.

**Corrections.** Saved steps depend on the count and on the ranks of copies. A hospital therefore keeps both beside its fingerprint,
as its first start found them. If that file is lost, they are counted again, which gives the same unless a correction has changed them.

**The head.** A server can follow the head's weights from the seed. They are a function of what the server has received, so they
tell it nothing beyond ε. A private start would not hide them, as each gradient is a combination of the head's rows. This is an
argument, and was not measured.
