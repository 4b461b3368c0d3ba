# The one model was exported without its window

**How it showed.** A job with `network.one_model` and `scans.window` was exported with no window, from a run's folder and from an
operator's. `predict`, `evaluate` and `calibrate` then read every scan through its header's window, without a word.

**Cause.** The export took the window from the operator's node file, which has no `[scans]`. `submit` also drops the job's `[scans]`, and
nothing compared the hospitals' own windows with each other.

**Fix.** The job has `data.window`, which it takes from its `scans.window`, and which travels with it. A hospital whose window differs
refuses to train. The job does not set the hospital's window, because no job may change a hospital's `[scans]`. Hospitals do not report
their windows either, as that would take a new entry in the log.

**Test.** `tests/evaluation/test_one_window.py`.

**Cost.** A hospital whose window only corrects its own files, such as twelve bits stored in sixteen, must set `scans.allow_other_window`.
