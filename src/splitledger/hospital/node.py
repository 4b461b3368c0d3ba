"""A hospital: it submits steps, and changes its weights only as its feed of facts tells it to.

`_follow` reads the feed, one fact at a time. Once that has caught up, the hospital joins the run as
a new incarnation, which fences any older self, and `_submit` keeps `in_flight` steps open. A step
stays open until the feed says that it is saved (`_apply`) or refused (`_drop`). A first start, a
restart and the rebuilding of a lost disk all go this one way: a saved step whose gradient is not on
the disk is computed again (`_recompute`).
"""

import asyncio
import collections
import contextlib
import functools
import itertools
import logging
import random
import time
from collections.abc import Callable, Coroutine, Iterable
from dataclasses import dataclass
from typing import Any, TypeVar

from splitledger.config.job import Job
from splitledger.config.limits import Limits
from splitledger.config.policy import Policy
from splitledger.config.timing import ANSWER_S, FOLLOW_APART_S, NO_NEWS_S
from splitledger.data.drops import Kept
from splitledger.errors import (
    ClosedError,
    DroppedError,
    FatalError,
    FencedError,
    LostPartError,
    ReplacedError,
    RetiredError,
)
from splitledger.hospital.attempt import Attempt, Attempts
from splitledger.hospital.boundary import Boundary
from splitledger.hospital.computing import Computing
from splitledger.hospital.grants import Grants
from splitledger.hospital.history import History
from splitledger.hospital.home import HomeServer, LostVersionError, PrunedError, stop_if_hopeless
from splitledger.hospital.limiting import Limiting
from splitledger.hospital.measuring import Measurement
from splitledger.hospital.mirror import Mirror
from splitledger.hospital.opinions import Opinions
from splitledger.hospital.overruns import Overruns
from splitledger.hospital.passes import Inference
from splitledger.hospital.places import Places
from splitledger.hospital.rebuilding import Rebuilder, Recomputer
from splitledger.hospital.refusals import Refusals
from splitledger.hospital.scoring import Scorer
from splitledger.hospital.servers import Servers
from splitledger.hospital.settling import Settler
from splitledger.hospital.snapshots import OwnParts
from splitledger.hospital.starts import (
    go_on_from_a_start,
    go_on_from_what_is_kept,
    keep_end_of_pause,
    keep_start,
    keeps_starts,
)
from splitledger.hospital.state import HospitalState
from splitledger.hospital.store import OtherStudiesError, Store, other_result
from splitledger.hospital.wrong_steps import go_past
from splitledger.protocol.accounts import Batches, recount_problem
from splitledger.protocol.entries import (
    Admitted,
    Begin,
    Begun,
    Filed,
    Join,
    Joined,
    Marked,
    Paused,
    Refused,
    Retired,
    Save,
    Saved,
    SettledPart,
    Stopped,
    Voucher,
    Waive,
)
from splitledger.protocol.lease import LeaseGauge
from splitledger.protocol.messages import Follow, Item, News
from splitledger.protocol.models import HospitalModel
from splitledger.protocol.points import reach
from splitledger.protocol.ports import (
    Egress,
    HistoryStore,
    JobRecords,
    MetricsLog,
    MirrorFiles,
    Network,
    Parts,
    Records,
    Workers,
)
from splitledger.protocol.steps import Step, StepId
from splitledger.system.concurrency import Signal, Waits, both, now_s, race

log = logging.getLogger(__name__)

T = TypeVar("T")

_TURN_BYTES = 3


