"""A hospital: it submits steps, and changes its weights only as its feed of facts tells it to."""

import asyncio
import collections
import contextlib
import itertools
import logging
import random
from dataclasses import dataclass

from splitledger.concurrency import Signal, Waits, now_s, race
from splitledger.config.job import Job
from splitledger.config.policy import Policy
from splitledger.errors import FatalError
from splitledger.hospital.attempt import Attempt, Attempts
from splitledger.hospital.books import Books
from splitledger.hospital.boundary import Boundary
from splitledger.hospital.errands import Errands, PrunedError
from splitledger.hospital.rebuilding import Rebuilder
from splitledger.hospital.reports import Reports
from splitledger.hospital.scrutiny import can_follow
from splitledger.hospital.servers import Servers
from splitledger.protocol.entries import (
    TRUNK,
    Admitted,
    Begin,
    Begun,
    Filed,
    Join,
    Joined,
    Marked,
    Part,
    Paused,
    Refused,
    Retired,
    Saved,
    Score,
)
from splitledger.protocol.messages import Follow, Item
from splitledger.protocol.models import HospitalModel, NonFiniteError
from splitledger.protocol.points import reach
from splitledger.protocol.ports import DamagedError, Diary, Egress, Network, Parts, Records, Workers
from splitledger.protocol.steps import Reason, Step, StepId

log = logging.getLogger(__name__)

NON_FINITE_TRIES = 3
_REFUSALS_WORTH_SAYING = 8
_FOLLOW_S = 0.005  # however fast a server answers, it gets no more requests than one in this time


@dataclass(frozen=True)
class HospitalPorts:
    network: Network
    records: Records
    parts: Parts
    diary: Diary
    egress: Egress
    passes: Workers
    updates: Workers  # apart from `passes`, so that an outcome never queues behind a step
    waits: Waits
    chance: random.Random


