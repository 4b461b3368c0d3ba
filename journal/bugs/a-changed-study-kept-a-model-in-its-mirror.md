# A changed study kept a finished model from coming back from its mirror

**How it showed.** A job finished, and the hospital corrected a label for the next one. After a lost state disk, `serve`
said that the job failed there, and did not restore the model.

**Cause.** The hospital opened its studies and held them to the fingerprint before it looked at its mirror.

**Fix.** If the studies are refused, the hospital still mends its state folder and its mirror from each other, which
needs only its secret. For a job that has ended under `serve`, a whole model is a success. `start` still reports the
changed studies afterwards.

**Test.** `tests/scans/test_restoring.py`: `test_a_finished_model_comes_back_from_its_mirror_after_a_study_has_changed`.

**Cost.** Scores that were on the lost disk are not computed again. With a mirror that hangs, such an error comes up to
64 s later.
