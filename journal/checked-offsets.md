# What a head gives, and offsets that are checked

## The problem

Everything took a head's outputs for logits, unless the loss raised an error. A model that ended with a sigmoid got a second one, and
[settling](settling.md) wrecked models that had not drifted: Dice fell from 0.92 to 0, and a classifier went from 155 pneumonias to none.

## Telling what a head gives

| Option | Verdict |
|---|---|
| Look at the last layer, or at autograd's last node | Not built. It is a list of names, and misses `(1 + tanh(x / 2)) / 2` or a mean over views. |
| See how the loss takes shifted outputs | This was the fault. A hand-written loss raises no error. |
| Ask for a key in every job | Not built. It would break programs that work. |
| **Try the head with weights far from the usual ones, and look at its bounds** | Chosen. `network.outputs` decides the rare case that this cannot tell. |

Training and `eval` mode are tried apart, as some models apply their softmax only in `eval`. The last activation is then undone, so all
later code has logits. The first plan was to give such heads no offsets. But an early finisher would then drift, and once the activation is
undone the offsets cost no further code. A float32 probability of 1 becomes a logit of 17.3, so it ties as it does in plain PyTorch.

## Keeping an offset

Weighing a mask's loss by studies instead of pixels was rejected on paper: a study's slope is then about 0.01, and the square of the
offset would prevent any cure. A check of the loss on other studies is not enough either, because a Dice loss really is lower once a rare
structure is erased. So each half of the studies judges the other half's offsets by the task's metric too. The halves are fitted without
the price of chance, which all the studies have paid already.

With the task's own loss, a drifted model whose tumour is in one study of four was not cured (`tests/learning/test_drift.py`). A
segmentation therefore also tries offsets that plain cross-entropy fits. Large masks are thinned to a grid, so 32 studies count in place
of the two that fitted into 64 MiB. A hospital holds their features meanwhile: up to 512 MiB, or those of 8 studies if that is more.

Stored offsets cannot be checked, as `export` may have no studies. They are dropped for heads that give no logits, and for masks if fewer
than 32 studies fitted them or two differ by more than 4. That bound is a judgement: the harmful ones that were seen differed by 12 to 82.
A stored segmentation that had drifted further loses its cure, and is scored as it was trained.
