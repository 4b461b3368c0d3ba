"""Turns saved steps into the next version of the trunk, on the coordinator.

Closing a round is: add up its gradients, take one optimiser step, store the sum as three replicas,
hear that a checker has the same result (`checks.py`), and propose `Round`. That is a pure function
of the log. So if two servers do it, the first entry counts and the other's work is only wasted.

Two loops run side by side, because a sum takes as long as its slowest server. `_sum_from` chooses
each round's steps and starts its sum, and `_close_from` takes the sums in order. While the second
is busy the first lets the next round grow, up to its largest size, so no backlog builds up.
"""

import asyncio
import collections
import contextlib
import itertools
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import NamedTuple, NoReturn

from splitledger.config.timing import RETRY_S, ROUND_S, SLOW_S
from splitledger.protocol.budget import SMALL_BYTES
from splitledger.protocol.entries import Round, Saved
from splitledger.protocol.groups import whole_groups
from splitledger.protocol.messages import Version
from splitledger.protocol.models import Buffer
from splitledger.protocol.points import reach
from splitledger.protocol.rounds import CHECKPOINT_ROUNDS, round_span
from splitledger.protocol.steps import Blob
from splitledger.system.concurrency import Signal, first_cause, now_s, race, stop
from splitledger.trunk.aggregation.checks import Check, Checks
from splitledger.trunk.aggregation.states import OtherBitsError, States
from splitledger.trunk.aggregation.sums import Sum, Sums
from splitledger.trunk.aggregation.versions import Versions
from splitledger.trunk.log.archive import LogView
from splitledger.trunk.log.reader import LogReader
from splitledger.trunk.membership.peers import Peers
from splitledger.trunk.replicas.placement import Replicas, patience_s

SUMS_AT_ONCE = 3  # of a small trunk. A large one has room for one, beside the one that is applied.


class _Summing(NamedTuple):
    steps: list[Saved]
    check: Check
    total: asyncio.Task[Sum]


