"""Chooses the best epoch of a run, for a job with `training.keep_best`.

The log marks a snapshot as each epoch ends. Every hospital scores it, and those whose policy allows
share that `Score`. Sites differ, so only the same sites' scores can be compared: an epoch is
*judged* once all who have ever shared have scored it. The best has the best mean, and is the
earliest of its equals. All this follows from the log, so every reader finds the same epoch.
"""

from splitledger.protocol.snapshots import Snapshot


def judge(snapshots: list[Snapshot], retired: list[str], higher_is_better: bool) -> int:
    """Sets `is_best`, and returns how many later epochs have been judged no better."""
    sharers = {hospital for each in snapshots for hospital in each.scores} - set(retired)
    judged = [each for each in snapshots if sharers and sharers <= each.scores.keys()]
    if not judged:
        return 0
    totals = [sum(each.scores[hospital] for hospital in sharers) for each in judged]
    best = totals.index(max(totals) if higher_is_better else min(totals))
    for each in snapshots:
        each.is_best = each is judged[best]
    return len(judged) - 1 - best
