"""One seed in which nothing but the servers' real `JobLifecycle` opens and closes the jobs.

A job's log has a line for each step and each order, and its status follows from those lines. Sites
come and go, decline and fail, and the operator cancels. Every `Close` must then have its cause, and
every job must end unless it needs a site that stays away.
"""

import asyncio
import collections
import contextlib
import itertools
from types import SimpleNamespace
from unittest import mock

from msgspec.structs import replace

from splitledger.jobs import lifecycle
from splitledger.protocol import job_life
from splitledger.protocol import notices as said
from splitledger.protocol.entries import Retire
from splitledger.protocol.ports import LedgerUnavailableError
from splitledger.protocol.queue import CANCELLED, NO_SITE
from splitledger.protocol.snapshots import Snapshot
from splitledger.system.concurrency import now_s, race
from tests.notices import plan
from tests.simulation.queues.servers import Server
from tests.simulation.queues.story import SITES, FakeOperator, Story

STEPS = 6  # of each site
TIMERS_S = {"AWAY_S": 3.0, "QUEUE_HOLD_S": 2.0, "SCORING_S": 4.0, "STOPPING_S": 5.0}
END_S = 240.0  # from the end of the last fault until every job has ended that can


def facts_in(job, lines):
    """Returns the fields of a status that follow from a log."""
    saved, retired, is_stopped = dict.fromkeys(job.job.hospitals, 0), [], False
    left = [*saved]
    for line in filter(None, lines):
        kind, _, site = line.decode().partition(" ")
        if kind == "step" and site in left:
            saved[site] += 1
        elif kind == "retire" and left and site not in retired:
            retired.append(site)
        is_stopped |= kind == "stop" and bool(left)
        left = [s for s in saved if saved[s] < STEPS and s not in retired and not is_stopped]
    return SimpleNamespace(
        saved=sum(saved.values()),
        saved_by_hospital=saved,
        steps_by_hospital=dict.fromkeys(saved, STEPS),
        steps_left=sum(STEPS - saved[site] for site in left),
        retired=retired,
        stopped=is_stopped,
        cancelled=is_stopped,
        finished=not left,
        settled=not left,
        snapshots=[] if left else [Snapshot(1, True, 1, [])],
    )


class JobsOperator(FakeOperator):
    """Asks a job's real processes, which say whether they are ready and how much they have."""

    def __init__(self, story, job):
        super().__init__(story, job.label)
        self._job = job

    async def inspect(self, server, seen=None):
        story, job = self._story, self._job
        if status := await super().inspect(server, seen):
            facts = facts_in(job, story.oracle.logs[job.run][: status.durable])
            return replace(status, most_jobs=story.most_jobs[job.run], **vars(facts))
        return None

    async def ask(self, server, question, answer):
        order = question.entry
        line = f"retire {order.node}" if isinstance(order, Retire) else "stop"
        next(each for each in self._story.servers if each.name == server).orders[self._job.run] = (
            line
        )


class JudgingServer(Server):
    def __init__(self, story, name):
        super().__init__(story, name)
        self.orders = {}  # by run: the last that `serve` has given its process

    async def _see_to_duties(self, api):
        async def take_calls():
            while True:
                api.called_s |= dict.fromkeys(self._story.present, now_s())
                await asyncio.sleep(1)

        copy = self.copy
        copy.job, copy.is_deserted = lambda run: copy.queue.by_run[run], lambda _: False
        copy.survive_a_loss = lambda holders: len(holders) > 1
        contacts = SimpleNamespace(saved={}, called_s={}, fetches=0, bypass_for=lambda _: None)
        own = lifecycle.JobLifecycle(copy, self.follower, api, contacts)
        await race(super()._see_to_duties(api), own.keep_jobs_going(), take_calls())

    async def _propose(self, run, keeper, window):
        story = self._story
        while True:
            await asyncio.sleep(self._world.about(story.pace_s))
            job = story.oracle.queue.by_run[run]
            able = [s for s in story.present if job.takes_part(s) and s in job.job.hospitals]
            steps = [f"step {site}" for site in able if run not in story.broken]
            line = self.orders.pop(run, None) or story.chance.choice(steps or [""])
            with contextlib.suppress(LedgerUnavailableError):
                if keeper._reader.ready and line:
                    await window.append(line.encode())


