# Under `run`, `[start]` gave a retired hospital a new secret

**How it showed.** A hospital was retired from one run, and took part in the run that started from it. It had a new secret,
so with `label_epsilon` it would have added new noise to the same labels, although the guide says that such a run spends no
more ε. A hospital that sat a run out, or was admitted to the new run later, fared the same. The retired and the admitted
also lost their bottoms and heads without a word, even if the snapshot included them.

**Cause.** Secrets and parts were copied together, and only for the hospitals that the new job named and the earlier run had
not retired.

**Fix.** Every secret of the earlier run is copied, and so is every part of the snapshot. A retired hospital that has lost
its part starts afresh, with a warning.

**Test.** `tests/scans/test_inherited_models.py`: `test_a_retired_hospital_keeps_its_secret_and_what_it_has_of_the_snapshot` and
`test_a_hospital_that_is_admitted_later_has_its_secret_and_its_part`.

**Cost.** The new run's folder holds the secrets and parts of hospitals that its job does not name.
