# `prune --yes` pruned for a hospital that had no mirror

**How it showed.** A review of the defaults ran `prune --yes`, which warned and pruned. One hospital then lost its state
folder, and its model could not be rebuilt. Automatic pruning needs `disks.prune_unmirrored` for the same.

**Cause.** The log waited only for hospitals that had told of a mirror, and the operator's `--yes` spoke for the rest.

**Fix.** A hospital without a mirror signs a `Waive` only if its own job file has `prune_unmirrored`. The log now notes
that as its consent, until it next joins, and `prune` refuses without it. The key no longer needs `history_mib`. In the
folder of a `run` the one job file is every hospital's own, so it is enough there, also once the run has finished.

The command checks this, and the rule for a `Prune` entry is unchanged, so stored logs read as before. A hospital that
takes its consent back between the check and the entry is no worse off than one that does so just after the entry. We
also considered going by the versions that a hospital still needs, as automatic pruning does. A hospital always keeps
the version that its last step read, so a paused run with full disks could then have been impossible to prune.

The claim about the time between the check and the entry was too hopeful, and [the log now checks too](a-join-overtook-an-order-to-prune.md).

**Test.** `test_the_operators_job_file_cannot_consent_to_pruning_for_a_hospital` in `tests/audit/test_unchecked.py`, and
`test_unmirrored_history_is_pruned_only_with_consent_also_once_finished` in `tests/faults/test_mirrors.py`.

**Cost.** One more entry each time that a consenting hospital starts.
