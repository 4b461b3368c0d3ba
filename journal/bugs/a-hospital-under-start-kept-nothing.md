# `start` did not write a failed job's mirror again

**Found by.** An independent test of the hospital.

**How it showed.** A cancelled job's mirror was lost. `start` exited with "The job has failed", and left the mirror
empty. A lost state disk then ended the hospital's part in the pruned job.

**Cause.** `start` raised its error before any upkeep, and had none for later jobs. Even `serve` did not keep a job from
which the hospital had been retired or left out.

**Fix.** A hospital keeps every job that it was in and does not train. `start` notes why it is to exit, and exits once
each job is checked, or has failed to be repaired. In that case its status is 1.

**Test.** `tests/installation/test_upkeep.py`, `test_a_hospital_repairs_every_job_before_it_exits`, which crosses both
commands with nine endings, for the first and for a later job.

**Cost.** `start` takes some seconds longer to say that its job has failed.