class Hospital:
    def __init__(
        self,
        name: str,
        run: str,
        job: Job,
        terms: Begin,
        model: HospitalModel,
        secret: bytes,
        ports: HospitalPorts,
        policy: Policy,
    ) -> None:
        self._name, self._run, self._job, self._terms = name, run, job, terms
        self._model = model
        self._ports = ports
        self._policy = policy
        self._nonce = ports.chance.randbytes(16)
        self._changed = changed = Signal()
        self._tasks = asyncio.TaskGroup()
        self._books = books = Books(name, run, job, model, secret, ports.records)
        self.standing = books.standing
        self._reports = Reports(run, ports.diary)
        ports.network.learn(self.standing.addresses)
        self._servers = servers = Servers(ports.network, ports.chance)
        self.boundary = boundary = Boundary(
            name, ports.network, ports.egress, model.cut, job.lease_s, policy
        )
        workers, waits = ports.passes, ports.waits
        self._errands = errands = Errands(job, model, boundary, servers, workers, changed, waits)
        self._attempts = Attempts(
            job, model, books, boundary, servers, errands, workers, changed, waits
        )
        self._rebuilder = Rebuilder(errands, self.standing, job.in_flight)
        self._unheard: collections.deque[Item] = collections.deque()  # of the latest news
        self._is_caught_up = False
        self._has_joined = False
        self._open: dict[StepId, tuple[Attempt, asyncio.Task[None]]] = {}
        self._non_finite: collections.Counter[int] = collections.Counter()  # by batch
        self._refusals: list[Reason] = []  # the last few, since a step was saved
        self._unscored: collections.deque[tuple[int, int, bytes]] = collections.deque(maxlen=4)

    async def run(self) -> None:
        """Returns when its part of the final snapshot is filed and its model is scored."""
        await self._check_parts()
        if self.standing.scored:
            return
        async with self._tasks, self._rebuilder:
            await race(self._follow(), self._take_part(), self._score(), self._explain_refusals())
            for _, task in self._open.values():
                task.cancel()
        await self._checkpoint()

    # Submitting.

    async def _take_part(self) -> None:
        await self._changed.until(lambda: self._is_caught_up)
        while not self._has_joined:
            await self._join(self.standing.incarnation)
        await race(self._submit(), self._file_parts())

    async def _join(self, last: int) -> None:
        join = Join(self._name, last + 1, self._nonce, self._reports.left_open(last))
        await self._errands.propose(join, lambda: self.standing.incarnation > last)

    async def _submit(self) -> None:
        standing, uplink_free = self.standing, asyncio.Event()
        uplink_free.set()
        for sequence in itertools.count():
            await self._changed.until(self._may_submit)
            step = Step(StepId(self._name, standing.incarnation, sequence), self._next_batch())
            attempt = Attempt(step, standing.states[-1], standing.applied, self._reports.memo.heard)
            self._reports.submitted(step)
            reach("hospital.submitted")
            task = self._tasks.create_task(self._attempts.make(attempt, uplink_free))
            self._open[step.id] = attempt, task
            uplink_free = attempt.uplink_free

    def _may_submit(self) -> bool:
        most = min(self._job.in_flight, self.standing.batches.left)
        return len(self._open) < most and not self.standing.paused

    def _next_batch(self) -> int:
        batches = self.standing.batches
        taken = {attempt.step.batch for attempt, _ in self._open.values()}
        untaken = (batch for batch in range(batches.below, batches.total) if batch not in taken)
        return next(filter(batches.needs, untaken))

    # Hearing what was decided.

    async def _follow(self) -> None:
        standing = self.standing
        while True:
            asked_s, memo = now_s(), await self._reports.synced_memo()
            news = await self._errands.news(
                Follow(standing.heard, standing.position, standing.link, memo)
            )
            standing.addresses = news.addresses
            self._ports.network.learn(news.addresses)
            self._servers.heard(news.loads)
            if not self._has_joined:
                self._reports.recall(news.memo)
            self._unheard = collections.deque(news.items)
            while self._unheard:
                item = self._unheard.popleft()
                if not can_follow(item, self._name, standing):
                    await self._distrust_home()
                    break
                await self._hear(item)
                standing.heard, standing.position = standing.heard + 1, item.position
                standing.link = item.link
                self._changed.notify()
                if isinstance(item.fact, Marked):
                    await self._checkpoint(item.fact.snapshot)
                elif self._books.is_checkpoint_due:
                    await self._checkpoint()
            self._is_caught_up |= not news.more
            self._changed.notify()
            # It yields in any case, so that the steps submitted on this news are in the next memo.
            await asyncio.sleep(max(0, asked_s + _FOLLOW_S - now_s()))

    async def _checkpoint(self, snapshot: int | None = None) -> None:
        await self._reports.synced_memo()  # no fact before a checkpoint is ever heard again
        await self._books.checkpoint(snapshot)

    async def _distrust_home(self) -> None:
        log.warning("%s tells of what cannot have happened", self._servers.home)
        self._servers.failed(self._servers.home)
        await asyncio.sleep(1)

    async def _hear(self, item: Item) -> None:
        match item.fact:
            case Saved() as saved:
                await self._apply(saved)
            case Refused() as refused:
                self._drop(refused)
            case Joined() as joined:
                self._heed(joined)
            case Marked() as marked:
                await self._write_part(marked)
            case Filed() as filed:
                self._note_filed(filed)
            case Begun(terms=terms):
                terms.require(self._terms)
            case Admitted() as admitted:
                self._begin_late(admitted)
            case Paused(paused=paused):
                self._note_pause(paused)
            case Retired():
                raise FatalError("This hospital has been retired from the run.")

    def _begin_late(self, admitted: Admitted) -> None:
        admitted.terms.require(self._terms)
        if admitted.studies != self._job.studies_of(self._name):
            raise FatalError(
                f"This hospital was admitted with {admitted.studies} studies. "
                "Make that the last number of `admitted` in its node file."
            )
        self._note_pause(admitted.paused)

    def _note_pause(self, paused: bool) -> None:
        if paused != self.standing.paused:
            log.info("the operator has %s the run", "paused" if paused else "resumed")
        self.standing.paused = paused

    async def _apply(self, saved: Saved) -> None:
        """The one place where a hospital's weights change."""
        standing, save = self.standing, saved.save
        self._reports.decided(standing.heard, save.step, "saved")
        reach("hospital.told")
        gradient = self._books.gradient(save.step.id, save.private_digest)
        gradient = gradient or await self._recompute(saved)
        state = await self._ports.updates.run(
            self._model.apply, standing.states[-1], gradient, saved.progress
        )
        standing.states = [*standing.states, state][-self._job.in_flight :]
        standing.batches.add(save.step.batch)
        reach("hospital.applied")
        if attempt := self._close(save.step, cancel=False):
            self._ports.diary.note_loss(saved.index, attempt.loss)
            self._refusals.clear()
            epochs, into_next = divmod(standing.applied, self._job.batches_of(self._name))
            if not into_next and epochs < self._job.epochs:
                self._unscored.append((epochs, save.version, state))

    async def _recompute(self, saved: Saved) -> bytes:
        save = saved.save
        later = (item.fact.save for item in self._unheard if isinstance(item.fact, Saved))
        lost = (
            each for each in later if not self._books.gradient(each.step.id, each.private_digest)
        )
        with self._ports.waits.on("its weights to be rebuilt from the log"):
            gradient, _ = await self._rebuilder.recompute(save, lost)
        if self._books.digest(gradient) != save.private_digest:
            raise FatalError(
                f"Step {save.step.id.text(self._run)} (batch {save.step.batch}) no longer gives "
                "what it gave when it was saved. Restore this hospital's studies and its secret."
            )
        return gradient

    def _drop(self, refused: Refused) -> None:
        step = refused.step
        self._reports.refused(self.standing.heard, step, refused.reason)
        if not self._close(step, cancel=True):
            return
        self._refusals = [*self._refusals, refused.reason][-_REFUSALS_WORTH_SAYING:]
        if refused.reason == "non-finite":
            self._non_finite[step.batch] += 1
            if self._non_finite[step.batch] == NON_FINITE_TRIES:
                raise FatalError(
                    f"Batch {step.batch} gave a non-finite loss or gradient {NON_FINITE_TRIES} "
                    "times. Mend its studies, or start a run with lower rates, or with a loss "
                    "that leaves out missing labels, which are NaN."
                )

    def _close(self, step: Step, cancel: bool) -> Attempt | None:
        """Moves the cursor past a decided step. Returns its attempt, if this process made it."""
        self.standing.sequence = step.id.sequence + 1
        if step.id not in self._open:
            return None
        attempt, task = self._open.pop(step.id)
        attempt.is_decided = True
        attempt.uplink_free.set()
        if cancel:
            task.cancel()
        return attempt

    def _heed(self, joined: Joined) -> None:
        if self._has_joined:
            raise FatalError("Another process has joined as this hospital, so this one stops.")
        self.standing.incarnation, self.standing.sequence = joined.incarnation, 0
        self._has_joined = joined.nonce == self._nonce

    async def _explain_refusals(self) -> None:
        def is_stuck() -> bool:
            return len(self._refusals) == _REFUSALS_WORTH_SAYING

        while True:
            await self._changed.until(is_stuck)
            reason = collections.Counter(self._refusals).most_common(1)[0][0]
            mend = (
                ": raise `lease_s` in every job file, by as much as `preflight` says"
                if reason == "lease-expired"
                else ""
            )
            with self._ports.waits.on(f"a step that is not refused ({reason}{mend})"):
                await self._changed.until(lambda: not is_stuck())

    # Snapshots and scores.

    async def _write_part(self, marked: Marked) -> None:
        standing = self.standing
        await self._ports.parts.write(marked.snapshot, standing.states[-1])
        reach("hospital.part-written")
        standing.parts[marked.snapshot] = self._books.digest(standing.states[-1])
        standing.unfiled.append(marked.snapshot)
        if marked.final:
            standing.final_snapshot = marked.snapshot

    async def _file_parts(self) -> None:
        while True:
            await self._changed.until(lambda: self.standing.unfiled)
            await self._file_part(self.standing.unfiled[0])

    async def _file_part(self, snapshot: int) -> None:
        standing = self.standing
        part = Part(snapshot, self._name, standing.incarnation, standing.parts[snapshot])
        await self._errands.propose(part, lambda: snapshot not in standing.unfiled)

    def _note_filed(self, filed: Filed) -> None:
        standing, part = self.standing, filed.part
        if part.party == TRUNK:
            if part.snapshot == standing.final_snapshot:
                standing.final_version = filed.version
        elif part.digest == standing.parts[part.snapshot]:
            standing.unfiled.remove(part.snapshot)
        else:
            raise FatalError(f"This hospital's weights differ from its snapshot {part.snapshot}.")

    async def _check_parts(self) -> None:
        for snapshot, expected in self.standing.parts.items():
            if self._books.digest(await self._ports.parts.read(snapshot) or b"") != expected:
                raise DamagedError(f"its part of snapshot {snapshot} is missing or damaged")

    async def _score(self) -> None:
        standing = self.standing

        def is_over() -> bool:
            return standing.final_version is not None and not standing.unfiled

        while self._unscored or not is_over():
            await self._changed.until(lambda: self._unscored or is_over())
            if self._unscored:
                await self._note_scores(*self._unscored.popleft(), final=False)
        assert standing.final_version is not None
        await self._note_scores(self._job.epochs, standing.final_version, standing.states[-1], True)
        standing.scored = True

    async def _note_scores(self, epochs: int, version: int, state: bytes, final: bool) -> None:
        """A bad held-out study, or a version that was pruned meanwhile, costs only a score."""
        with contextlib.suppress(NonFiniteError, PrunedError):
            scores = await self._errands.score(state, version)
            self._ports.diary.note_scores(epochs, version, final, scores)
            if self._policy.share_scores and scores.auroc is not None:
                await self._errands.share(Score(self._name, epochs, round(1000 * scores.auroc)))
