# `serve` evaluated a model outside the hospital's hours

**How it showed.** An independent test of the hospital's client found activations in the egress record six hours before the hours began.

**Cause.** `serve` ran `evaluate`, which ignores the hours as a typed command does.

**Fix.** It waits for the hours, and ends an evaluation that outlasts them.

**Test.** `test_serve_evaluates_only_within_the_hours` in `tests/hospital/test_own_limits.py`.

**Cost.** The evaluation is shared later. One that is cut short begins again.
