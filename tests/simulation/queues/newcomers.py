"""The story of `lives.py`, in which the operator also invites sites to jobs that are running.

The first site asks about newcomers, and approves them in its own time. No log may admit a site
without the approvals, and no site may be in two open jobs.
"""

import asyncio
import contextlib
import itertools
from types import SimpleNamespace
from unittest import mock

from splitledger.protocol import notices as said
from splitledger.protocol.entries import Admit
from splitledger.system.concurrency import race
from tests.notices import FIRST
from tests.simulation.queues import lives
from tests.simulation.queues.lives import JobsOperator, Lives, facts_in
from tests.simulation.queues.story import SITES

ASKING = SITES[0]


def facts_with_newcomers(job, lines):
    """A log admits nobody once it has no steps left."""
    sites, told = [*job.job.founding], []

    def facts():
        return facts_in(SimpleNamespace(job=SimpleNamespace(hospitals=sites)), told)

    for line in filter(None, lines):
        kind, _, site = line.decode().partition(" ")
        if kind == "admit" and site not in sites and not facts().finished:
            sites.append(site)
        elif site in sites or not site:
            told.append(line)
    return facts()


class AdmittingOperator(JobsOperator):
    async def ask(self, server, question, answer):
        if not isinstance(order := question.entry, Admit):
            return await super().ask(server, question, answer)
        self._story.check_admission(self._job.run, order.hospital)
        own = next(each for each in self._story.servers if each.name == server)
        own.orders[self._job.run] = f"admit {order.hospital}"
        return None


class Newcomers(Lives):
    def __init__(self, world):
        super().__init__(world)
        self._said = set()  # all approvals, as a recovery may take one out of the queue again

    @contextlib.contextmanager
    def staged(self):
        others = {"JobsOperator": AdmittingOperator, "facts_in": facts_with_newcomers, "STEPS": 20}
        with mock.patch.multiple(lives, **others), super().staged():
            yield

    def check_admission(self, run, site):
        job = self.oracle.queue.by_run[run]
        must_ask = ASKING in job.job.founding and (run, ASKING, "left") not in self._said
        needed = {(run, site, site), *[(run, ASKING, site)] * must_ask}
        self.world.require(needed <= self._said, f"consent: {job.name} admits {site} unapproved")
        self.world.seen[f"a newcomer is admitted{' with approval' * must_ask}"] += 1

    def _hand_in(self, name, statement):
        if isinstance(statement, said.Answer):
            self._said.add((statement.run, name, name if statement.says == "approved" else "left"))
        super()._hand_in(name, statement)

    async def _keep_busy(self):
        await race(super()._keep_busy(), self._keep_inviting())

    async def _keep_inviting(self):
        while True:
            await asyncio.sleep(self.world.about(0.5))
            queue = self.oracle.queue
            if ASKING not in queue.asking:
                self._hand_in(ASKING, said.Asks(FIRST, 0, True))
                continue
            for job in (each for each in queue.open if not each.is_first):
                if not job.invited:
                    site = self.chance.choice([s for s in SITES if s not in job.job.hospitals])
                    self._hand_in("operator", said.Invited(job.run, site, 64))
                for site in job.newcomers:
                    if job.awaits_the_answer_of(site) and site in self.present:
                        self._hand_in(site, said.Answer(job.run, "approved", bytes(16)))
                    if ASKING in job.awaited_for(site, queue.asking) and self.chance.random() < 0.3:
                        self._said.add((job.run, ASKING, site))
                        self._hand_in(ASKING, said.Welcomed(job.run, 0))
            for one, other in itertools.combinations(queue.open, 2):
                shared = [site for site in SITES if one.holds(site) and other.holds(site)]
                self.world.require(not shared, f"life: {shared} are in two open jobs")
