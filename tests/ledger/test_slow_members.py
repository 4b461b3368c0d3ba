"""Members whose calls take longer than the usual deadlines, as on a starved or distant machine."""

import asyncio
import contextlib
import functools
import sys
from collections.abc import AsyncIterator
from pathlib import Path

import msgspec

from splitledger.config.node import split_address
from splitledger.config.timing import MEMBER_ANSWER_S, MEMBER_WRITE_S
from splitledger.system.concurrency import race
from tests.ledger.rig import MEMBERS, RUN_MEMBER, A, B, C, D, Rig, idle_rig, until, waited


class Relays:
    """Stand at members' addresses, and hold each new connection up."""

    def __init__(self, rig: Rig, stack: contextlib.AsyncExitStack) -> None:
        self._rig, self._stack = rig, stack
        self.delays_s: dict[str, float] = {}  # by address

    async def start_behind(self, *names: str) -> None:
        for name in names:
            member, port = self._rig.members[name], 7020 + 2 * MEMBERS.index(name)
            host = split_address(member.peer)[0]
            client, peer = f"{host}:{port}", f"{host}:{port + 1}"
            for address, target in (member.client, client), (member.peer, peer):
                relay = functools.partial(self._relay, address, target)
                server = await asyncio.start_server(relay, *split_address(address))
                self._stack.callback(server.close)
            config = msgspec.structs.replace(
                self._rig.config(name), listen=client, listen_peer=peer
            )
            encoded = msgspec.json.encode(config).decode()
            self._rig.start_program(name, [sys.executable, "-c", RUN_MEMBER, encoded])

    async def _relay(self, address: str, target: str, reader, writer) -> None:
        async def copy(source, sink) -> None:
            while data := await source.read(1 << 16):
                sink.write(data)
                await sink.drain()

        with contextlib.suppress(OSError, asyncio.CancelledError), contextlib.closing(writer):
            await asyncio.sleep(self.delays_s.get(address, 0))
            answers, onward = await asyncio.open_connection(*split_address(target))
            with contextlib.closing(onward):
                await race(copy(reader, onward), copy(answers, writer))


@contextlib.asynccontextmanager
async def relayed_rig(folder: Path) -> AsyncIterator[tuple[Rig, Relays]]:
    async with contextlib.AsyncExitStack() as stack, idle_rig(folder) as rig:
        yield rig, Relays(rig, stack)


@waited
async def test_a_member_that_is_slow_to_reach_itself_joins(tmp_path: Path) -> None:
    async with relayed_rig(tmp_path) as (rig, relays):
        rig.start(A, B, C)
        await rig.until_voting(A, B, C)
        relays.delays_s[rig.members[D].peer] = 1.2 * MEMBER_ANSWER_S
        await relays.start_behind(D)
        await until(lambda: "joining" in rig.output(D))
        relays.delays_s.clear()
        await rig.until_repaired()


@waited
async def test_members_that_are_slow_to_reach_each_other_bootstrap(tmp_path: Path) -> None:
    async with relayed_rig(tmp_path) as (rig, relays):
        relays.delays_s = {member.peer: 1.2 * MEMBER_ANSWER_S for member in rig.members.values()}
        await relays.start_behind(A, B, C)
        await until(lambda: all("bootstrapping" in rig.output(name) for name in (A, B, C)))
        relays.delays_s.clear()
        await rig.until_voting(A, B, C)


@waited
async def test_a_member_that_is_slow_to_reach_the_others_joins(tmp_path: Path) -> None:
    async with relayed_rig(tmp_path) as (rig, relays):
        await relays.start_behind(A, B, C)
        await rig.until_voting(A, B, C)
        relays.delays_s = {member.client: MEMBER_WRITE_S for member in rig.members.values()}
        rig.start(D)
        await until(lambda: "joining" in rig.output(D))
        relays.delays_s.clear()
        await rig.until_repaired()
