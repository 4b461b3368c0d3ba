"""What a trunk server tells a member of the ledger.

A member that cannot trust its own disk asks the servers how far the log had come, and where the
other nodes are now. `docs/ledger.md` says what it does with the answers.
"""

import asyncio
import contextlib
from dataclasses import dataclass

from msgspec.structs import replace

from splitledger.concurrency import every, race
from splitledger.config.node import role_of
from splitledger.config.timing import INTRODUCE_EVERY_S, KEEPALIVE_S, timing
from splitledger.protocol.messages import AskHighWaterMark, Done, HighWaterMark, Introduce, Located
from splitledger.protocol.ports import Channel, DeclinedError, Ledger, LinkError, Network
from splitledger.trunk.log.archive import Archive
from splitledger.trunk.log.reader import LogReader
from splitledger.trunk.membership.peers import Peers


def high_water_mark_of(archive: Archive, question: AskHighWaterMark) -> HighWaterMark:
    state = archive.state
    marks = (mark for mark in (*question.marks, state.position) if 0 <= mark <= state.position)
    return HighWaterMark(
        state.position,
        chain_hashes={mark: archive.chain_hash_at(mark) for mark in marks},
        retired_servers=tuple(node for node in state.retired if role_of(node) == "trunk"),
        addresses=state.roster.addresses,
        moves=state.moves,
        moved_at=state.moved_at,
        durable=archive.durable,
    )


@dataclass
class HighWaterMarks:
    _archive: Archive
    _peers: Peers
    _reader: LogReader
    _ledger: Ledger
    _network: Network

    def __post_init__(self) -> None:
        self._orders: dict[Channel, str] = {}  # whom each operator on the line wants retired

    async def keep_introducing(self) -> None:
        """On an added server, whenever it has lost the ledger, and so has no heartbeats either.

        The members may know only the servers of their files. If those have lost their logs, nobody
        else can tell them of this one, without which they may not bootstrap.
        """
        archive, roster = self._archive, self._archive.state.roster

        async def introduce_to(server: str) -> None:
            with contextlib.suppress(LinkError):
                async with self._network.dial(server) as channel:
                    await channel.send(Introduce(roster.addresses))
                    await channel.receive(Done)

        await archive.until(lambda: self._peers.name in roster.addresses)
        while True:
            await asyncio.sleep(INTRODUCE_EVERY_S)
            if not self._reader.ready and roster.counts(self._peers.name):
                await every(map(introduce_to, self._peers.others()))

    async def pass_on_retirement(self, operator: Channel, server: str) -> None:
        """Tells of the order until the operator hangs up or the ledger is back.

        The ledger may be held up for want of that server's high-water mark. A bootstrap that goes
        without it writes the `Retire` into the log, and until then the order has changed nothing.
        """

        async def until_ready() -> Done:
            while not self._reader.ready:
                await asyncio.sleep(KEEPALIVE_S)
            return Done()

        self._orders[operator] = server
        try:
            await race(operator.receive(Done), until_ready())
        finally:
            del self._orders[operator]

    def answer(self, question: AskHighWaterMark) -> HighWaterMark:
        self._ledger.fence()  # or an entry that is on its way here could make the answer untrue
        self._reader.stop_copying()  # and so could one from another server
        state = self._archive.state
        asked = (
            name for line, name in self._orders.items() if line.silent_s() < timing().silence_s
        )
        return replace(
            high_water_mark_of(self._archive, question),
            addresses=self._peers.added_servers | state.roster.addresses,
            retiring=tuple(asked) if state.terms else (),  # no entry counts before `Begin`
        )

    async def locate(self) -> Located:
        state = self._archive.state
        # A member that hears of its successor stops, so it hears of none that could be dropped.
        if not await self._reader.read_to_the_end() or state.moved_at > self._archive.replicated:
            raise DeclinedError("not-ready")
        return Located(state.roster.addresses, state.moves, self._archive.durable)
