"""Keeps the sites within an epoch of each other, in a job that keeps its best epoch.

A snapshot has everybody's weights of one moment. So an epoch can be kept only if the sites reach it
together, and the scheduler's usual spacings are too loose for that. A site is *ahead* if it has
trained over an epoch more than a site that is *at work*. It then gets the longest spacing.

A site is at work while it saves steps, or makes the passes for an epoch's score. One that is absent
or stalled is not, and so holds nobody back. `epochs.py` says what becomes of the epochs it misses.
"""

from collections.abc import Callable

from splitledger.protocol.state import State

AT_WORK_S = 10.0  # since its last step or pass, or since the first site asked for one


class Leads:
    def __init__(self, active_s: Callable[[str], float]) -> None:
        self._active_s = active_s  # when a site last asked for any pass
        self._saved: dict[str, tuple[int, float]] = {}  # by site: how many steps, and since when

    def ahead(self, state: State, now_s: float) -> set[str]:
        if not (state.keeps_best and state.saved) or state.stopped:
            return set()
        last = next((each for each in reversed(state.snapshots) if each.epochs), None)
        trained, at_work = {}, []
        for name, batches in state.batches_by_hospital().items():
            trained[name] = state.epochs * batches.saved / batches.total
            if name not in self._saved or self._saved[name][0] != batches.saved:
                self._saved[name] = batches.saved, now_s
            worked_s = self._saved[name][1]
            if last and name not in last.scores:
                worked_s = max(worked_s, self._active_s(name))
            if now_s - worked_s < AT_WORK_S:
                at_work.append(trained[name])
        most = min(at_work, default=state.epochs) + 1
        return {name for name, epochs in trained.items() if epochs > most}
