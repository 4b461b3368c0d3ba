"""Chooses the best epoch of a run, for a job with `training.keep_best`.

The log marks a snapshot when the last hospital ends an epoch. If a hospital is absent while those
with most of the steps train on, the log takes a few *spare* snapshots, which end no epoch and only
keep those hospitals' weights. Once the absence is long, the epochs that the absent hospital has yet
to end would be those epochs only in name. The log then gives the others' epoch to such a snapshot,
and notes who is *behind*. That epoch counts only if they are retired.

No snapshot can part steps that share a sum, so a server puts at most one epoch of a hospital in a
group. The log would mark only the last of several.

Every hospital answers for each snapshot with a `Score` or with a `NoScore`. Silence says nothing,
so an epoch is *judged* only once all have answered. Retired hospitals are left out, and so are the
epochs before a hospital was admitted, as it has no part in their snapshots.

Sites differ, so only the same sites' scores can be compared. A hospital *counts* if it has shared
a score and has withheld none, and an epoch in which such a hospital has failed cannot be the best.
A score on other held-out studies than the hospital's first score is taken as withheld. The best has
the best mean, and is the earliest of its equals. All this follows from the log, so every reader
finds the same epoch. Epochs after the one at which the patience ran out do not count, as only the
delay of the scores has let them be trained.
"""

import bisect
import itertools
import math
from collections.abc import Collection

import msgspec

from splitledger.protocol.accounts import Batches
from splitledger.protocol.entries import NoScore, Score
from splitledger.protocol.snapshots import Snapshot

# An epoch that passes without a hospital is marked once most of the job is so far past its end.
_LEAD_EPOCHS, _LEAD_STEPS = 2, 20
_MOST_SKIPPED = 6  # epochs, or a quarter of those so far if that is more
# A hospital that has begun is absent once it has saved nothing while the others have saved so many
# steps each. If it was drifting behind already, they must also have trained so many epochs.
_SILENT_EPOCHS, _SILENT_STEPS = 8, 50
_LONG_EPOCHS = 10  # an absence is long if it lasts more than this, and over a third of the job
MOST_UNSCORED = 2  # epochs with which a hospital trains on, if the job has a patience


class Absences(msgspec.Struct):
    """Tells from the log alone that a hospital is away. One that is only slow keeps its epochs."""

    # As of each hospital's last step: its own steps, the job's, and the epoch that most had passed.
    seen: dict[str, tuple[int, int, int]] = {}
    spared: int = 0  # the epoch that most had passed at the last spare snapshot

    def epoch_without(
        self,
        sites: dict[str, Batches],
        epochs: int,
        snapshots: list[Snapshot],
        most_owed: int | None,  # scores, beyond which a hospital stops training to give them
    ) -> int | None:
        """Returns the epoch of the snapshot that an absence calls for now, or 0 for a spare one.

        They lie ever further apart: six in 30 epochs, and about thirty in the longest job.
        """
        passed = _passed_by_most(sites.values(), epochs)
        steps = sum(site.saved for site in sites.values())
        for name, site in sites.items():
            if site.saved != self.seen.get(name, (0,))[0]:
                self.seen[name] = site.saved, steps, passed
        marked = next((each.epochs for each in reversed(snapshots) if each.epochs), 0)
        last = max(marked, self.spared)
        is_due = passed >= _due_after(last)
        if passed <= marked or not (is_due or self.spared > marked):
            return None

        def epochs_away(name: str) -> int:
            if name not in self.seen:
                return passed + _LEAD_EPOCHS
            saved, steps_then, passed_then = self.seen[name]
            ended = epochs * saved // sites[name].total
            if ended > marked or steps - steps_then < _SILENT_STEPS * len(sites):
                return 0
            owed = sum(name not in (*e.scores, *e.behind) for e in snapshots if e.epochs)
            pauses_to_score = most_owed is not None and owed > most_owed
            is_silent = passed - passed_then >= min(_SILENT_EPOCHS, passed - ended)
            return passed - passed_then if is_silent and not pauses_to_score else 0

        if (away := max(map(epochs_away, sites))) > max(_LONG_EPOCHS, epochs // 3):
            return passed
        if away and is_due:
            self.spared = passed
            return 0
        return None


def _due_after(epoch: int) -> int:
    return epoch + 1 + min(epoch, max(_MOST_SKIPPED, epoch // 4))


def most_spare_snapshots(epochs: int) -> int:
    count, epoch = 0, 0
    while (epoch := _due_after(epoch)) <= epochs - _LEAD_EPOCHS:
        count += 1
    return count


def _passed_by_most(sites: Collection[Batches], epochs: int) -> int:
    """Returns the last epoch that sites with half of all steps are well past."""

    def passed(site: Batches) -> int:
        steps = math.ceil(site.total / epochs)
        return (site.saved - max(_LEAD_EPOCHS * steps, _LEAD_STEPS)) // steps

    furthest_first = sorted(sites, key=passed, reverse=True)
    steps = list(itertools.accumulate(each.total for each in furthest_first))
    return passed(furthest_first[bisect.bisect_left(steps, steps[-1] / 2)])


def to_be_told(snapshots: list[Snapshot], answer: Score | NoScore) -> list[Snapshot]:
    """Those for which it is news. A hospital may come to share a score, but never change one."""

    def is_news(snapshot: Snapshot) -> bool:
        before = snapshot.scores.get(answer.hospital)
        if isinstance(answer, Score):
            return not isinstance(before, float)
        return before is None or (before, answer.why) == ("withheld", "failed")

    return [each for each in snapshots if 0 < each.epochs == answer.epochs and is_news(each)]


def all_withhold(snapshots: list[Snapshot], hospitals: set[str]) -> bool:
    """Whether all these hospitals have withheld their scores of the first epoch that has them."""
    first = next((each for each in snapshots if each.epochs and hospitals <= each.parties), None)
    return first is not None and all(first.scores.get(name) == "withheld" for name in hospitals)


def judge(
    snapshots: list[Snapshot], hospitals: set[str], higher_is_better: bool, patience: int | None
) -> int:
    """Sets `is_best`, and returns how many later epochs have been judged no better."""
    of_all = (e for e in snapshots if e.epochs and hospitals <= e.parties.difference(e.behind))
    judged = list(itertools.takewhile(lambda each: hospitals <= each.scores.keys(), of_all))
    answers = ([each.scores[hospital] for each in judged] for hospital in hospitals)
    counted = [own for own in answers if "withheld" not in own and set(own) != {"failed"}]
    best, most = None, -math.inf
    for place, epoch in enumerate(zip(*counted, strict=True)):
        if patience and best is not None and place - best > patience:
            break
        if len(values := [each for each in epoch if isinstance(each, float)]) == len(epoch):
            total = float(f"{math.fsum(values):.12g}")  # or 0.1 + 0.2 would beat 0.15 + 0.15
            if (merit := total if higher_is_better else -total) > most:
                best, most = place, merit
    for each in snapshots:
        each.is_best = best is not None and each is judged[best]
    return 0 if best is None else len(judged) - 1 - best
