# Three splits

## The problem

A study had two sides: trained on, or held out. A researcher's table had three, so its 200 test studies joined the 150 validation studies in
choosing the best epoch. The way round that was `scans.only`, which turned off the check for patients on both sides, and then an export and
a TOML file for each hospital. The shortcut of evaluating the export on the whole folder gave an AUROC of 0.980 where the test's was 0.901.

## The design

"Held out" now means validation, and everything that used the held-out studies still does. The test split is a third thing that no node
has. Only `evaluate --split test` calls `OwnStudies.turn_to_the_test`, which puts the test studies in the place of the held-out ones in that
one process. So the step, the log, the scores and the wire know nothing of it, and `results/evaluation/site.py` gives each study's
predictions for either split in one way.

| Question | Options | Chosen, and why |
|---|---|---|
| When are marked test scans decoded? | With the others, or at the evaluation | At the evaluation. A test set may then be locked away or unfinished during training. Patients are still compared at once, by the table. A copy under another ID is found only later, but before any figure, and its fix needs no training. |
| A table has `train` and `test`, but no `val` | Score on `test`, refuse, or draw | Draw validation from the `train` rows. Scoring on the test is the fault itself, and to refuse would stop the commonest table. |
| Where does a drawn test lie among the lots? | Just above validation, or at the top | At the top, so that tuning `held_out_share` moves no test patient. |
| How does a job remember a drawn test? | A new field of the record, or a new kind of mark | A new kind among the held-out marks. A new field would change the bytes of every stored record, which mirrors compare. |
| Is the test's evaluation shared? | A new kind of entry, or not | Not. The log has one evaluation for each hospital and snapshot, and a test's would displace the validation's. |
| `test_share` beside marked validation rows | Draw from the `train` rows, or refuse | Refuse. A draw links doubtful IDs and a hospital's own division must not, so a mixture would need a third rule. |
| `holdout` beside `val` | Validation, test, or refuse | Refuse. Alone, the word has always meant validation here. Beside `val` it probably means the test. |
| `data.npz` | Always its validation split, or only where an epoch is chosen | Only there. Without `keep_best` nothing is chosen, and published figures are on the test split. |

The marks are checked by a second `Relations`, over the read and the unread studies. The draw has its own, without the test studies, so
reading the test can never change which studies are trained on.

A hospital rewrites its record at each start. The record keeps every study that was ever held out in the job, or validation rows could be
marked `test` after they had chosen the epoch.

## Left open

Without `--record`, `evaluate MODEL` compares the unread training rows by ID and by their files' bytes, but does not decode them.
