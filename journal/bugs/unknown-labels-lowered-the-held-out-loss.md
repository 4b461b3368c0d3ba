# Unknown labels lowered the held-out loss

**How it showed.** A tester of the hospital's side found it. With 96 of 128 held-out labels blank, the loss was reported
as 0.166. The loss of the 32 known labels was 0.664.

**Cause.** Each batch's loss counted by its studies, and a batch with no known label has a loss of 0.

**Fix.** Each batch's loss counts by its known labels.

**Test.** `tests/learning/test_users_habits.py`: `test_the_held_out_loss_is_the_mean_over_the_known_labels`.

**Cost.** None.
