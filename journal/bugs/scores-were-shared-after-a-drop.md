# Scores were shared after a held-out patient had been dropped

**How it showed.** An independent test of the hospital's client saw further scores in the servers' log, in a job without `keep_best`.

**Cause.** The held-out studies were noted only before a score that counts towards the best epoch. `evaluate` had no such guard.

**Fix.** They are noted before any score or evaluation is shared, and neither is shared once they differ. If the note is missing although the records
have a shared score, the studies of the last `Join` stand for it.

**Test.** `test_no_figure_is_shared_once_the_studies_of_an_earlier_one_have_changed` in `tests/scans/test_drop_command.py`.

**Cost.** `evaluate` lists the studies once more before it shares.
