# A loss that wrote to its arguments changed the held-out labels

**How it showed.** A tester of the hospital's side found it. A user's loss set the unknown labels to 0 in place, and
then masked them. The report and `evaluate` gave an AUROC of 0.836, where the true one was 1.000.

**Cause.** The metrics were computed from the same tensors that the loss had been given.

**Fix.** The loss is given copies when studies are scored.

**Test.** `tests/learning/test_users_habits.py`:
`test_a_loss_that_writes_to_its_arguments_changes_no_label_and_no_prediction`.

**Cost.** None.