class Lives(Story):
    server_class = JudgingServer

    def __init__(self, world):
        super().__init__(world)
        self.present = [*SITES]
        self.broken = {}  # by run: whether it fails at its sites or at its servers
        self.most_jobs = collections.defaultdict(lambda: self.chance.choice([1, 9, 9]))
        self._was_absent = set()
        self.oracle.on_close = self._check

    @contextlib.contextmanager
    def staged(self):
        fakes = {
            "operator_for": lambda job, _=None: contextlib.nullcontext(JobsOperator(self, job)),
            "lay_out": lambda _, job: job,
            "folder_of": lambda *_: SimpleNamespace(code=None),
            "code": SimpleNamespace(is_here=lambda *_: True),
        }
        with (
            mock.patch.multiple(lifecycle, **fakes),
            mock.patch.multiple(job_life, **TIMERS_S),
            super().staged(),
        ):
            yield

    async def _tell(self):
        world, queue = self.world, self.oracle.queue
        await race(asyncio.sleep(40), self._keep_busy(), self._keep_striking(), self._answer())
        await self._until_calm()
        calm_s, answering = world.now_s, asyncio.create_task(self._answer())
        while awaited := [job.name for job in queue.jobs if self._must_end(job)]:
            world.require_within(world.now_s - calm_s, END_S, f"progress: {awaited} never end")
            await asyncio.sleep(0.5)
        answering.cancel()

    def _must_end(self, job):
        sites = (site for site in job.job.hospitals if not job.stays_away(site))
        return not job.is_over and (job.is_cancelled or {*sites} <= {*self.present})

    def _check(self, job, close):
        """Holds a `Close` that has counted to the job's true log, and to what has befallen it."""
        world, log = self.world, self.oracle.logs[job.run]
        facts = facts_in(job, log)
        if close.gives_way:
            lacks_memory = any(self.most_jobs[each.run] == 1 for each in self.oracle.queue.jobs)
            lacks_a_site = (
                self._was_absent.intersection(job.job.hospitals) or job.run in self.broken
            )
            how, has_cause = "given way", lacks_a_site or lacks_memory
        elif close.failure == CANCELLED:
            how, has_cause = "been cancelled", job.is_cancelled
        elif close.failure == NO_SITE:
            how, has_cause = "lost its sites", all(map(job.stays_away, job.job.hospitals))
        elif close.failure:
            how, has_cause = "failed", job.run in self.broken
        else:
            how, has_cause = "finished", facts.finished and not facts.cancelled
            stored = (facts_in(job, log[: each.length_of(job.run)]) for each in self.servers)
            is_safe = sum(each.finished for each in stored) > 1 or self._victim or job.is_cancelled
            world.require(is_safe, f"durability: one server alone has the end of {job.name}")
        world.seen[f"a job has {how}"] += 1
        world.require(has_cause, f"life: {job.name} has {how} without cause")

    async def _keep_busy(self):
        """Plays the operator, and takes sites away."""
        chance, queue = self.chance, self.oracle.queue
        while True:
            await asyncio.sleep(self.world.about(2))
            job = chance.choice(queue.jobs)
            if len(queue.jobs) < 5:
                sites = chance.sample(SITES, chance.choice([1, 2]))
                new = plan(next(self._names), sites, len(self.servers))
                self._hand_in("operator", said.Offer(new.run, queue.next_attempt, new))
                if chance.random() < 0.25:
                    self.broken[new.run] = chance.choice(["sites", "servers"])
            elif (draw := chance.random()) < 0.1:
                self._hand_in("operator", said.Cancelled(job.run, job.attempt))
            elif draw < 0.2:
                site = chance.choice(job.job.hospitals)
                self._hand_in(site, said.Answer(job.run, "declined", bytes(16)))
            elif draw < 0.3 and job.failure:
                self._hand_in("operator", job.offer(queue.next_attempt))
            if chance.random() < 0.15:
                self._was_absent.add(site := chance.choice(SITES))
                self.present = [s for s in SITES if (s in self.present) != (s == site)]

    async def _answer(self):
        """Says what the sites' `serve` would, and the servers' of a job that keeps stopping."""
        while True:
            await asyncio.sleep(1)
            for job, site in itertools.product(self.oracle.queue.jobs, self.present):
                if site in job.unanswered:
                    self._hand_in(site, said.Answer(job.run, "approved", bytes(16)))
                elif job.is_open and site in job.job.hospitals and site not in job.sites:
                    if facts_in(job, self.oracle.logs[job.run]).finished:
                        self._hand_in(site, said.SiteReport(job.run, job.attempt, 0, "done"))
                    elif self.broken.get(job.run) == "sites":
                        self._hand_in(site, said.SiteReport(job.run, job.attempt, 0, "failing"))
            for job, server in itertools.product(self.oracle.queue.open, self.servers):
                if self.broken.get(job.run) == "servers" and server.name not in job.servers:
                    self._say_at(server, said.ServerReport(job.run, job.attempt, 0, "broken"))

    def _faults_to_draw(self):
        """A thief may close a job as he likes."""
        return [each for each in super()._faults_to_draw() if each != self._steal]
