# A hospital that waited for its mirror was retired as absent

**How it showed.** After a lost state disk, a hospital ran and said that it waited for its mirror. It was retired for
good after `retire_after_s`.

**Cause.** Only a request for news counts as being there, and the hospital made none while it waited.

**Fix.** It asks for news once a second during such a wait.

**Test.** `tests/simulation/test_mirror_losses.py`:
`test_a_hospital_that_waits_for_its_mirror_is_not_retired_as_absent`.

**Cost.** A job now waits for such a hospital until its mirror returns or an operator retires it.
