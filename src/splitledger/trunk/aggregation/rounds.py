"""Turns saved steps into the next version of the trunk, on the coordinator.

Closing a round is: add up its gradients, take one optimiser step, store the sum as three replicas,
have the result checked (`checks.py`) and propose `Round`. That is a pure function of the log, so if
two servers do it, the first entry to land counts and the other's work is wasted, nothing worse.

Two loops run side by side, because a sum takes as long as its slowest server. `_sum_from` chooses
each round's steps and starts its sum, and `_close_from` takes the sums in order. While the second
is busy the first lets the next round grow, up to its largest size, so no backlog builds up.
"""

import asyncio
import collections
import itertools
from dataclasses import dataclass
from typing import Literal, NamedTuple, NoReturn

from splitledger.concurrency import Signal, now_s, race, stop
from splitledger.config.timing import ROUND_S, SLOW_S
from splitledger.protocol.budget import SMALL_BYTES
from splitledger.protocol.entries import Round, Saved
from splitledger.protocol.groups import whole_groups
from splitledger.protocol.messages import RoundDigests, Version
from splitledger.protocol.models import Buffer
from splitledger.protocol.points import reach
from splitledger.protocol.rounds import CHECKPOINT_ROUNDS, round_span
from splitledger.protocol.steps import Blob
from splitledger.trunk.aggregation.checks import Checks
from splitledger.trunk.aggregation.states import States
from splitledger.trunk.aggregation.sums import Sums
from splitledger.trunk.aggregation.versions import Versions
from splitledger.trunk.hashing import digest_by_chunks
from splitledger.trunk.log.archive import LogView
from splitledger.trunk.log.reader import LogReader
from splitledger.trunk.membership.peers import Peers
from splitledger.trunk.replicas.placement import Replicas, patience_s

SUMS_AT_ONCE = 3  # of a small trunk. A large one has room for one, beside the one that is applied.


class _Summing(NamedTuple):
    steps: list[Saved]
    total: asyncio.Task[Buffer]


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
            await race(self._lead(), self._log.until(self._is_overtaken))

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
        base, summing = self._built_on, collections.deque[_Summing]()
        self._is_computing = False
        try:
            await race(
                self._sum_from(base.steps if base else 0, summing),
                self._close_from(base.version + 1 if base else 1, summing),
                self._pass_on_entries(),
            )
        finally:
            await stop(*(each.total for each in summing))

    async def _pass_on_entries(self) -> None:
        while True:
            position = self._state.position
            await self._log.until(lambda: self._state.position > position)  # noqa: B023
            self._moved.notify()

    async def _sum_from(self, start: int, summing: collections.deque[_Summing]) -> NoReturn:
        """Begins to add up each round as soon as it is due."""
        state, (fewest, most) = self._state, round_span(self._round_steps)
        at_once = SUMS_AT_ONCE if self._versions.weights_bytes <= SMALL_BYTES else 1

        def end_at(steps: int) -> int:
            return min(start + steps, state.snapshot_after(start))

        def is_due() -> bool:
            is_busy = self._is_computing or any(each.total.done() for each in summing)
            is_full = state.saved >= end_at(most if is_busy else fewest)
            return is_full and state.applied <= start and len(summing) < at_once

        while True:
            await self._moved.until(is_due)
            steps = whole_groups(state.unapplied[start - state.applied :], end_at(most) - start)
            summing.append(_Summing(steps, asyncio.create_task(self._sums.total(steps))))
            self._moved.notify()
            start += len(steps)

    async def _close_from(self, first: int, summing: collections.deque[_Summing]) -> None:
        """Returns once the log has taken another server's round in place of its own.

        It also returns if a checker has come to other digests, so that all is computed again.
        """
        await self._states.catch_up(first - 1)
        for version in itertools.count(first):
            await self._moved.until(lambda: summing)
            await summing[0].total
            self._is_computing = True
            trunk = await self._close(version, summing.popleft())
            if trunk is None or self._state.newest != self._proposed:
                break
            self._built_on = self._proposed
            self._states.keep_as_latest(version, trunk)

    async def _close(self, version: int, summed: _Summing) -> Buffer | None:
        """Returns the state that it proposed, once the log has a round of this number."""
        reach("trunk.round-summed")
        steps, total = summed.steps, summed.total.result()
        facts = self._state.round_facts(version, steps)
        checkpoint = None
        async with asyncio.TaskGroup() as group:
            of_sum = group.create_task(self._keep("sum", version, total))
            elsewhere = group.create_task(self._checks.ask(facts, total))
            trunk, served, served_digest = after = await self._states.advance(total, facts)
            self._versions.offer(Version(version, tuple(self._others())), served, served_digest)
            if version % CHECKPOINT_ROUNDS == 0:
                # A write that is overdue goes on while the next round changes the state.
                checkpoint = await self._keep("state", version, await self._states.set_aside(trunk))
            own = RoundDigests(served_digest, checkpoint) if checkpoint else None
            own = own or await self._states.digests_of(after)
        if (checked := elsewhere.result()) and checked[1] != own:
            self._checks.note_difference(checked[0], version)
            self._states.forget()
            return None
        reach("trunk.round-recorded")
        through = steps[-1].index + 1
        self._proposed = Round(
            version, through, self._peers.name, of_sum.result(), served_digest, checkpoint
        )
        self._is_computing = False
        self._moved.notify()
        while self._state.version < version:
            await self._reader.propose(self._proposed, reached="trunk.round-proposed")
        return trunk

    async def _keep(self, kind: Literal["sum", "state"], version: int, data: Buffer) -> bytes:
        """Stores a blob's replicas, and returns its digest."""
        blob = Blob(kind, str(version), await digest_by_chunks(data))
        await self._replicas.keep_for_good(blob, data)
        return blob.digest

    def _others(self) -> list[str]:
        return list(filter(self._peers.is_live, self._peers.ring(self._peers.name)[1:]))
