"""Scores a hospital's held-out studies: after each epoch, and last of all on the final snapshot.

Their activations go through the trunk as a step's do, but only forward, while training goes on.
If the job keeps its best epoch, the hospital scores the run's snapshot of each epoch instead of its
own weights at its own epochs' ends. It skips none of those, even if it is killed on the way, and
answers each in the log, if only to say that it has no score to share: see `protocol/epochs.py`.

A score is made from the true labels and from features that a server chooses, so a server that lies
can make each shared score answer a question about those labels. The hospital therefore shares only
one value for each of the job's epochs and one for the end, however often it is made to score.
"""

import collections
import functools
import logging
import math
from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

from splitledger.config.job import Job
from splitledger.config.policy import Policy
from splitledger.config.timing import SETTLING_FIRST_S
from splitledger.config.versions import FOURTH
from splitledger.hospital.boundary import Parcel
from splitledger.hospital.home import HomeServer, LostVersionError, PrunedError
from splitledger.hospital.measuring import Measuring
from splitledger.hospital.passes import Inference, Statistics, pass_each
from splitledger.hospital.settling import Settler
from splitledger.hospital.snapshots import OwnParts
from splitledger.hospital.store import Store
from splitledger.hospital.traffic import sending_for
from splitledger.protocol.entries import UNNAMED, NoScore, Score
from splitledger.protocol.epochs import MOST_UNSCORED
from splitledger.protocol.models import HospitalModel, NonFiniteError
from splitledger.protocol.ports import MetricsLog, Workers
from splitledger.system.concurrency import Signal

log = logging.getLogger(__name__)

_SPARE_EPOCHS = 2  # unscored beyond the patience, which the log expects of a job from release 0.5.0
_MOST_WAITING = 4  # if epochs end faster than they are scored, the oldest go without a score


class _Model(NamedTuple):
    """What is scored."""

    epochs: int
    version: int  # of the trunk
    state: bytes  # of the hospital
    statistics: Statistics
    settlement: bytes | None = None  # a snapshot's
    batches: list[int] | None = None  # to measure on, for weights that are in no snapshot


