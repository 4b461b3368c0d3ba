# A model that came back from the mirror predicted with another window

**How it showed.** A tester of the fix for [a later job's window](predict-used-a-later-jobs-window.md) found it. A
hospital changed its window, and lost `nodes/` and `jobs/`. Its model was restored from the mirror, and then called 100
of 100 scans positive, where it had called 44.

**Cause.** The window was only in `studies.sides`, which the mirror lacks.

**Fix.** The checkpoint has the window too, and `predict` reads it there if that record is missing.

**Test.** `tests/scans/test_restoring.py`: `test_a_model_that_comes_back_without_its_record_keeps_its_window`.

**Cost.** A hospital's checkpoint has one more field.
