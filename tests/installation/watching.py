"""Has a trunk server's real `JobLifecycle` watch a job, whose processes and clock are a test's."""

import contextlib
import itertools
from collections.abc import Callable, Iterable
from unittest import mock

from splitledger.jobs import lifecycle
from splitledger.protocol.job_life import Memory
from splitledger.protocol.notices import Close
from splitledger.system.concurrency import Waits

LOOK_S = 2


class Watcher:
    """`others` returns the statuses of a survey. Each look takes two seconds."""

    def __init__(self, node, others: Callable[[], dict] = dict, only: str | None = None):
        self.now_s, self.orders, self.news = 0, [], []
        self.follower = mock.Mock(saved={}, is_in_touch=False, is_held_up_by=lambda _: False)
        self.api = mock.Mock(saved={}, awaited={}, paused={}, called_s={}, waits=Waits())
        self.lifecycle = lifecycle.JobLifecycle(
            node.copy, self.follower, self.api, node.contacts, only
        )
        self._copy, self._others = node.copy, others

    async def sees(self, statuses: Iterable) -> Close | None:
        """Looks once for each status, at the first open job. Returns how it closes, if it does."""

        async def inspect(_):
            self.now_s += LOOK_S
            for status in statuses:
                return status
            raise EOFError

        async def survey():
            return self._others()

        async def ask(_, proposal, __):
            self.orders.append(proposal.entry)

        async def say(statement):
            self.news.append(statement)
            if isinstance(statement, Close):
                raise EOFError

        statuses, job, self.follower.say = iter(statuses), self._copy.queue.open[0], say
        asking = contextlib.nullcontext(mock.Mock(inspect=inspect, survey=survey, ask=ask))
        fakes = {
            "operator_for": lambda *_: asking,
            "now_s": lambda: self.now_s,
            "lay_out": mock.Mock(),
        }
        with mock.patch.multiple(lifecycle, LOOK_S=0, **fakes), contextlib.suppress(EOFError):
            await self.lifecycle._watch(job.run, job.turn, Memory())
        return next((each for each in self.news if isinstance(each, Close)), None)

    async def sees_for(self, time_s: float, status_now: Callable[[], object]) -> Close | None:
        return await self.sees(status_now() for _ in itertools.repeat(0, int(time_s // LOOK_S)))
