"""Has another server make the trunk's part of a snapshot too, before the coordinator files it.

The rounds' digests vouch for a state only as it was then, and leave out the frozen weights. A part
is kept for good, so its very bytes are put to a poll (`trunk/passes/polls.py`). A server that
cannot make the log's rounds again has that as its result, and is outvoted like any that differs.
"""

import asyncio
import contextlib
import logging
from dataclasses import dataclass

from splitledger.config.timing import ANSWER_S, LONGEST_LEASE_S
from splitledger.protocol.messages import Repeated, RepeatPart
from splitledger.protocol.models import Buffer
from splitledger.protocol.ports import Channel, DeclinedError
from splitledger.protocol.steps import Blob, digest, microseconds
from splitledger.system.concurrency import Waits, now_s
from splitledger.trunk.aggregation.states import OtherBitsError, States
from splitledger.trunk.hashing import digest_by_chunks
from splitledger.trunk.log.archive import Archive
from splitledger.trunk.passes.polls import Poll, Witnesses
from splitledger.trunk.replicas.placement import patience_s

log = logging.getLogger(__name__)

_OTHER_BITS = digest(b"other bits")


@dataclass
class PartChecks:
    _log: Archive
    _states: States
    _witnesses: Witnesses
    _waits: Waits

    async def confirmed(self, version: int) -> tuple[Blob, Buffer]:
        """Returns a version's part once a second server has the same, unless no other is sound.

        Raises `OtherBitsError` if neither of the two can make that version.
        """
        made, is_doubted = None, False
        with self._waits.on(f"another server to confirm version {version} for a snapshot"):
            while True:
                async with contextlib.aclosing(self._poll(version, is_doubted)) as poll:
                    made = made or await self._make(version)
                    with contextlib.suppress(DeclinedError):
                        if not self._witnesses.others or await poll.confirms(made[0]):
                            break
                if is_doubted := poll.has_differed:
                    made = None
                    self._states.forget()
                await asyncio.sleep(ANSWER_S)
        own, part = made
        if isinstance(part, OtherBitsError):
            raise part
        return Blob("state", str(version), own), part

    async def gives_in(self, version: int) -> bool:
        """Says whether this server, which cannot make a version, is outvoted by two that can."""
        async with contextlib.aclosing(self._poll(version)) as poll:
            with contextlib.suppress(DeclinedError):
                await poll.confirms(_OTHER_BITS)
        return self._witnesses.differences.is_outvoted

    async def answer(self, channel: Channel, request: RepeatPart) -> None:
        state = self._log.state
        if not await self._log.until(lambda: state.position >= request.seen[0], ANSWER_S):
            raise DeclinedError("not-ready")
        if self._log.differs_at(*request.seen) or request.version > state.version:
            raise DeclinedError("forked")
        if request.is_doubted:
            self._states.forget()
        try:
            async with asyncio.timeout(request.patience_us / 1e6):
                own, _ = await self._make(request.version)
        except TimeoutError:
            raise DeclinedError("not-ready") from None
        await channel.send(Repeated(own))

    def _poll(self, version: int, is_doubted: bool = False) -> Poll:
        seen = self._log.state.position, self._log.state.chain_hash

        async def send(channel: Channel, for_s: float) -> None:
            await channel.send(RepeatPart(seen, microseconds(for_s), version, is_doubted))

        times_s = patience_s(self._states.state_bytes), now_s() + LONGEST_LEASE_S
        return Poll(self._witnesses, "snapshot", seen[0], send, *times_s, True)

    async def _make(self, version: int) -> tuple[bytes, Buffer | OtherBitsError]:
        self._states.settle()
        try:
            part = await self._states.part(version)
        except OtherBitsError as error:
            log.error("cannot make version %d of the trunk. %s", version, error)
            return _OTHER_BITS, error
        return await digest_by_chunks(part), part