@dataclass(frozen=True)
class HospitalPorts:
    network: Network
    records: Records
    parts: Parts
    settlements: Parts
    history: HistoryStore
    metrics: MetricsLog
    egress: Egress
    passes: Workers
    updates: Workers  # apart from `passes`, so that an outcome never queues behind a step
    waits: Waits
    chance: random.Random
    # Is told which batches are saved, before it joins. Raises if the site would train no others.
    require_consent: Callable[[Batches], None] = lambda saved: None
    # Is told which batches are saved, once that is certain and before a step is submitted.
    accept_studies: Callable[[Batches], None] = lambda saved: None
    # If patients were dropped, it is told the same, once a checkpoint has all those batches.
    take_drop: Callable[[Batches], None] | None = None
    tally: bytes = b""  # of the patients whom its site has dropped, which each `Join` hides
    # Is told the tally of each earlier `Join`, and raises if its site lacks those drops. If others
    # have stood in since then for studies that are still pending, it returns their `take_drop`.
    drop_at: Callable[[bytes], Callable[[Batches], None] | None] = lambda tally: None
    unconfirmed: Kept | None = None  # what a drop kept before the job was last rewound
    mirror: MirrorFiles | None = None
    job_records: JobRecords | None = None
    # Raises if this batch has a study that has changed, and that is not accepted yet.
    require_unchanged: Callable[[int], None] = lambda batch: None
    knows_its_studies: Callable[[], bool] = lambda: True  # as they were, so it notices any change
    stamp_of: Callable[[int], bytes] = lambda batch: b""  # stands for the studies in that batch
    inputs_of: Callable[[int], bytes] = lambda batch: b""  # likewise, and a drop changes it too
    # Is called before it shares any score.
    note_judged: Callable[[], bytes] = lambda: b""  # returns the held-out studies' digest
    # Is called whenever it finds that the log has taken its secret.
    note_joined: Callable[[], None] = lambda: None
    turn: int = 0  # of its `serve` among the hospital's copies, if it has one
    is_served: bool = False  # as the running job's hospital
    in_flight: int | None = None  # if it is to keep fewer steps open than the job allows
    checks_log: bool = False  # if it has finished, as the servers may have been restored since
    note_resting: Callable[[], None] = lambda: None  # only a pause or its hours hold it back
    limits: Callable[[], Limits] | None = None  # as its node file has them now
    time_s: Callable[[], float] = time.time  # of day, which only its hours go by
    # Returns those of the job's newcomers whom its site has yet to approve: see `welcome.py`.
    unwelcome: Callable[[list[str]], list[str]] = lambda newcomers: []
    busy_percent: Callable[[], int] = int  # as in `Ask`


