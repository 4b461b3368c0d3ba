# A hospital's `replay` sent batches that the hospital had never trained

**How it showed.** `replay` took a saved step with a false signature through the trunk. A lying server could so get some
batches from a hospital that had withdrawn from the job before them.

**Cause.** `replay` stopped sending only after the first step had given another gradient.

**Fix.** It checks the hospital's own signature first, and counts a forged step as one that differs.

**Test.** `tests/audit/test_hostile_feed.py`: `test_replay_sends_no_batch_whose_step_the_hospital_never_signed`.

**Cost.** One signature for each step that is replayed.
