# `replay` and `egress` called sound runs wrong

**How it showed.** With no fault, exit status 1 came from a retired hospital's `replay`, from `egress` of a hospital
that had never started, and from a live `replay` that pruning overtook. A live `replay` could also start from a snapshot
that was newer than the log that it had read.

**Cause.** The commands had only two results, so whatever kept a check from its end counted as a broken promise.

**Fix.** Such errors now give exit status 3. When a sum is missing, the operator asks the servers again what is pruned,
and starts later. The sum counts as lost only if it is not pruned and every server answers. A missing egress record is
an empty one if the log has no `Join` of that hospital. A hospital starts only from snapshots that are no newer than the
checkpoint that it read before the log.

**Test.** `tests/audit/test_unchecked.py`, `test_a_replay_that_pruning_overtakes_begins_later` and
`test_a_retired_hospital_replays_its_kit`. `tests/audit/test_egress.py`,
`test_only_the_log_shows_that_a_hospital_without_a_record_never_started`. `tests/audit/test_forgeries.py`,
`test_a_live_replay_starts_from_no_snapshot_that_is_newer_than_what_it_has_read`.

**Cost.** Scripts must expect exit status 3. A retired hospital could replay its kit [only later](a-retired-hospital-was-not-helped.md).
