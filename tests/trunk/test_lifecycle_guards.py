"""A server leaves only when enough is on the disks of those that stay."""

import asyncio
from unittest import mock

from splitledger.config.timing import USUAL_LEASE_S, timing
from splitledger.protocol.budget import Budget
from splitledger.protocol.entries import Add, Drain, Retire
from splitledger.protocol.messages import Health, Heartbeat, Inspect
from splitledger.protocol.state import State
from splitledger.protocol.steps import Blob, digest
from splitledger.system.concurrency import Waits
from splitledger.trunk.membership.lifecycle import Lifecycle
from splitledger.trunk.status import Inspection
from tests.protocol.scripts import step
from tests.simulation.disk import FakeBlobFiles
from tests.trunk.lone import OPENING, T0, T1, T2, T3, T4, Lone, alone, encoded, started

LEASE_S = 10.0
SUM = Blob("sum", "5", digest(b"sum"))


def hears_disks(server: Lone, durable: dict[str, int]) -> None:
    healths = {name: Health(position, True) for name, position in durable.items()}
    server.peers.note(T1, Heartbeat(True, healths, 0, b"", {}))


async def living(server: Lone, has_steps: bool = False, lease_s: float | None = LEASE_S) -> None:
    server.archive.extend(server.ledger.entries)
    await server.follows_the_ledger()
    parts = server.archive, server.peers, server.reader, server.replicas
    await started(Lifecycle(*parts, lambda: has_steps, server.blobs, Waits(), lease_s).run())


async def stage_after(server: Lone, wait_s: float) -> str | None:
    await asyncio.sleep(wait_s)
    return server.state.roster.stage_of(server.peers.name)


@alone
async def test_only_the_disks_that_count_are_counted(server: Lone) -> None:
    def counts() -> tuple[int, int]:
        return peers.archived_on(replicas=3), peers.kept_by_others()

    peers = server.peers
    server.reads(*OPENING, Drain(T1, 0), Retire(T2))
    hears_disks(server, {T0: 9, T1: 8, T2: 7, T3: 6, T4: 5})
    assert counts() == (5, 5)
    hears_disks(server, {T0: 9, T3: 6})
    assert counts() == (0, 0)
    hears_disks(server, {})
    server.reads(Retire(T1), Retire(T3), Retire(T4))
    assert counts() == (0, 0)


@alone
async def test_a_server_that_was_added_enlists_once(
    server: Lone,
) -> None:
    new = Lone(server.process, "trunk-5")
    new.ledger.entries += encoded(Add("trunk-5", "there:1"))
    await living(new)
    assert await stage_after(new, 1) == "serving"
    await asyncio.sleep(5)
    assert sum(b"Enlist" in entry for entry in new.ledger.entries) == 1


@alone
async def test_a_server_leaves_once_others_have_its_drain_and_its_replicas(server: Lone) -> None:
    server.ledger.entries += encoded(Drain(T0, 0))
    await server.blobs.write(SUM, b"sum")
    await living(server)
    assert await stage_after(server, 30) == "draining" and server.holders(SUM) == [T0]
    server.hears_of(T1, T2, T3, durable=4)
    assert await stage_after(server, timing().silence_s - 0.2) == "draining"
    assert await stage_after(server, 1) == "drained" and server.holders(SUM) == [T0, T1, T2, T3]


@alone
async def test_a_server_leaves_no_gradient_that_it_cannot_read_on_one_disk(server: Lone) -> None:
    """The only other replica is on a server that is away, and the `Save` has yet to land."""
    blob = Blob.gradient(step(0).id, digest(b"gradient"))
    await server.blobs.write(blob, b"gradient")
    server.others[T4].blobs[blob] = b"gradient"
    server.ledger.entries += encoded(Drain(T0, 0))
    server.hears_of(T1, T2, T3, durable=4)
    with mock.patch.object(FakeBlobFiles, "read", side_effect=OSError("I/O")):
        await living(server)
        assert await stage_after(server, 60 + LEASE_S) == "draining"
        server.hears_of(T1, T2, T3, T4, durable=4)
        assert await stage_after(server, 5) == "drained"
    assert server.holders(blob) == [T1, T2, T3, T4]


@alone
async def test_a_server_with_steps_leaves_only_when_their_leases_are_over(server: Lone) -> None:
    server.ledger.entries += encoded(Drain(T0, 0))
    server.hears_of(T1, T2, durable=4)
    await living(server, has_steps=True)
    assert await stage_after(server, timing().silence_s + LEASE_S - 1) == "draining"
    assert await stage_after(server, 2) == "drained"


@alone
async def test_the_wait_for_steps_follows_the_jobs_lease_or_else_the_usual_one(
    server: Lone,
) -> None:
    for of_the_job_s, lease_s in (30, 30), (None, USUAL_LEASE_S):
        server = Lone(server.process)
        server.ledger.entries += encoded(Drain(T0, 0))
        server.hears_of(T1, T2, durable=4)
        await living(server, has_steps=True, lease_s=of_the_job_s)
        assert await stage_after(server, timing().silence_s + lease_s - 1) == "draining"
        assert await stage_after(server, 2) == "drained"


@alone
async def test_a_server_is_not_settled_until_the_log_is_on_its_own_disk(server: Lone) -> None:
    holdings = Budget(1), lambda: 0.0, lambda: True
    inspection = Inspection("trunk-0", server.archive, server.reader, *holdings, Waits())
    server.reads(*OPENING)
    with mock.patch.object(State, "finished", True):
        assert not (await inspection.status(Inspect())).settled
        await server.writes_the_log()
        assert (await inspection.status(Inspect())).settled
