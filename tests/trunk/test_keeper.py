"""How long the process of a closed job lives, and what it holds when it ends."""

import asyncio
import contextlib
from unittest import mock

import pytest
from msgspec.structs import replace

from splitledger.config.timing import CLOSED_IDLE_S, CLOSED_WRITE_S, OPENING_S
from splitledger.protocol.entries import Retire
from splitledger.protocol.messages import AskSnapshots, Fetch, FetchLog, Inspect, Message
from splitledger.protocol.ports import DeclinedError
from splitledger.protocol.steps import Blob, digest
from splitledger.system.concurrency import stop
from splitledger.trunk.keeper import Closing, Keeper, ServerPorts
from splitledger.trunk.log.archive import Archive
from tests.protocol.scripts import A
from tests.trunk.lone import T0, T1, T2, TERMS, Lone, alone, started


async def kept(server: Lone, closing: Closing, name: str = T0, **more) -> asyncio.Task[None]:
    async def serve(_: object) -> None:
        await asyncio.Future()

    server.network.serve = mock.AsyncMock(side_effect=serve)
    stores = server.records, server.blobs, server.parts
    ports = ServerPorts(server.network, server.ledger, *stores, None, None, server.waits, **more)
    return await started(Keeper(name, "run", server.job, None, ports).run_closed(closing))


async def keeps_asking(server: Lone, caller: str, opening: Message) -> None:
    [answer] = server.network.serve.call_args.args
    for _ in range(int(2 * CLOSED_IDLE_S)):
        with contextlib.suppress(DeclinedError):
            await answer(mock.AsyncMock(peer=caller), opening)
        await asyncio.sleep(1)


@alone
async def test_only_a_caller_that_is_answered_keeps_a_closed_job_open(server: Lone) -> None:
    keeper = await kept(server, Closing(0, 0, (), is_whole=True))
    await keeps_asking(server, "operator", FetchLog(0))
    assert not keeper.done()
    await keeps_asking(server, A, AskSnapshots())
    assert keeper.done()
    await keeper


@alone
async def test_a_job_that_a_caller_keeps_open_is_still_found_whole(server: Lone) -> None:
    vouch = mock.Mock()
    closing = Closing(0, 0, (), is_whole=True)
    keeper = await kept(server, closing, is_doubted=lambda: not vouch.called, vouch=vouch)
    await keeps_asking(server, "operator", FetchLog(0))
    assert vouch.call_count == 1 and not keeper.done()
    await stop(keeper)


@alone
async def test_a_caller_that_waits_for_the_network_keeps_the_job_open(server: Lone) -> None:
    with mock.patch.object(Keeper, "wanted", wanted := asyncio.Event()):
        closing, told = Closing(0, 0, (), is_whole=True), mock.Mock()
        keeper = await kept(server, closing, note_starting=told)
        await keeps_asking(server, A, AskSnapshots())
    assert wanted.is_set() and told.called and not keeper.done()
    await stop(keeper)


@alone
async def test_a_full_disk_is_freed_of_what_two_others_have_pruned(server: Lone) -> None:
    sums = [Blob("sum", str(version), digest(b"sum")) for version in (1, 32, 33, 64)]
    for blob in sums:
        await server.blobs.write(blob, b"sum")
    server.others[T1].pruned, server.others[T2].pruned = 64, 32
    with mock.patch.object(Archive, "disk_stall_s", 1000):
        keeper = await kept(server, Closing(9, 9, (), is_whole=False))
        await asyncio.sleep(2 * CLOSED_WRITE_S)
    assert server.blobs.held() == sums[2:]
    await stop(keeper)


@alone
async def test_later_servers_hold_a_closed_job_where_its_own_are_too_few(server: Lone) -> None:
    def holders(*servers: str, leaving: tuple[str, ...] = (), at: int = 1) -> set[str]:
        server.peers.share_among({name: f"host-{name}:1" for name in servers}, leaving)
        return {*server.peers.machines.spread(server.peers.keepers(at))[:3]}

    own, later = [T0, T1, T2], [f"trunk-{number}" for number in range(5, 9)]
    assert holders(*own, *later) == {*own}
    assert holders(T0, T1, later[0]) == {T0, T1, later[0]} and T2 not in server.peers.others()
    assert holders(*own, later[0], leaving=(T1,)) == {T0, T2, later[0]}
    assert T1 in server.peers.ring(0)  # as the others copy from it
    assert set().union(*(holders(T0, *later, at=n) for n in range(20))) == {T0, *later}


@alone
async def test_a_later_server_that_is_absent_is_made_up_for(server: Lone) -> None:
    server.peers.give_up(["trunk-5"])
    server.peers.share_among({T0: "a:1", "trunk-5": "b:1"}, ())
    server.hears_of(T0)
    assert server.peers.is_absent("trunk-5")


@alone
async def test_a_closed_job_that_one_machine_of_several_keeps_is_not_whole(server: Lone) -> None:
    server.archive = Archive(server.job, "run", server.records)  # which takes any terms
    server.reads(replace(TERMS, job=server.job.identity()), Retire(T2))
    await server.writes_the_log()
    await server.archive.until_durable(2)
    await kept(server, Closing(0, 0, (), True, servers={T0: "a:1", T2: "b:1"}))
    [answer] = server.network.serve.call_args.args
    await answer(channel := mock.AsyncMock(peer="operator"), Inspect(counts=True))
    [status] = channel.send.call_args.args
    assert status.shortfall == "two machines are not known to hold the log"


@alone
async def test_a_full_server_keeps_no_caller_of_a_closed_job_waiting(server: Lone) -> None:
    server.archive = Archive(server.job, "run", server.records)
    server.reads(replace(TERMS, job=server.job.identity()))
    await server.writes_the_log()
    await server.archive.until_durable(1)
    await server.blobs.write(blob := Blob("sum", "1", digest(b"sum")), b"sum")
    server.disk.failing += 1
    await kept(server, Closing(0, 0, (), is_whole=False))
    await asyncio.sleep(OPENING_S / 4)
    assert server.network.serve.called
    [answer], channel = server.network.serve.call_args.args, mock.AsyncMock(peer=T1)
    await answer(channel, Fetch(blob))
    assert channel.send.call_args.args[1] == b"sum"
    with pytest.raises(DeclinedError):  # as an empty page would mean that the log ends there
        await answer(channel, FetchLog(0))
    server.disk.failing -= 1
    await asyncio.sleep(5)
    await answer(channel, FetchLog(0))
    assert len(channel.send.call_args.args[0].entries) == 1
