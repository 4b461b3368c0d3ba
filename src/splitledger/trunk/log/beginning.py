"""Proposes a job's terms, once a second server has come to the same.

`Begin` is final, and holds every node to its fingerprint and its first weights. A faulty server's
would shut the sound ones out for good. So a server first asks the others for their own terms. The
first two that agree begin the job, and any that differs from those stops as it reads the entry.

Only a server that the job has left alone begins on its own word. The log takes no order before
`Begin`, so a trial's order to retire a server that has never started is heeded here first.
"""

import asyncio
import itertools
from dataclasses import dataclass

from splitledger.config.timing import LOOK_S, RETRY_SOON_S
from splitledger.errors import FatalError
from splitledger.protocol.entries import Begin
from splitledger.protocol.messages import Probe, Terms
from splitledger.protocol.ports import LinkError, Network
from splitledger.system.concurrency import Signal, Waits, race
from splitledger.trunk.log.archive import LogView
from splitledger.trunk.log.reader import LogReader
from splitledger.trunk.membership.peers import Peers


def objection(theirs: Begin, own: Begin) -> FatalError | None:
    """Returns why a server with its `own` terms could not join a job that has `theirs`."""
    try:
        theirs.require(own)
    except FatalError as error:
        return error
    return None


@dataclass
class Beginning:
    _terms: Begin
    _log: LogView
    _reader: LogReader
    _peers: Peers
    _network: Network
    _waits: Waits

    def __post_init__(self) -> None:
        self._told: dict[str, Begin] = {}
        self._dismissed: set[str] = set()
        self._changed = Signal()

    async def run(self) -> None:
        if not self._log.state.terms:
            await race(self._until_begun(), self._begin())
        await asyncio.Future()

    def do_without(self, server: str) -> None:
        if self._terms.fewest_machines == 1:
            self._dismissed.add(server)
            self._changed.notify()

    async def _until_begun(self) -> None:
        await self._log.until(lambda: self._log.state.terms)

    async def _begin(self) -> None:
        with self._waits.on(self._awaited):
            asking = itertools.starmap(self._keep_asking, enumerate(self._peers.others()))
            await race(self._until_confirmed(), *asking)
        while True:
            await self._reader.propose(self._terms)

    def _others(self) -> set[str]:
        return {*self._log.state.roster.at("serving")} - {self._peers.name} - self._dismissed

    async def _until_confirmed(self) -> None:
        """Raises if every server has answered, and no two of them agree."""

        def is_confirmed() -> bool:
            objections = (objection(each, self._terms) for each in self._told.values())
            return not (self._others() and all(objections))

        def is_hopeless() -> bool:
            pairs = itertools.combinations(self._told.values(), 2)
            return self._others() <= self._told.keys() and all(itertools.starmap(objection, pairs))

        await self._changed.until(lambda: is_confirmed() or is_hopeless())
        if not is_confirmed():
            server, theirs = min(self._told.items())
            while not await self._reader.propose(None) or self._log.state.terms:
                pass  # this server may only have lost its disk, and have the log yet to read
            error = objection(theirs, self._terms)
            assert error
            raise type(error)(
                f"The job cannot begin, as no two trunk servers agree on its terms. Here those of "
                f"{server} stand for the run's, though either server may be the wrong one. {error}"
            )

    async def _keep_asking(self, turn: int, server: str) -> None:
        await asyncio.sleep(turn * RETRY_SOON_S)
        while True:
            try:
                async with self._network.dial(server) as channel:
                    await channel.send(Probe(0))
                    self._told[server] = (await channel.receive(Terms)).terms
            except LinkError:
                self._told.pop(server, None)
            self._changed.notify()
            await asyncio.sleep(LOOK_S)

    def _awaited(self) -> str:
        unheard = ", ".join(sorted(self._others() - self._told.keys())[:4])
        differ = f", as {', '.join(sorted(self._told)[:4])} has others" if self._told else ""
        return f"a second trunk server to confirm the job's terms{differ}. Start {unheard}"
