# Validation studies passed for the test

**How it showed.** An independent test of a study found it. `evaluate MODEL --record` scored all 64 validation studies of another hospital as test
studies. An earlier run's validation patients could also test a job with `[start]`.

**Cause.** Only the marks of trained studies went to other hospitals, and nothing read the inherited marks of validation.

**Fix.** Both kinds of mark go everywhere. A marked test study that validated the starting weights is refused, and a drawn one is left out, so no
training changes. On one machine, a test is refused if another hospital trained or validated on its pictures, and `run` warns of such validation
studies.

**Test.** `tests/evaluation/test_held_baselines.py`: `test_validation_studies_never_pass_for_a_later_test`,
`test_a_picture_that_another_site_has_used_is_no_test` and `test_a_run_is_told_of_a_held_out_picture_that_another_site_trains_on`.

**Cost.** `evaluate` reads the records of all of a run's hospitals.
