# A later job's window kept an earlier model from being replayed or evaluated

**How it showed.** A tester of earlier fixes found it. A hospital changed `scans.window` for a later job. `replay` and
`evaluate` of a finished job then refused its untouched studies as changed.

**Cause.** Only [the rebuild](a-later-jobs-window-stopped-a-rebuild.md) and `predict` used the recorded window.

**Fix.** The commands that check a run read its studies with that window too.

**Test.** `tests/scans/test_restoring.py`: `test_a_model_is_checked_after_the_window_was_set_for_a_later_job`.

**Cost.** None.
