# `run` reported an old result for other scans, or for another starting run

**How it showed.** With another window and another meaning of its labels, a finished run printed its old score and
rewrote its job file. Another `start.run` of the same name was accepted too.

**Cause.** A job's identity has no `[scans]`, and has only the base name of `start.run`.

**Fix.** The logbook has both, and `cluster/resuming.py` compares them. Whenever `run` is given a finished run, each
hospital's studies are held to its fingerprint, and its held-out studies to a digest in its record of sides. So an edit
in place is noticed too. A retired hospital's studies may differ.

**Test.** `tests/scans/test_resuming.py`: `test_a_run_is_not_resumed_with_other_settings_for_its_scans`,
`test_a_finished_run_can_be_told_where_its_scans_are_but_not_given_others`,
`test_a_finished_run_gives_no_report_for_studies_that_were_edited_in_place`,
`test_a_run_is_not_resumed_from_another_run_of_the_same_name`.

**Cost.** The logbook has two more fields, and the record has one. `run` on a finished run opens the studies again.
