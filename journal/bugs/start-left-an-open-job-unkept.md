# Under `start`, a hospital neither trained nor kept a later job that was open

**Found by.** An independent test of faults under load.

**How it showed.** A hospital's mirror was replaced while a pruned job was paused. `start` filled the mirror for the first
job alone, and exited with 0. The next loss of the state disk was final.

**Cause.** A hospital kept every job but the one that it trains. Under `start` it trains no later job, but took an open one
for its own all the same. Our first table of a job's states had copied that mistake.

**Fix.** One function says whether the hospital trains a job, and knows the command. Every other job is kept. A trunk server
has no such fault, as it runs its share of every open job.

**Test.** `test_in_every_state_a_job_is_kept_and_can_go_on_or_end` in `tests/installation/test_every_state.py`.

**Cost.** None.
