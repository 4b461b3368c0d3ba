"""Has each round computed again in another zone, before the coordinator proposes it.

One wrong bit in an update would give a version that no other server can make again, and so spoil
the job for good. So a *checker* applies the round's sum to a state of its own, and the round
is proposed only if both have the same digests. If they differ, neither knows which of them is
wrong. Both then forget their states, and the next try goes to another checker. A coordinator that
is always wrong closes no round, and is replaced like one that is slow.

A checker keeps its state from round to round, so the coordinator stays with one that answers.
"""

import asyncio
import logging
from asyncio import FIRST_COMPLETED
from dataclasses import dataclass

from splitledger.concurrency import Waits, now_s, stop
from splitledger.config.timing import ANSWER_S, RETRY_S
from splitledger.protocol import chunks
from splitledger.protocol.messages import CheckRound, Content, RoundDigests
from splitledger.protocol.models import Buffer, ModelError, RoundFacts
from splitledger.protocol.ports import Channel, DeclinedError, LinkError, Network
from splitledger.protocol.steps import Blob
from splitledger.trunk import shared_memory
from splitledger.trunk.aggregation.states import OtherBitsError, States
from splitledger.trunk.log.archive import LogView
from splitledger.trunk.membership.peers import Peers
from splitledger.trunk.replicas.placement import FEWEST_REPLICAS, Replicas, patience_s

log = logging.getLogger(__name__)


@dataclass
class Checks:
    _weights_bytes: int
    _log: LogView
    _peers: Peers
    _replicas: Replicas
    _states: States
    _network: Network
    _waits: Waits

    def __post_init__(self) -> None:
        self._last = ""  # that has agreed
        self._differed_s: dict[str, float] = {}
        self._took_s = 0.0  # the last check

    async def ask(self, facts: RoundFacts, total: Buffer) -> tuple[str, RoundDigests] | None:
        """Returns a checker and its digests, or None if the run has no other server.

        When an answer is late, the next server is asked too.
        """
        asking: dict[asyncio.Task[RoundDigests | None], str] = {}
        tried: list[str] = []
        began_s, wait_s = now_s(), max(patience_s(self._weights_bytes), 2 * self._took_s)
        try:
            with self._waits.on(f"a server in another zone to check round {facts.number}"):
                while checkers := self._checkers():
                    if server := next((each for each in checkers if each not in tried), None):
                        tried.append(server)
                        asking[asyncio.create_task(self._ask(server, facts, total))] = server
                    else:
                        await asyncio.sleep(RETRY_S)
                        tried = [*asking.values()]
                    if asking:
                        await asyncio.wait(asking, timeout=wait_s, return_when=FIRST_COMPLETED)
                    for task in [each for each in asking if each.done()]:
                        server = asking.pop(task)
                        if digests := task.result():
                            self._last, self._took_s = server, now_s() - began_s
                            return server, digests
        finally:
            await stop(*asking)
        return None

    def note_difference(self, checker: str, version: int) -> None:
        log.error(
            "computes round %d again, as %s has come to other weights. If this goes on, check the "
            "memory and the processor of the server that is always one of the two",
            version,
            checker,
        )
        self._differed_s[checker], self._last = now_s(), ""

    def _checkers(self) -> list[str]:
        """The standby comes late, as a round that it has begun to check uses up its state."""
        peers = self._peers
        ring = peers.ring(peers.name)
        apart = [
            server
            for server in reversed(ring[1:])
            if peers.machines.are_enough([peers.name, server], FEWEST_REPLICAS, peers.keepers(0))
        ]
        apart.sort(key=lambda each: (each != self._last, self._differed_s.get(each, -1.0)))
        return peers.best_first(apart)

    async def _ask(self, server: str, facts: RoundFacts, total: Buffer) -> RoundDigests | None:
        try:
            async with self._network.dial(server) as channel:
                await channel.send(CheckRound(facts))
                said = Content(chunks.after_first_chunk(len(total)))
                await chunks.send_chunks(channel, said, total)
                return await channel.receive(RoundDigests)
        except LinkError:
            return None

    async def answer(self, channel: Channel, request: CheckRound) -> None:
        async def fetch(blob: Blob) -> Buffer:
            if data := await self._replicas.fetch(blob):
                return data
            raise DeclinedError("not-found")

        room = shared_memory.allocate(await chunks.announced_bytes(channel))
        total = await chunks.receive_chunks(channel, room)
        state, before = self._log.state, request.facts.number - 1
        await self._log.until(lambda: state.version >= before, ANSWER_S)
        if state.version != before or state.coordinator == self._peers.name:
            raise DeclinedError("not-ready")
        try:
            digests = await self._states.check(total, request.facts, fetch)
        except (OtherBitsError, ModelError) as error:
            log.error("cannot check round %d. %s", request.facts.number, error)
            self._states.forget()
            raise DeclinedError("model-failed") from None
        await channel.send(digests)
