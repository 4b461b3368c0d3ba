"""Two servers with different histories tell each other everything. Neither loses a stored byte."""

import asyncio
import contextlib
from unittest import mock

import pytest
from msgspec.structs import replace

from splitledger.protocol import messages
from splitledger.protocol.entries import NO_OP, Mark, Pause, Prune, Retire
from splitledger.protocol.ports import LinkError
from splitledger.protocol.steps import Blob, digest
from splitledger.system.concurrency import Waits
from splitledger.trunk.keeper import Closing, Keeper, ServerPorts
from splitledger.trunk.log.archive import Archive
from tests.simulation.network import FakeNetwork, Wires
from tests.simulation.world import Process
from tests.trunk.lone import JOB, OPENING, T0, T1, T2, Lone, alone, chain_hash_of, encoded

SHARED = encoded(replace(OPENING[0], job=JOB.identity()), *OPENING[1:])
OWN = [*SHARED, *encoded(Pause(0)), NO_OP]
OTHERS = {
    "shorter": [*SHARED, *encoded(Mark(0))],
    "as long": [*SHARED, *encoded(Mark(0)), NO_OP],
    "longer": [*SHARED, *encoded(Mark(0)), NO_OP, NO_OP, *encoded(Mark(1))],
}


def sums_of(content: bytes) -> list[Blob]:
    return [Blob("sum", str(version), digest(content)) for version in (1, 17)]


def openings_of(log: list[bytes]) -> list[tuple[str, messages.Message]]:
    seen = len(log), chain_hash_of(log)
    of_a_server = messages.FetchLog(*seen), messages.AskHoldings(0, True), messages.Attach(9, 0)
    of_an_operator = [
        messages.Inspect(seen),
        messages.Inspect(counts=True, reads_on=True),
        messages.Inventory(True, True),
        *(messages.Propose(order, seen) for order in (Prune(None, 32), Retire(T0))),
    ]
    return [*((T1, each) for each in of_a_server), *(("operator", e) for e in of_an_operator)]


@pytest.mark.parametrize("is_full", [False, True])
@pytest.mark.parametrize("how", OTHERS)
@alone
async def test_a_server_among_those_of_another_history_keeps_all(one, how, is_full, request):
    """The others have pruned everything, and the queue has the end of their log."""
    wires, disks, other = Wires(one.process.world, 0.002), {}, OTHERS[how]
    processes = {name: Process(one.process.world, name) for name in (T0, T1, T2, "operator")}
    networks = {name: FakeNetwork(wires, its, JOB.servers) for name, its in processes.items()}

    async def keep(name: str, log: list[bytes], content: bytes) -> None:
        disks[name] = disk = Lone(processes[name], name)
        stores = disk.records, disk.blobs, disk.parts
        ports = ServerPorts(networks[name], disk.ledger, *stores, None, None, Waits())
        (keeper := Keeper(name, "run", JOB, None, ports)).archive.extend(log)
        keeper.archive.state.pruned = 32 * (name != T0)
        for blob in sums_of(content):
            await disk.blobs.write(blob, content)
        await keeper.run_closed(Closing(len(other), len(other), (), is_whole=False))

    async def say(caller: str, opening: messages.Message) -> None:
        with contextlib.suppress(LinkError):
            async with networks[caller].dial(T0) as channel:
                await channel.send(opening)
                answers.append(await channel.receive_any())

    answers = []
    for process in processes.values():
        request.addfinalizer(process.unwind)
    with mock.patch.object(Archive, "disk_stall_s", 1000 * is_full):
        for name, log, content in (T0, OWN, b"own"), (T1, other, b"other"), (T2, other, b"other"):
            processes[name].create_task(keep(name, log, content))
        for caller, opening in openings_of(other):
            await asyncio.sleep(3)
            processes[caller].create_task(say(caller, opening))
        await asyncio.sleep(100)
    assert answers and Archive(JOB, "run", disks[T0].records).state.chain_hash == chain_hash_of(OWN)
    assert {*sums_of(b"own")} <= {*disks[T0].disk.blobs.visible}
