"""Tells the log of servers that have computed differently. `protocol/verdicts.py` judges them."""

import asyncio
import logging
from dataclasses import dataclass

from splitledger.config.timing import RETRY_S
from splitledger.protocol.entries import Differed
from splitledger.protocol.verdicts import describe, doubts_after
from splitledger.system.concurrency import Signal
from splitledger.trunk.log.archive import LogView
from splitledger.trunk.log.reader import LogReader

log = logging.getLogger(__name__)

_MOST_UNTOLD = 16  # a fault that lasts shows again


@dataclass
class Differences:
    _name: str
    _log: LogView
    _reader: LogReader

    def __post_init__(self) -> None:
        self._untold: list[Differed] = []
        self._noted = Signal()

    @property
    def is_outvoted(self) -> bool:
        """Whether this server is, by the log or by an entry that is on its way there."""
        own = (doubts_after(each).get(self._name) for each in self._untold)
        is_logged = self._log.state.roster.is_outvoted(self._name)
        return is_logged or any(doubt and doubt.is_outvoted for doubt in own)

    def report(self, differed: Differed) -> None:
        """Tells the log, unless it has been told of that dispute since this work began."""
        doubts, roster = doubts_after(differed), self._log.state.roster
        is_news = any(
            doubt.is_outvoted or roster.places[server].disputed_at <= differed.seen
            for server, doubt in doubts.items()
        )
        is_new = all(each.sides != differed.sides for each in self._untold)
        have_votes = not any(map(roster.is_outvoted, differed.servers))
        if is_news and is_new and have_votes and len(self._untold) < _MOST_UNTOLD:
            if any(each.is_outvoted or not roster.doubt_of(s) for s, each in doubts.items()):
                log.error("%s", describe(*next(iter(doubts.items()))))
            self._untold.append(differed)
            self._noted.notify()

    async def run(self) -> None:
        while await self._noted.until(lambda: self._untold):
            if self._reader.ready and await self._reader.propose(self._untold[0]):
                del self._untold[0]
            else:
                await asyncio.sleep(RETRY_S)
