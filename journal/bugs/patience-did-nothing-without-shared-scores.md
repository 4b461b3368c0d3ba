# Across machines, `patience` and `keep_best` did nothing, and the operator was not told

**How it showed.** A review of the defaults provisioned a job with `patience`. No hospital shares its scores by default,
so the run trained every epoch, and its result was the last. Only each hospital's log said so. `run` and a trial share
scores, which hid it.

**Cause.** A policy is the hospital's own, so the operator's commands cannot see it.

**Fix.** `provision`, `submit`, `preflight` and the review of a job say what the two keys need, and `status` names the
hospitals that withhold their scores. The first party to know that all do is the log, as they answer for the first
epoch. Under rules 2 it then pauses the run, once. No work is lost, since a hospital that begins to share also shares its
earlier epochs. The operator resumes the run, with or without scores.

We rejected three other ways to refuse. `provision` and `submit` would have to guess the policies. An approval cannot
carry the answer, as it is signed and the first job has none. To stop the run would be final. Nor does the log resume by
itself, because it could then undo a `pause` that the operator has given meanwhile.

**Test.** `tests/alliance/test_sharing_scores.py`, and `test_a_run_pauses_once_if_no_hospital_shares_its_scores` in
`tests/protocol/test_epochs.py`.

**Cost.** Under `serve`, the paused job holds the queue until the operator resumes or cancels it.
