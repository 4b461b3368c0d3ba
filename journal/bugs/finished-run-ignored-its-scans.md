# `run` reported an old result for other scans, or for another starting run

**How it showed.** With another window and another meaning of its labels, a finished run printed its old score and
rewrote its job file. Another `start.run` of the same name was accepted too.

**Cause.** A job's identity has no `[scans]`, and has only the base name of `start.run`.

**Fix.** The logbook has both, and `cluster/resuming.py` compares them. If a finished run is given another folder, the
studies there are held to the fingerprint.

**Test.** `tests/scans/test_resuming.py`: `test_a_run_is_not_resumed_with_other_settings_for_its_scans`,
`test_a_finished_run_can_be_told_where_its_scans_are_but_not_given_others`,
`test_a_run_is_not_resumed_from_another_run_of_the_same_name`.

**Cost.** The logbook has two more fields.
