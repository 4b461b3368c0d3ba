# After pruning, a kit's `replay` computed nothing and called wrong weights identical

**How it showed.** A hospital's sixth update was made wrong, in a job that prunes by itself. `replay KIT` exited with 0
and "identical, as far as this kit can show: 0 steps recomputed".

**Cause.** Replay began at the first checkpoint that was not pruned, which could be the last one, and its verdict did
not depend on where it began.

**Fix.** A replay that does not reach back to the seed names the steps that it left out, prints no `replayed` digest and
exits with status 3. A kit keeps how far its replays have come (`audit/replay/progress.py`), so a kit that replays
before each pruning still covers every step from the seed. [A kit that does not has given
that up](pruned-steps-cannot-be-replayed.md).

**Test.** `tests/audit/test_unchecked.py`,
`test_pruned_steps_are_identical_only_if_an_earlier_replay_has_computed_them`.

**Cost.** `replay` of a pruned kit no longer exits with 0 by default. A hospital's kit holds one more copy of its
weights, in `replayed/`.

An earlier replay also vouched for a trunk's part, or a hospital's statistics, that were filed only after it had run.
The kit now notes how much of the log it has compared, and a later replay that begins past such a snapshot names it as
not checked. `test_an_earlier_replay_vouches_for_no_part_that_was_filed_after_it` in
`tests/audit/test_passing_faults.py` shows that for the trunk's part.
