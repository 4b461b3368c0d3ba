"""What a trunk server tells a member of the ledger.

A member that cannot trust its own disk asks the servers how far the log had come, and where the
other nodes are now. `docs/ledger.md` says what it does with the answers.
"""

from dataclasses import dataclass

from splitledger.config.node import role_of
from splitledger.protocol.messages import Located, Testify, Testimony
from splitledger.protocol.ports import DeclinedError, Ledger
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
        self._given_up: dict[str, None] = {}

    def give_up(self, node: str) -> None:
        """An operator has asked to retire it, and from now on this server says that it is retired.

        The log cannot be waited for: the ledger may be held up for want of that node's testimony.
        """
        self._given_up[node] = None

    def testify(self, question: Testify) -> Testimony:
        self._ledger.fence()  # or an entry that is on its way here could make the answer untrue
        state = self._archive.state
        gone = dict.fromkeys(state.retired) | self._given_up
        retired = (node for node in gone if role_of(node) == "trunk")
        marks = (mark for mark in (*question.marks, state.position) if 0 <= mark <= state.position)
        links = {mark: self._archive.link_at(mark) for mark in marks}
        added = self._peers.added_servers | state.roster.addresses
        return Testimony(state.position, links, tuple(retired), added, state.moves)

    async def locate(self) -> Located:
        if not await self._follower.read_to_the_end():
            raise DeclinedError("not-ready")
        state = self._archive.state
        return Located(state.roster.addresses, state.moves)
