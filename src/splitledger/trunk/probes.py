"""Answers `splitledger preflight`: with the run's terms, and with zeros to time a link by.

It needs neither the ledger nor a grant, so a hospital can try its link before it is admitted.
Servers ask each other in the same way before they begin a job (`log/beginning.py`).
"""

import asyncio
import contextlib

from msgspec.structs import replace

from splitledger.config.node import role_of
from splitledger.config.timing import SERVER_SILENCE_S
from splitledger.protocol.entries import Begin
from splitledger.protocol.messages import PROBE_PIECE_BYTES, Content, Probe, Terms
from splitledger.protocol.ports import Channel, LinkError
from splitledger.trunk.passes.shares import Allowance

_ZEROS = bytes(PROBE_PIECE_BYTES)


class Probes:
    def __init__(self, terms: Begin) -> None:
        self._terms = terms
        self._allowance = Allowance(per_s=0.2, burst=8)

    async def answer(self, channel: Channel, probe: Probe) -> None:
        await self._allowance.take(channel.peer)
        is_a_server = role_of(channel.peer) == "trunk"
        await channel.send(Terms(self._terms if is_a_server else replace(self._terms, trunk=b"")))
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(SERVER_SILENCE_S):
                for _ in range(probe.pieces):
                    await channel.receive(Content)
                    await channel.receive_payload(PROBE_PIECE_BYTES)
                for _ in range(probe.pieces):
                    await channel.send(Content(), _ZEROS)
                return
        raise LinkError(f"{channel.peer} is too slow for the speed test")
