"""Finds out which of two servers is wrong, once their chain hashes are seen to differ.

A server of release 0.3.0 whose disk was emptied under it stored empty entries in place of its
job's. Such a log is *blanked*: each of its entries is either empty, or the true log's entry at that
position. It holds nothing that the true log lacks, so the server replaces it with the true log.

Any other difference comes from faults beyond the model, and either log may have saved steps that
the other lacks. Both are then kept, and the servers say that they differ.
"""

import asyncio
import contextlib
import functools
import math
from collections.abc import Sequence
from typing import Literal

from splitledger.config.timing import CENSUS_S, FLUSH_S
from splitledger.config.versions import SECOND
from splitledger.errors import FatalError, StartAgainError
from splitledger.protocol.entries import NO_OP, announced_wire
from splitledger.protocol.messages import FetchLog, Log
from splitledger.protocol.ports import LinkError, Network
from splitledger.protocol.steps import next_chain_hash
from splitledger.system.concurrency import Signal, Waits, now_s
from splitledger.trunk.log.archive import Archive

_TRIES = 10  # to read the other log. Whoever has seen the difference will see it again.


class OtherLogError(FatalError):
    """This server and its coordinator have read different logs."""


class BlankedLogError(StartAgainError):
    """This server's log is a blanked copy of `true_log`."""

    def __init__(self, peer: str, true_log: list[bytes]) -> None:
        super().__init__(f"its log has empty entries where the log of {peer} has the job's")
        self.true_log = true_log


def judge(own: Sequence[bytes], other: Sequence[bytes]) -> Literal["none", "own", "other", "both"]:
    """Says which of two logs lacks entries of the other, at the positions that both have."""
    differences = [pair for pair in zip(own, other, strict=False) if pair[0] != pair[1]]
    if not differences:
        return "none"
    if all(here == NO_OP for here, _ in differences):
        return "own"
    return "other" if all(there == NO_OP for _, there in differences) else "both"


class Comparisons:
    def __init__(self, archive: Archive, network: Network, waits: Waits) -> None:
        self._archive, self._network, self._waits = archive, network, waits
        self._doubted: dict[str, OtherLogError | None] = {}
        self._differed_s: dict[str, float] = {}  # when, though neither log was blanked
        self._changed = Signal()

    def doubt(self, peer: str, error: OtherLogError | None = None) -> None:
        """Has that server's log compared. `error` ends this server unless one log is blanked."""
        if error or now_s() > self._differed_s.get(peer, -math.inf) + CENSUS_S:
            self._doubted[peer] = error or self._doubted.get(peer)
            self._changed.notify()

    @property
    def are_due(self) -> bool:
        return bool(self._doubted)

    @property
    def may_be_fatal(self) -> bool:
        return any(self._doubted.values())

    async def run(self) -> None:
        while await self._changed.until(lambda: self._doubted):
            peer, is_settled = next(iter(self._doubted)), False
            with self._waits.on(f"{peer}, to compare a log that differs from this server's"):
                for _ in range(_TRIES):
                    with contextlib.suppress(LinkError):
                        is_settled = await self._settle(peer)
                        break
            if (error := self._doubted.pop(peer)) and not is_settled:
                raise error

    async def _settle(self, peer: str) -> bool:
        """Returns whether this server's log has all that the other has at the same positions."""
        own = await self._own_log()
        await asyncio.sleep(2 * FLUSH_S)  # as the other sends only what is on its disk
        other = await self._log_of(peer)
        match judge(own, other):
            case "own" if not self._may_be_blanked(own, other):
                self._differed_s[peer] = now_s()
                return False
            case "own" if any(entry != NO_OP for entry in own[len(other) :]):
                raise LinkError(f"{peer} has yet to store this server's last entries")
            case "own":
                raise BlankedLogError(peer, other)
            case "other":  # which doubts its own log once it is shown this one's chain hash
                common = min(len(own), len(other))
                with contextlib.suppress(LinkError):
                    await self._ask(peer, FetchLog(common, self._archive.chain_hash_at(common)))
            case "both":
                self._differed_s[peer] = now_s()
                return False
        return True

    def _may_be_blanked(self, own: list[bytes], other: list[bytes]) -> bool:
        """Whether release 0.3.0 could have left this log. A liar can fill any empty entry too."""
        state, pairs = self._archive.state, enumerate(zip(own, other, strict=False))
        first = next(at for at, (here, there) in pairs if here != there)
        said = (entry for entry in own[first:] if entry != NO_OP and not announced_wire(entry))
        has_finished_since = state.finished and any(said)
        return state.rules <= SECOND.rules and not has_finished_since

    async def _own_log(self) -> list[bytes]:
        entries = []
        for position in range(1, self._archive.state.position + 1):
            entries.append(self._archive.entry_at(position))
            if position % 500 == 0:
                await asyncio.sleep(0)
        return entries

    async def _log_of(self, peer: str) -> list[bytes]:
        entries: list[bytes] = []
        chain_hash = self._archive.chain_hash_at(0)
        while (page := await self._ask(peer, FetchLog(len(entries)))).entries:
            chain_hash = functools.reduce(next_chain_hash, page.entries, chain_hash)
            if (page.generation, page.chain_hash) != (self._archive.generation.number, chain_hash):
                raise LinkError(f"{peer} has a log of another generation, or has replaced its log")
            entries += page.entries
        return entries

    async def _ask(self, peer: str, request: FetchLog) -> Log:
        async with self._network.dial(peer) as channel:
            await channel.send(request)
            return await channel.receive(Log)