class Hospital:
    def __init__(
        self,
        name: str,
        run: str,
        job: Job,
        terms: Begin,
        model: HospitalModel,
        secret: bytes,
        voucher: Voucher,
        ports: HospitalPorts,
        policy: Policy,
    ) -> None:
        self._name, self._run, self._job, self._terms = name, run, job, terms
        self._model, self._voucher, self._ports = model, voucher, ports
        # This tells its own `Join` from another process's, and says which copy is the newer.
        turn = min(ports.turn, 256**_TURN_BYTES - 1)  # as a thief may have used them up
        self._salt = turn.to_bytes(_TURN_BYTES) + ports.chance.randbytes(16)[_TURN_BYTES:]
        self._changed = changed = Signal()
        self._tasks = asyncio.TaskGroup()
        self._unheard: collections.deque[Item] = collections.deque()  # of the latest news
        self._is_caught_up = False
        self._has_joined = False
        self._take_drop = ports.take_drop  # until it has
        self._keeps_starts = keeps_starts(job, bool(ports.mirror))
        self._trunk_version = 0  # the newest that it has heard of
        self._open: dict[StepId, tuple[Attempt, asyncio.Task[None]]] = {}

        self._store = store = Store(name, run, job, model, secret, ports.records)
        self.state = state = store.state
        self._history = History(run, ports.history)
        network, workers, waits = ports.network, ports.passes, ports.waits
        network.learn(state.addresses)
        self._servers = servers = Servers(network, ports.chance)
        self.boundary = boundary = Boundary(
            name, network, ports.egress, model.cut, job.usual_lease_s, policy
        )
        boundary.seen = lambda: (state.position, state.chain_hash)
        boundary.does_without = job.disks.prune_unmirrored and not ports.mirror
        self._home = home = HomeServer(boundary, servers, changed, waits, ports.is_served)
        in_flight = ports.in_flight or job.in_flight_of(name)
        self._places = places = Places(in_flight)
        self._gauge = gauge = LeaseGauge(job.lease_s, model.trunk_gradient_bytes)
        self._grants = grants = Grants(
            boundary, places, servers, state, lambda: gauge.lease_s, waits, ports.busy_percent
        )
        computing = Computing(job, workers, store)
        self._attempts = Attempts(
            job, model, workers, store, computing, servers, grants, home, changed, waits
        )
        # Its leases have room for one more pass if they have for several steps.
        opinions = Opinions(
            servers,
            waits,
            stop_if_hopeless,
            lambda: places.most_steps > 2 or not state.batches.left,
        )
        recomputer = Recomputer(name, job, model, workers, boundary, opinions)
        self._rebuilder = Rebuilder(
            in_flight, state, recomputer, store.is_gradient_of, waits, self._withdraw_waivers
        )
        self._overruns = Overruns(job, state, recomputer)
        self._refusals = Refusals(changed, waits, self._overruns)
        measuring = functools.partial(Measurement, model, workers, boundary, opinions)
        inference = Inference(boundary, opinions)
        settler = Settler(job, model, workers, inference)
        self._parts = OwnParts(
            name,
            ports.parts,
            ports.settlements,
            store,
            home,
            changed,
            waits,
            model,
            measuring,
            settler,
            ports.require_unchanged,
        )
        disks = ports.mirror, ports.records, ports.parts
        self._mirror = Mirror(
            name, run, job, *disks, store, home, changed, waits, ports.job_records
        )
        own_limits = ports.limits or Limits, ports.time_s
        self.limiting = limiting = Limiting(
            name, *own_limits, store, home, self._vouched_follow, changed, self._note_speed
        )
        boundary.until_working = limiting.until_working
        waits.cause = lambda: limiting.awaited() or home.missing_machine()
        self._unwelcome: list[str] = []
        self._scorer = Scorer(
            name,
            job,
            policy,
            model,
            workers,
            store,
            self._parts,
            home,
            ports.metrics,
            changed,
            measuring,
            settler,
            inference,
            ports.note_judged,
        )

    async def run(self) -> None:
        """Returns when its part of the final snapshot is filed and its model is scored."""
        await self._resume()
        if self._keeps_starts:
            await keep_start(self.state, self._ports.records)
        beside = [self.limiting.run()] if self._ports.limits else []
        await race(
            self._train_or_report(), self._history.keep_writing(), self._mirror.run(), *beside
        )
        await self._mirror.finish()
        await self._mirror.waive_the_rest(self._join_again)
        self._require_every_part("This hospital has finished, but")

    async def rebuild(self) -> None:
        """Follows its feed of a job that is unfinished or has retired it, and does not join."""

        async def catch_up() -> None:
            try:
                await self._go_on_from_what_is_kept()
                await self._mend_parts(sorted(self.state.parts))
                async with self._rebuilder:
                    await race(self._follow(), self._changed.until(lambda: self._is_caught_up))
            except RetiredError:
                if not self._is_caught_up:
                    raise LostPartError(
                        "This hospital was retired, and the history from which it could rebuild "
                        "its snapshots is pruned. Restore a copy of its mirror or its state folder."
                    ) from None
            await self._checkpoint()
            if self._take_drop:
                self._take_drop(self.state.batches)

        await self._resume()
        beside = [self.limiting.keep_looking()] if self._ports.limits else []
        await race(catch_up(), self._history.keep_writing(), self._mirror.run(), *beside)
        await self._mirror.finish()
        self._require_every_part("This hospital")

    def _require_every_part(self, who: str) -> None:
        if lost := self._mirror.lost_parts:
            raise LostPartError(
                f"{who} has lost its part of these snapshots: "
                f"{', '.join(map(str, lost))}. The history from which they could be made again is "
                "pruned. Restore a copy of its mirror that has them, or their files in the folder "
                "`snapshots` of its state folder, and start the hospital again."
            )

    async def _resume(self) -> None:
        if self.state.terms:  # the feed tells of them only once, and the machine may have changed
            self.state.terms.require(self._terms)
        self._store.require_own_state()
        if self.state.incarnation:
            self._ports.note_joined()
        self._require_own_count(self.state.studies)
        await self._history.resume(self.state.next_step(self._name))  # even if it has finished

    async def _train_or_report(self) -> None:
        try:
            await self._train()
        except* FencedError:  # of which a server may tell before the feed has
            await self._report_ahead(patience_s=self._job.usual_lease_s)
            raise

    async def _mend_parts(self, snapshots: list[int]) -> None:
        if self._history.is_behind and not self.state.scored:
            await self._report_ahead()
        self._parts.lost = lost = []
        for snapshot in snapshots:
            if not await self._mend_part(snapshot):
                lost.append(snapshot)  # at once, as mending a later part may ask for this one
        self._mirror.lost_parts = lost

    async def _go_on_from_what_is_kept(self) -> None:
        if kept := self._ports.unconfirmed:
            disk = self._ports.records, self._ports.settlements
            await go_on_from_what_is_kept(kept, self.state, *disk, self._home)

    async def _train(self) -> None:
        await self._go_on_from_what_is_kept()
        await self._mend_parts(
            sorted(self.state.parts) if self.state.scored else self._store.to_check()
        )
        self._scorer.notice_lost_scores()
        if self.state.scored:
            if self._ports.checks_log:
                with contextlib.suppress(ClosedError):
                    await self._home.news(self._vouched_follow())
            return
        async with self._tasks, self._rebuilder:
            await race(
                self._follow(),
                self._take_part(),
                self._scorer.run(),
                self._refusals.keep_telling(self._is_training, self.boundary.lanes),
            )
            for _, task in self._open.values():
                task.cancel()
        await self._checkpoint()
        await self._parts.check()

    async def _take_part(self) -> None:
        heard = self.state.heard  # until it hears more, it waits for a server, and says that
        await self._changed.until(lambda: self._is_caught_up or self.state.heard > heard)
        with self._ports.waits.on("the decisions that it has missed"):
            await self._changed.until(lambda: self._is_caught_up)
        self._ports.require_consent(self.state.batches)
        while not self._has_joined:
            await self._join(self.state.incarnation)
        self._ports.accept_studies(self.state.batches)
        if self._take_drop:
            await self._parts.check()  # as no part can be computed again afterwards
            self._store.is_checkpoint_wanted, heard = True, self.state.heard
            await self._changed.until(lambda: self._store.checkpointed_facts >= heard)
            self._take_drop(self.state.batches)
            self._take_drop = None
        await race(
            self._submit(),
            self._tell_of_a_pause(),
            self._tell_of_newcomers(),
            self._grants.run(),
            self._parts.keep_filing(),
            self._parts.tell_of_the_end(),
            self._parts.keep_checking(),
            self._mirror.keep_waiving(),
        )

    # Joining.

    async def _withdraw_waivers(self) -> None:
        """They spoke for a disk or mirror that is lost, and its `Join` comes after the rebuild."""
        if not self._has_joined:
            await self._mirror.give_a_moment()  # or a needless withdrawal could land at any time
            withdrawal = Waive.withdrawal(self._name, self._rebuilder.facts)
            with contextlib.suppress(ClosedError):  # a closed job is not pruned
                await self._home.offer(self._store.signer.signed(withdrawal))

    async def _join(self, last: int) -> None:
        join = self._join_after(last, self.state.nonce)
        await self._home.propose(join, lambda: self.state.incarnation > last)

    def _join_after(self, last: int, its_nonce: bytes) -> Join:
        nonce = self._store.signer.nonce_after(last, its_nonce, self._salt, self._ports.tally)
        voucher, studies = (None, 0) if last else (self._voucher, self._job.studies_of(self._name))
        left_open, has_mirror = self._history.left_open(last), bool(self._ports.mirror)
        return self._store.signer.signed(
            Join(self._name, last + 1, nonce, left_open, voucher, studies, has_mirror)
        )

    def _note_joined(self, joined: Joined) -> None:
        signer, last = self._store.signer, (self.state.incarnation, self.state.nonce)
        tally = signer.tally_in(*last, joined.nonce)
        if self._has_joined and tally is not None:
            if bytes(_TURN_BYTES) < joined.nonce[:_TURN_BYTES] < self._salt[:_TURN_BYTES]:
                raise FencedError(
                    "An older copy of this hospital has joined, and is about to stop."
                )
            raise ReplacedError("Another process has joined as this hospital, so this one stops.")
        if self._has_joined:  # so `serve` starts it again
            raise FencedError(
                "A trunk server says that another process has replaced this one, but this hospital "
                "has not signed that. Tell the operator that a server may be lying."
            )
        self._store.require_own_key(joined.key)
        self._ports.note_joined()
        self._require_own_count(joined.studies)
        self.state.key, self.state.studies = joined.key, joined.studies
        # A checkpoint from before its first `Join` may have been made with another count.
        self.state.batches.recount(self._job.steps_of(self._name))
        self.state.incarnation, self.state.sequence = joined.incarnation, 0
        self.state.nonce = joined.nonce
        is_own = joined.nonce == signer.nonce_after(*last, self._salt, tally or b"")
        self._has_joined = self._mirror.has_joined = is_own

    async def _drop_as_before(self, joined: Joined) -> None:
        """The steps after an earlier self's `Join` have read stand-ins for all that it had dropped.

        This comes before it acts on that `Join`, which it thus hears again if it stops meanwhile.
        """
        signer, last = self._store.signer, (self.state.incarnation, self.state.nonce)
        if self._has_joined or not (tally := signer.tally_in(*last, joined.nonce)):
            return
        if joined.nonce == signer.nonce_after(*last, self._salt, tally):  # see `_take_part`
            return
        if (take := self._ports.drop_at(tally)) and not self._store.is_rewound:
            await self._checkpoint()
            take(self.state.batches)

    async def _join_again(self) -> int:
        """It had finished, but may have another mirror now, for which no earlier waiver may speak.

        Its state hears no more facts, so it looks through the feed for its own `Join`.
        """
        follow, more = self.state.follow, False
        join = self._join_after(self.state.incarnation, self.state.nonce)
        while True:
            if not more:
                await self._home.offer(join)
            news = await self._home.news(self._history.vouched(follow))
            for item in news.items:
                if isinstance(item.fact, Retired):  # so no `Join` of its own will ever count
                    raise RetiredError
                if isinstance(joined := item.fact, Joined):
                    if joined.nonce == join.nonce:
                        return join.incarnation
                    join = self._join_after(joined.incarnation, joined.nonce)
                follow = Follow(follow.heard + 1, item.position, item.chain_hash)
            more = news.more
            await asyncio.sleep(FOLLOW_APART_S)

    def _require_own_count(self, logged: int) -> None:
        """With a different count, a batch's number would stand for different studies."""
        if logged not in (0, own := self._job.studies_of(self._name)):
            raise OtherStudiesError(recount_problem(own, logged))

    def _note_terms(self, logged: Begin) -> None:
        logged.require(self._terms)
        self.state.terms = self._terms

    def _note_admitted(self, admitted: Admitted) -> None:
        self._note_terms(admitted.terms)
        if admitted.studies != self._job.planned_of(self._name):
            raise FatalError(
                f"This hospital was admitted with {admitted.studies} studies. "
                "Make that the last number of `admitted` in its node file."
            )
        if self._job.data.npz and admitted.studies_before != self._job.planned_before(self._name):
            raise FatalError(
                "This hospital would be dealt other studies of `data.npz` than the run gave it. "
                "Under `admitted` in its node file, list the later hospitals in the order of their "
                "admission, with the numbers that they were admitted with."
            )
        self._note_pause(admitted.paused)

    # Submitting.

    async def _submit(self) -> None:
        state, next_may_ask = self.state, asyncio.Event()
        next_may_ask.set()
        for sequence in itertools.count():
            await self._changed.until(self._may_submit)
            if self._overruns.calls_for_a_trial:
                await self._history.sync()  # as it may stop
                await self._overruns.run_trial(self._next_batch(), self._trunk_version)
                await self._changed.until(self._may_submit)
            step = Step(StepId(self._name, state.incarnation, sequence), self._next_batch())
            stamp = self._ports.stamp_of(step.batch)
            attempt = Attempt(step, stamp, state.states[-1], state.applied, self._gauge.lease_s)
            attempt.inputs = functools.partial(self._ports.inputs_of, step.batch)
            self._history.submitted(step)
            reach("hospital.submitted")
            task = self._tasks.create_task(self._make(attempt, next_may_ask))
            self._open[step.id] = attempt, task
            next_may_ask = attempt.next_may_ask

    async def _tell_of_a_pause(self) -> None:
        await self._changed.until(lambda: self.state.paused or self.limiting.is_resting)
        self._ports.note_resting()
        await asyncio.Event().wait()

    async def _tell_of_newcomers(self) -> None:
        while True:
            await self._changed.until(lambda: self._unwelcome and self.state.batches.left)
            with self._ports.waits.on(f"its site to approve the newcomer {self._unwelcome[0]}"):
                await self._changed.until(lambda: not self._unwelcome)

    def _is_training(self) -> bool:
        return self._is_caught_up and self.state.batches.left > 0 and not self._is_held()

    def _is_held(self) -> bool:
        is_resting = self.state.paused or self.limiting.is_resting
        return is_resting or self._scorer.is_far_behind or bool(self._unwelcome)

    def _may_submit(self) -> bool:
        most = min(self._places.most_steps, self.state.batches.left)
        return len(self._open) < most and not self._is_held()

    def _next_batch(self) -> int:
        batches = self.state.batches
        taken = {attempt.step.batch for attempt, _ in self._open.values()}
        untaken = (batch for batch in range(batches.below, batches.total) if batch not in taken)
        return next(filter(batches.needs, untaken))

    async def _make(self, attempt: Attempt, next_may_ask: asyncio.Event) -> None:
        """Its bottom runs while its submission is synced, but nothing leaves before that is."""
        its_turn = asyncio.Event()

        async def give_turn() -> None:
            await self._history.sync()
            await next_may_ask.wait()
            its_turn.set()

        await both(give_turn(), self._attempts.make(attempt, its_turn))

    def _note_pause(self, paused: bool) -> None:
        if paused != self.state.paused:
            log.info("the run has been %s", "paused" if paused else "resumed")
        self.state.paused = paused

    async def _keep_end_of_pause(self) -> None:
        """Pruning or a drop may later keep it from computing the last steps before a backup."""
        if self._keeps_starts or self._job.data.findings:
            await keep_end_of_pause(self.state, self._ports.records)

    def _note_speed(self, bytes_s: float) -> None:
        """Under a lower limit, the leases that it has measured would run out, and double slowly."""
        step_bytes = self._job.batch_size * self._model.cut.both_ways_bytes
        self._gauge.note_limit(self._job.in_flight * step_bytes / bytes_s)

    # Hearing what was decided.

    def _vouched_follow(self) -> Follow:
        return self._history.vouched(self.state.follow)

    async def _follow(self) -> None:
        while True:
            asked_s = now_s()
            await self._history.sync()
            told = self._home.stay_for_news(self._vouched_follow())
            async with contextlib.aclosing(told):
                async for news in told:
                    if not await self._take_in(news):
                        break
                    # It yields first, so that the steps submitted on this news share the sync.
                    await asyncio.sleep(0)
                    await self._history.sync()
            await asyncio.sleep(max(0, asked_s + FOLLOW_APART_S - now_s()))

    async def _take_in(self, news: News) -> bool:
        """Acts on the news. Returns whether it took every fact, so that later news follow on."""
        state = self.state
        due = state.heard + len(news.items)
        self._unwelcome = self._ports.unwelcome(news.newcomers if state.batches.left else [])
        state.addresses, self._trunk_version = news.addresses, news.version
        self._note_servers(news)
        self._servers.homes = news.homes
        self._servers.take_steps_from(news.unable)
        self._rebuilder.facts, self._scorer.others_settle = news.length, news.is_settling
        self._mirror.is_confirmed |= not self._store.is_rewound
        await self._hear(news.items)
        if self._store.is_checkpoint_due:  # for the mirror, of a hospital that is idle
            await self._checkpoint()
        if not news.more:
            self._is_caught_up = True
            self._rebuilder.end()
        self._changed.notify()
        return state.heard == due

    def _note_servers(self, news: News) -> None:
        self._ports.network.learn(news.addresses)
        self._servers.heard(news.ready, news.together)
        self._servers.note_voters(news.voters, news.together)

    async def _hear(self, items: Iterable[Item]) -> None:
        state, self._unheard = self.state, collections.deque(items)
        while self._unheard:
            item = self._unheard.popleft()
            if not state.can_follow(item, self._name) or self._is_forged(item):
                await self._distrust_home()
                break
            if isinstance(item.fact, Joined):
                await self._drop_as_before(item.fact)
            if state.paused and isinstance(item.fact, Joined | Marked | Paused):
                await self._keep_end_of_pause()
            await self._act_on(item)
            state.heard += 1
            state.position, state.chain_hash = item.position, item.chain_hash
            self._changed.notify()
            if isinstance(item.fact, Marked):
                await self._checkpoint(item.fact.snapshot)
                self._parts.note_kept(item.fact.snapshot)
            elif self._store.is_checkpoint_due:
                await self._checkpoint()

    def _is_forged(self, item: Item) -> bool:
        """The log saves no step without its vote, so only a server that lies can tell of one."""
        return isinstance(item.fact, Saved) and not self._store.signer.has_signed(item.fact.save)

    async def _distrust_home(self) -> None:
        log.warning(
            "%s reports a saved step that this hospital never voted for", self._servers.home
        )
        self._servers.failed(self._servers.home, "it reported a step that cannot have been saved")
        await asyncio.sleep(ANSWER_S)

    async def _checkpoint(self, snapshot: int | None = None) -> None:
        await self._history.sync()  # no fact before a checkpoint is ever heard again
        await self._in_attendance(self._store.checkpoint(snapshot))

    async def _act_on(self, item: Item) -> None:
        self._history.note_place(item)
        self._history.hear(item.fact)
        match item.fact:
            case Saved() as saved:
                await self._apply(saved)
            case Refused() as refused:
                self._drop(refused)
            case Joined() as joined:
                self._note_joined(joined)
            case Marked() as marked:
                await self._in_attendance(self._parts.write(marked, self._to_measure()))
            case Filed() as filed:
                self._parts.note_filed(filed, await self._settlement_in(filed))
            case Begun(terms=terms):
                self._note_terms(terms)
            case Admitted() as admitted:
                self._note_admitted(admitted)
            case Paused(paused=paused):
                self._note_pause(paused)
            case Stopped():
                log.info("the run stops early, after the steps that are in flight")
                self.state.batches.cut_short(self._job.in_flight)
            case Retired():
                await self._checkpoint()  # which has the settlements since the last one
                self._is_caught_up = True
                raise RetiredError

    async def _apply(self, saved: Saved) -> None:
        """The one place where a hospital's weights change."""
        state, save, apply = self.state, saved.save, self._model.apply
        reach("hospital.told")
        gradient = self._stored_gradient(save) or await self._recompute(save)
        weights = await self._ports.updates.run(apply, state.states[-1], gradient, saved.progress)
        state.add_step(save.step.batch, weights, self._job.in_flight)
        state.trained ^= int.from_bytes(self._ports.stamp_of(save.step.batch))
        reach("hospital.applied")
        if attempt := self._close(save.step, cancel=False):
            self._ports.metrics.note_loss(saved.index, attempt.loss)
            self._refusals.note_saved()
            self._gauge.note_saved(took_s := now_s() - attempt.granted_s)
            self._places.note_saved(took_s, attempt.longest_stage_s, self._gauge.lease_s)
            self._overruns.note_saved()
            self._scorer.note_step(save.version, self._to_measure())

    def _stored_gradient(self, save: Save) -> bytes | None:
        try:
            return self._store.gradient(save, self._ports.stamp_of(save.step.batch))
        except OtherStudiesError:
            self._ports.require_unchanged(save.step.batch)  # whose error names the study
            raise

    def _to_measure(self) -> list[int]:
        if not (self._model.has_trunk_statistics or self._model.settles):
            return []
        return self.state.batches.to_measure(self._job.batches_of(self._name))

    def _drop(self, refused: Refused) -> None:
        if attempt := self._close(refused.step, cancel=True):
            self._refusals.note_refused(refused)
            if refused.reason == "lease-expired":
                self._gauge.note_overrun(attempt.lease_s)
                self._places.note_overrun()
                self.boundary.lanes.forget_times()
                self._overruns.note_overrun(attempt.lease_s, was_last_open=not self._open)

    def _close(self, step: Step, cancel: bool) -> Attempt | None:
        """Moves on past a decided step. Returns its attempt, if this process made it."""
        self.state.sequence = step.id.sequence + 1
        if step.id not in self._open:
            return None
        attempt, task = self._open.pop(step.id)
        attempt.is_decided = True
        attempt.next_may_ask.set()
        if cancel:
            task.cancel()
        return attempt

    # Making up for what was lost.

    async def _recompute(self, save: Save) -> bytes:
        told = itertools.filterfalse(self._is_forged, self._unheard)
        facts = (item.fact for item in told)
        ahead = itertools.takewhile(
            lambda f: not (self._take_drop and isinstance(f, Joined)), facts
        )
        later = (fact.save for fact in ahead if isinstance(fact, Saved))
        lost = (each for each in later if not self._stored_gradient(each))
        if not (self._rebuilder.is_under_way or self._has_joined):
            await self._report_ahead()  # a rebuild is long, and may turn out to be impossible
        try:
            again = await self._in_attendance(self._rebuilder.recompute(save, lost))
        except (LostVersionError, DroppedError):
            await self._in_attendance(self._mirror.consult())
            await go_on_from_a_start(self._store, self._ports.records, self._home)
            raise
        if self._store.is_gradient_of(save, again.gradient):
            return again.gradient
        if again.gradient and self._has_inputs_of(save):
            go_past(save, self._run, self._store)
            return again.gradient
        step, batch = save.step.id.text(self._run), save.step.batch
        self._ports.require_unchanged(batch)  # whose error names the study
        what = f"Step {step} (batch {batch}), which {save.server} computed,"
        raise other_result(what, self._ports.knows_its_studies())

    def _has_inputs_of(self, save: Save) -> bool:
        """Made-up studies have no digests, as they follow from the job."""
        if inputs := self._ports.inputs_of(save.step.batch):
            return self._store.are_inputs_of(save, inputs)
        return self._ports.knows_its_studies()

    async def _settlement_in(self, filed: Filed) -> bytes | None:
        if not isinstance(filed.part, SettledPart):
            return None
        return await self._in_attendance(self._parts.settlement_in(filed.part))

    async def _mend_part(self, snapshot: int) -> bool:
        """Returns False only if neither its disk, nor its mirror, nor the servers can help."""
        parts, mirror = self._parts, self._mirror
        if await parts.restore(snapshot) or await self._remake_part(snapshot):
            return True
        if await parts.restore(snapshot):  # as the mirror, now consulted, may have had its file
            return True
        earlier = await self._in_attendance(mirror.checkpoint_before(snapshot))
        if earlier and await self._remake_part(snapshot, earlier):
            return True
        log.warning(
            "its part of snapshot %d is lost, because that part of the history is pruned or cannot "
            "be computed again",
            snapshot,
        )
        return False

    async def _remake_part(self, snapshot: int, earlier: HospitalState | None = None) -> bool:
        """Follows the feed once more as far as this snapshot. The present weights stay on disk."""
        store = self._store
        try:
            with contextlib.suppress(PrunedError), store.rewound(snapshot, earlier):
                async with self._rebuilder:
                    is_made = self._changed.until(lambda: store.last_snapshot >= snapshot)
                    await race(self._follow(), is_made)
        except (LostVersionError, DroppedError) as error:  # and it can train on all the same
            log.warning("cannot make its part of snapshot %d again. %s", snapshot, error)
        self._parts.note_all_kept()  # it may have been stopped halfway through a later snapshot
        self._is_caught_up = False
        return store.last_snapshot >= snapshot

    async def _in_attendance(self, wait: Coroutine[Any, Any, T]) -> T:
        """Asks for news during a wait of the feed's, or the servers would retire it as absent.

        The wait may also be for a server that has since been added or retired.
        """

        async def keep_asking() -> T:
            while True:
                await asyncio.sleep(NO_NEWS_S)
                self._note_servers(await self._home.news(self._vouched_follow()))

        return await race(wait, keep_asking())

    async def _report_ahead(self, patience_s: float = 0.0) -> None:
        """Reads on in the feed for the outcomes of open steps alone. It applies nothing."""
        follow, more, until_s = self.state.follow, True, now_s() + patience_s
        if is_from_the_start := self._history.is_behind:
            self._history.note_place(follow)  # so that only a server with all of it answers
            follow = Follow(0, follow.position, follow.chain_hash)
        while self._history.open and (more or now_s() < until_s):
            news = await self._home.news(self._history.vouched(follow))
            for item in news.items:
                if self._is_forged(item):
                    await self._distrust_home()
                    break
                self._history.note_place(item)
                self._history.hear(item.fact, is_from_the_start)
                follow = Follow(follow.heard + 1, item.position, item.chain_hash)
            more = news.more
            await asyncio.sleep(FOLLOW_APART_S)
        await self._history.sync()
