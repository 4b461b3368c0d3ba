# A user's optimiser trained nothing, or forgot its count of steps

**How it showed.** A tester of the hospital's side found it. An optimiser that assigned to `weight.data` never moved a
weight, and the AUROC stayed at 0.52. One that counted its steps in a group took every step for the first, and reached
0.71 instead of 1.00. Neither got a warning.

**Cause.** The optimiser is made afresh for each step. Only the weights' own memory and each weight's state were taken
back, and the test before training compared that way only with itself.

**Fix.** A step also takes back a replaced `data`, and the tensors in the groups and at the top of the state. The test
before training compares two steps with those of an optimiser that lives on, and refuses one that keeps anything else.

**Test.** `tests/learning/test_users_habits.py`: `test_an_optimiser_takes_the_steps_that_it_takes_in_plain_pytorch` and
`test_what_would_be_lost_between_steps_is_refused`.

**Cost.** The test before training takes two more steps with each such optimiser. An optimiser that counts in a plain
Python number is refused.
