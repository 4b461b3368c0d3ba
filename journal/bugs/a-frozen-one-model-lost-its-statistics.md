# A frozen one model lost its statistics

**Found by** a lead of an independent test. We found the cause in the code, and did not repeat the run.

**How it showed.** With `one_model`, `[start]` and all learning rates at 0, the score fell.

**Cause.** `[start]` pools BatchNorm's statistics anew, but the weights had been trained with the old ones, and could not adapt.

**Fix.** If the trunk's and the head's rates are both 0, the statistics stay as they are.

**Test.** `tests/learning/test_what_users_mean.py`.

**Cost.** None.