@dataclass
class Rounds:
    _round_steps: int
    _log: LogView
    _reader: LogReader
    _peers: Peers
    _replicas: Replicas
    _versions: Versions
    _states: States
    _sums: Sums
    _checks: Checks
    # Has other servers make a version that this one cannot, and says whether it is then outvoted.
    _gives_in: Callable[[int], Awaitable[bool]] = lambda _: asyncio.sleep(0, False)

    def __post_init__(self) -> None:
        self._state = self._log.state
        self._is_computing = False
        self._built_on: Round | None = None  # the last round that it knows to be in the log
        self._proposed: Round | None = None  # its own latest proposal, or else the same
        self._moved = Signal()  # the log, or one of the two loops
        self._due_since_s: float | None = None
        self._least_patience_s = ROUND_S * patience_s(2 * self._versions.weights_bytes) / SLOW_S
        self._took_s = 0.0  # the last round, on whichever server
        self._elected_s = 0.0

    async def watch(self) -> None:
        """On every server: times the rounds, since any may be the next to close them."""
        state = self._state
        while await self._log.until(self._is_due):
            self._due_since_s, version = now_s(), state.version
            await self._log.until(lambda: state.version > version)  # noqa: B023
            self._took_s, self._due_since_s = now_s() - self._due_since_s, None

    @property
    def keeps_up(self) -> bool:
        """Each coordinator in turn gets as long as all before it had, in case the round is slow.

        A new one may first have earlier rounds to compute again. Each of those counts as progress,
        or its successor would only begin them anew.
        """
        if (due_s := self._due_since_s) is None:
            return True
        patience_s = max(self._least_patience_s, 2 * self._took_s, self._elected_s - due_s)
        return now_s() - max(due_s, self._elected_s, self._states.caught_up_s) < patience_s

    async def run(self) -> None:
        self._elected_s = now_s()
        while True:
            self._built_on = self._proposed = self._state.newest
            try:
                await race(self._lead(), self._log.until(self._is_overtaken))
            except* OtherBitsError as errors:
                error = first_cause(errors)
                assert isinstance(error, OtherBitsError)
                if not await self._gives_in(error.made.version):
                    raise
                await asyncio.Future()  # until it has been replaced

    def _is_due(self) -> bool:
        state = self._state
        return state.saved >= min(
            state.applied + self._round_steps, state.snapshot_after(state.applied)
        )

    def _is_overtaken(self) -> bool:
        """Another server has closed a round."""
        return self._state.newest not in (self._built_on, self._proposed)

    async def _lead(self) -> None:
        """Closes one round after another, for as long as the log takes them from this server."""
        summing = collections.deque[_Summing]()
        first, self._is_computing = self._state.version + 1, False
        try:
            await race(
                self._sum_from(first, self._state.applied, summing),
                self._close_from(first, summing),
                self._pass_on_entries(),
            )
        finally:
            await stop(*(each.total for each in summing))
            await self._checks.give_up()

    async def _pass_on_entries(self) -> None:
        while True:
            position = self._state.position
            await self._log.until(lambda: self._state.position > position)  # noqa: B023
            self._moved.notify()

    async def _sum_from(
        self, version: int, start: int, summing: collections.deque[_Summing]
    ) -> NoReturn:
        """Begins to add up each round as soon as it is due."""
        state, (fewest, most) = self._state, round_span(self._round_steps)
        at_once = SUMS_AT_ONCE if self._versions.weights_bytes <= SMALL_BYTES else 1

        def end_at(steps: int) -> int:
            return min(start + steps, state.snapshot_after(start))

        def is_due() -> bool:
            is_busy = self._is_computing or any(each.total.done() for each in summing)
            is_full = state.saved >= end_at(most if is_busy and not earlier_end else fewest)
            return is_full and state.applied <= start and len(summing) < at_once

        while True:
            earlier_end = self._checks.end_of(version, start)
            await self._moved.until(is_due)
            end = min(end_at(most), earlier_end or end_at(most))
            steps = whole_groups(state.unapplied[start - state.applied :], end - start)
            check = self._checks.begin(version, steps)
            total = asyncio.create_task(self._sums.total(steps, check.own.side))
            summing.append(_Summing(steps, check, total))
            self._moved.notify()
            version, start = version + 1, start + len(steps)

    async def _close_from(self, first: int, summing: collections.deque[_Summing]) -> None:
        """Returns once the log has taken another server's round in place of its own.

        It also returns if no checker has confirmed a round, so that the round is begun again.
        """
        await self._states.catch_up(first - 1)
        for version in itertools.count(first):
            await self._moved.until(lambda: summing)
            await summing[0].total
            self._is_computing = True
            is_proposed = await self._close(version, summing.popleft())
            self._states.settle()
            if not is_proposed or self._state.newest != self._proposed:
                break
            self._built_on = self._proposed

    async def _close(self, version: int, summing: _Summing) -> bool:
        """Returns whether it has proposed the round. If so, the log has one of this number."""
        reach("trunk.round-summed")
        steps, check, summed = summing.steps, summing.check, summing.total.result()
        facts, is_doubted = self._state.round_facts(version, steps), check.own.side.is_doubted

        async def keep(blob: Blob, data: Buffer) -> None:
            """A dispute may last, and each of its tries could leave other bytes on the disks."""
            if is_doubted:
                await has_ended.wait()
            if check.agreed or not is_doubted:
                await self._replicas.keep_for_good(blob, data)

        has_ended = asyncio.Event()
        async with asyncio.TaskGroup() as storing, contextlib.AsyncExitStack() as at_the_end:
            at_the_end.callback(has_ended.set)
            storing.create_task(keep(Blob("sum", str(version), summed.digest), summed.data))
            if (made := await self._states.apply(summed, facts, is_doubted)) is None:
                return False
            onwards = tuple(each for each in self._others() if each not in check.asked)
            self._versions.offer(Version(version, onwards), made.served, made.digests.served)
            checkpoint = None if version % CHECKPOINT_ROUNDS else made.digests.state
            if checkpoint:
                # A write that is overdue goes on while the next round changes the state.
                copy = await self._states.set_aside(made.state)
                storing.create_task(keep(Blob("state", str(version), checkpoint), copy))
            if not await self._checks.confirm(check, made.digests):
                await asyncio.sleep(RETRY_S * is_doubted)
                return False
        if summed.differing:
            self._checks.outvote(check, summed.differing)
        reach("trunk.round-recorded")
        self._proposed = Round(
            version, check.own.end, self._peers.name, summed.digest, made.digests.served, checkpoint
        )
        self._is_computing = False
        self._moved.notify()
        while self._state.version < version:
            await self._reader.propose(self._proposed, reached="trunk.round-proposed")
        return True

    def _others(self) -> list[str]:
        return list(filter(self._peers.is_live, self._peers.ring(self._peers.name)[1:]))