@dataclass
class Scorer:
    _hospital: str
    _job: Job
    _policy: Policy
    _model: HospitalModel
    _workers: Workers
    _store: Store
    _parts: OwnParts
    _home: HomeServer
    _metrics: MetricsLog
    _changed: Signal
    _measuring: Measuring
    _settler: Settler
    _inference: Inference
    _note_judged: Callable[[], bytes]

    def __post_init__(self) -> None:
        self._state, self._signer = self._store.state, self._store.signer
        self._waiting = collections.deque[_Model](maxlen=_MOST_WAITING)  # at each epoch's end
        self.others_settle = False  # by the last news

    def note_step(self, version: int, to_measure: list[int]) -> None:
        """A step that read this version of the trunk was just applied, and may end an epoch."""
        epochs, into_next = divmod(self._state.applied, self._job.batches_of(self._hospital))
        if not into_next and self._state.batches.left and not self._job.training.keeps_best:
            weights, statistics = self._state.states[-1], None
            if self._model.has_trunk_statistics:
                statistics = self._measuring(weights, version, to_measure)
            self._waiting.append(_Model(epochs, version, weights, statistics, batches=to_measure))

    @property
    def is_far_behind(self) -> bool:
        """Whether training should wait, or it could end before the scores that are to stop it."""
        if (patience := self._job.training.patience) is None:
            return False
        is_new = self._job.versions.rules > FOURTH.rules
        return len(self._state.unscored) > (MOST_UNSCORED if is_new else patience + _SPARE_EPOCHS)

    def notice_lost_scores(self) -> None:
        """Those of snapshots can be made again."""
        state, noted = self._state, list[int | None]()
        noted += (epochs for each, epochs in state.epochs.items() if each not in state.unscored)
        noted += [None] if state.scored else []
        if any(map(self._metrics.has_lost_scores, noted)):
            log.warning("scores its snapshots again, as its metrics file is damaged")
            state.forget_scores()

    async def run(self) -> None:
        """Returns when the hospital's part of the final snapshot is filed and scored."""
        state = self._state

        def is_over() -> bool:
            return state.final_version is not None and not state.unfiled

        if state.has_withheld and self._policy.share_scores:  # or it could never count
            state.forget_scores()
        while self._waiting or self._due() or not is_over():
            await self._changed.until(lambda: self._waiting or self._due() or is_over())
            if self._waiting:
                model = self._waiting.popleft()
                await self._share(model.epochs, await self._mean(model, final=False))
            for snapshot in self._due():
                await self._score_snapshot(snapshot)
                state.unscored.remove(snapshot)
                self._changed.notify()
        assert state.final_snapshot is not None
        await self._make_way()
        await self._score_snapshot(state.final_snapshot)
        state.scored = True

    async def _make_way(self) -> None:
        """Its passes would hold up those for which the final snapshot is still waiting.

        It waits no longer than its own part took, so a hospital that is slow or away costs little.
        """
        longest_s = min(SETTLING_FIRST_S, self._parts.last_filing_s)
        await self._changed.until(lambda: not self.others_settle, longest_s)

    def _due(self) -> list[int]:
        """The snapshots of earlier epochs that can be scored."""
        state = self._state
        earlier = (each for each in state.unscored if each != state.final_snapshot)
        unready = state.unfiled if self._model.settles else state.unmeasured
        return [each for each in earlier if each in state.versions and each not in unready]

    async def _score_snapshot(self, snapshot: int) -> None:
        state, shares = self._state, self._policy.share_scores
        is_final, is_judged = snapshot == state.final_snapshot, snapshot in state.epochs
        own_epochs = math.ceil(state.applied / self._job.batches_of(self._hospital))
        epochs, version = state.epochs.get(snapshot, own_epochs), state.versions[snapshot]
        if is_judged and not shares:
            state.has_withheld = True
            await self._home.share(self._signer.signed(NoScore(self._hospital, epochs, "withheld")))
        part = state.states[-1] if is_final else await self._parts.read(snapshot)
        statistics, mean, held_out = state.statistics.get(snapshot), None, UNNAMED
        settlement = state.settlements.get(snapshot)
        is_measured = statistics or not self._model.has_trunk_statistics
        if part and is_measured and (settlement or not self._model.settles):
            mean = await self._mean(_Model(epochs, version, part, statistics, settlement), is_final)
        if mean is None:
            await self._metrics.note_no_scores(epochs, is_final)
        if is_judged and shares and mean is None:
            await self._home.share(self._signer.signed(NoScore(self._hospital, epochs, "failed")))
        elif is_judged and shares:
            of_run = self._signer.key if self._job.versions.rules > FOURTH.rules else b""
            held_out = self._store.digest(of_run + self._note_judged())
        await self._share(epochs, mean, is_final, held_out)

    async def _share(
        self, epochs: int, mean: float | None, final: bool = False, held_out: bytes = UNNAMED
    ) -> None:
        if self._policy.share_scores and mean is not None and epochs <= self._job.epochs:
            self._note_judged()
            score = Score.of(self._hospital, epochs, mean, held_out)
            score = await self._store.first_score(0 if final else epochs, score)
            await self._home.share(self._signer.signed(score))

    async def _mean(self, model: _Model, final: bool) -> float | None:
        """A bad held-out study, or a version that was pruned meanwhile, costs only a score."""
        epochs, version, *_ = model
        try:
            if self._model.settles:
                model = model._replace(state=await self._settled(model))
            batches = range(self._model.held_out_batches)
            results_of = functools.partial(self._results, model, final)
            results = await pass_each(batches, results_of, self._job, has_the_link=final)
            scores = await self._workers.run(self._model.score, model.state, results)
            await self._metrics.note_scores(epochs, version, final, scores)
            return scores.mean
        except NonFiniteError:
            log.warning(
                "has no score for epoch %d: version %d of the trunk gives NaN or infinity, because "
                "of its running statistics or of a held-out study",
                epochs,
                version,
            )
        except PrunedError:
            log.info(
                "has no score for epoch %d: version %d of the trunk is pruned", epochs, version
            )
        except LostVersionError as error:
            log.warning("has no score for epoch %d. %s", epochs, error)
        return None

    async def _settled(self, model: _Model) -> bytes:
        """Returns the state that scores.

        At its own epoch's end a hospital fits no offsets. Its head has just been trained on that
        trunk, and the passes would double what a small hospital uploads.
        """
        settlement = model.settlement or await self._settler.settle(
            model.state, model.version, model.batches or [], model.statistics, fits_offsets=False
        )
        return await self._workers.run(self._model.settled, model.state, settlement)

    async def _results(self, model: _Model, final: bool, batch: int, place: int) -> bytes:
        """Makes one pass. All servers hold the `final` version, so each place has its own."""
        run = self._workers.run
        activations = await run(self._model.held_out_activations, model.state, batch)
        parcel = await run(Parcel.of, activations)
        given = model.version, parcel, model.statistics, place if final else 0
        with sending_for("scoring"):
            features = await self._inference.features("score its held-out studies", *given)
        return await run(self._model.held_out_results, model.state, batch, features)
