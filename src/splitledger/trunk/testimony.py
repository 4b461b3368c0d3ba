"""What a trunk server tells a member of the ledger.

A member that cannot trust its own disk asks the servers how far the log had come, and where the
other nodes are now. `docs/ledger.md` says what it does with the answers.
"""

import asyncio
from dataclasses import dataclass

from splitledger.concurrency import race
from splitledger.config.node import role_of
from splitledger.protocol.messages import Done, Located, Testify, Testimony
from splitledger.protocol.ports import SILENCE_S, TICK_S, Channel, DeclinedError, Ledger
from splitledger.trunk.archive import Archive
from splitledger.trunk.follower import Follower
from splitledger.trunk.peers import Peers


@dataclass
class Testimonies:
    _archive: Archive
    _peers: Peers
    _follower: Follower
    _ledger: Ledger

    def __post_init__(self) -> None:
        self._orders: dict[Channel, str] = {}  # whom each operator on the line wants retired

    async def pass_on_retirement(self, operator: Channel, server: str) -> None:
        """Tells of the order until the operator hangs up or the ledger is back.

        The ledger may be held up for want of that server's testimony. A founding that goes without
        it writes the `Retire` into the log, and until then the order has changed nothing.
        """

        async def until_ready() -> Done:
            while not self._follower.ready:
                await asyncio.sleep(TICK_S)
            return Done()

        self._orders[operator] = server
        try:
            await race(operator.receive(Done), until_ready())
        finally:
            del self._orders[operator]

    def testify(self, question: Testify) -> Testimony:
        self._ledger.fence()  # or an entry that is on its way here could make the answer untrue
        self._follower.stop_copying()  # and so could one from another server
        archive, state = self._archive, self._archive.state
        marks = (mark for mark in (*question.marks, state.position) if 0 <= mark <= state.position)
        asked = (name for line, name in self._orders.items() if line.silent_s() < SILENCE_S)
        return Testimony(
            state.position,
            links={mark: archive.link_at(mark) for mark in marks},
            retired_servers=tuple(node for node in state.retired if role_of(node) == "trunk"),
            addresses=self._peers.added_servers | state.roster.addresses,
            moves=state.moves,
            durable=archive.durable,
            retiring=tuple(asked) if state.terms else (),  # no entry counts before `Begin`
        )

    async def locate(self) -> Located:
        if not await self._follower.read_to_the_end():
            raise DeclinedError("not-ready")
        state = self._archive.state
        return Located(state.roster.addresses, state.moves, self._archive.durable)
