# A new total of ε did not stop the first job

**Found by.** An independent test of the queue, by reading.

**How it showed.** A hospital trained the first job with ε = 1, and had approved another with ε = 1. It set
`max_total_label_epsilon = 1.5`, and the first job trained on.

**Cause.** Only a later job's process ended to have a new total checked.

**Fix.** So does the first job's process, under `start` and `serve`.

**Test.** `test_a_new_total_stops_the_first_job_if_another_has_taken_its_share` in `tests/boundary/test_gate.py`, on real
processes.

**Cost.** The process starts again once when the total is edited.
