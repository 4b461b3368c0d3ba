# A finished model stayed in its mirror if the hospital had added studies, and lost its whole disk

**How it showed.** A tester of the core found it, as a twin of [a changed study](a-changed-study-kept-a-model-in-its-mirror.md).
A hospital added 40 studies for its next job, and then lost `nodes/` and `jobs/`. `serve` said that the finished job had
186 studies and the hospital 222, and never restored the model.

**Cause.** The hospital fell back on copying only after a `BadInputError`. With the fingerprint gone, it was the log that
showed the studies to differ, and that is a `FatalError`.

**Fix.** Another count and another result of a saved step are an `OtherStudiesError`, after which it copies too.

**Test.** `tests/scans/test_restoring.py`:
`test_a_slow_mirror_restores_a_model_whose_studies_have_changed_and_lost_their_record`.

**Cost.** With a mirror that hangs, those two errors come up to 64 s later.

**Tried and failed.** Nothing.
