"""Real members and real etcd, through lost disks, pauses and blackouts."""

import asyncio
import contextlib
import itertools
import random
import signal
import socket
from pathlib import Path

import psutil
import pytest

from splitledger.concurrency import now_s, stop
from splitledger.config.node import split_address
from splitledger.ledger import layout
from splitledger.ledger.gateway import Gateway, MemberError
from splitledger.ledger.member import etcd
from tests.clusters import is_alive
from tests.ledger.rig import MEMBERS, A, B, C, Rig, idle_rig, running_rig, until, waited

LOSSES = [Rig.wipe, Rig.roll_back, Rig.damage]


@pytest.mark.parametrize("lose_disk", [Rig.wipe, Rig.roll_back])
@waited
async def test_plain_etcd_loses_an_acknowledged_commit(tmp_path: Path, lose_disk) -> None:
    async def answered(call):
        while True:
            with contextlib.suppress(MemberError, TimeoutError):
                return await asyncio.wait_for(call(), 5)
            await asyncio.sleep(0.1)

    def start(*names: str) -> None:
        for name in names:
            flags = etcd.flags(rig.config(name), rig.state(name), etcd.Cluster(MEMBERS, "plain"))
            rig.start_program(name, ["etcd", *(f"--{k}={v}" for k, v in flags.items())])

    async with idle_rig(tmp_path) as rig, rig.session(A) as session:
        a, b, c = (Gateway(session, rig.members[name].client) for name in MEMBERS)
        start(A, B, C)
        for member in (a, b, b, c, c):
            cluster_id = (await answered(member.probe)).cluster_id
        rig.back_up(B)
        rig.kill(C)
        await answered(lambda: a.bootstrap({layout.BOOTSTRAP_KEY: b"saved"}))
        assert await a.read_constant(layout.BOOTSTRAP_KEY, cluster_id) == b"saved"
        rig.kill(A, B)
        lose_disk(rig, B)
        start(B)
        await until(rig.state(B).joinpath("member", "wal").exists)
        start(C)
        await answered(lambda: c.bootstrap({layout.BOOTSTRAP_KEY: b"refused"}))
        assert await c.read_constant(layout.BOOTSTRAP_KEY, cluster_id) == b"refused"


@pytest.mark.parametrize("lose_disk", LOSSES)
@pytest.mark.parametrize("returns", ["the member", "the server"])
@waited
async def test_the_supervisor_waits_for_a_disk_that_holds_the_commit(
    tmp_path: Path, lose_disk, returns: str
) -> None:
    saved = b"saved" * 256  # long enough that `damage` cannot miss it
    async with running_rig(tmp_path) as rig:
        rig.back_up(B)
        rig.kill(C)
        await rig.commit(saved)
        await rig.servers[2].stop()
        rig.kill(A, B)
        lose_disk(rig, B)
        rig.start(B, C)
        await until(
            lambda: all("third ledger member, or trunk-2" in rig.waiting(m) for m in (B, C))
        )
        if returns == "the member":
            rig.start(A)
        else:
            rig.servers[2].start()
        await rig.commit(b"refused")
        await rig.assert_log(saved, b"refused")


@waited
async def test_each_member_in_turn_loses_its_disk_and_joins_again(tmp_path: Path) -> None:
    async with running_rig(tmp_path) as rig:
        for name, lose_disk in zip(MEMBERS, LOSSES, strict=True):
            rig.back_up(name)
            await rig.commit(name.encode())
            rig.kill(name)
            lose_disk(rig, name)
            rig.start(name)
            await rig.until_voting(name)
            assert "joining" in rig.output(name)
            assert len(list(rig.state(name).glob("etcd-*"))) == 1
        await rig.assert_log(*(name.encode() for name in MEMBERS))


@waited
async def test_two_members_carry_on_when_the_third_is_gone_for_good(tmp_path: Path) -> None:
    async with running_rig(tmp_path) as rig:
        rig.kill(C)
        await rig.commit(b"one")
        rig.kill(B)
        rig.start(B)
        await rig.commit(b"two")
        assert "ledger-1 is waiting" in rig.output(A)
        rig.kill(A, B)
        rig.start(A, B)
        await rig.assert_log(b"one", b"two")


@waited
async def test_a_blackout_with_a_lost_disk_and_a_server_that_stays_away(tmp_path: Path) -> None:
    async with running_rig(tmp_path) as rig:
        await rig.commit(b"before")
        await rig.servers[2].stop()
        rig.kill(A, B, C)
        rig.wipe(A)
        rig.start(A, B)
        await until(lambda: "third ledger member, or trunk-2" in rig.waiting(A))
        rig.start(C)
        await rig.assert_log(b"before")


@waited
async def test_a_paused_leader_wakes_to_find_its_cluster_replaced(tmp_path: Path) -> None:
    async with running_rig(tmp_path) as rig:
        await rig.commit(b"before")
        leader = await rig.leader()
        forgetful = next(name for name in MEMBERS if name != leader)
        rig.back_up(forgetful)
        writes = asyncio.create_task(keep_writing(rig, []))
        await until(lambda: len(rig.servers[0].log) > 50)
        rig.signal(signal.SIGSTOP, leader)
        rig.kill(forgetful)
        await stop(writes)
        rig.roll_back(forgetful)
        rig.start(forgetful)
        await until(lambda: "voting" in rig.output(forgetful))
        rig.signal(signal.SIGCONT, leader)
        await rig.commit(b"after")
        await until(lambda: "giving up this etcd" in rig.output(leader))
        await rig.until_voting(*MEMBERS)
        rig.kill(forgetful)  # so that the old leader's copy is put to use
        await rig.assert_log(b"before", b"after")


@pytest.mark.parametrize("lose_disk", [Rig.wipe, Rig.roll_back])
@waited
async def test_losing_every_ledger_disk_costs_no_entry(tmp_path: Path, lose_disk) -> None:
    async with running_rig(tmp_path) as rig:
        for name in MEMBERS:
            rig.back_up(name)
        saved = [b"saved %d" % number for number in range(20)]
        await rig.commit(*saved)
        await rig.servers[2].stop()
        rig.kill(*MEMBERS)
        for name in MEMBERS:
            lose_disk(rig, name)
        rig.start(*MEMBERS)
        await until(lambda: all(rig.waiting(m).startswith("trunk-2 to say") for m in MEMBERS))
        assert not any("bootstrapping" in rig.output(name) for name in MEMBERS)
        rig.servers[2].start()
        await rig.assert_log(*saved)


@pytest.mark.parametrize("lose_disk", [Rig.wipe, Rig.roll_back])
@waited
async def test_losing_the_servers_disks_too_stops_the_ledger(tmp_path: Path, lose_disk) -> None:
    async with running_rig(tmp_path) as rig:
        for name in MEMBERS:
            rig.back_up(name)
        await rig.commit(b"saved")
        for server in rig.servers:
            await until(lambda server=server: server.log)
            server.claims_durable = 1
        await until(lambda: all(list(rig.credentials(m).folder.glob("*-test")) for m in MEMBERS))
        rig.kill(*MEMBERS)
        for name in MEMBERS:
            lose_disk(rig, name)
        for server in rig.servers:
            await server.stop()
            server.log, server.claims_durable = [], 0
            server.start()
        rig.start(*MEMBERS)
        await until(
            lambda: any("FatalError: The log had reached" in rig.output(m) for m in MEMBERS)
        )
        assert not any("bootstrapping" in rig.output(name) for name in MEMBERS)


@waited
async def test_etcd_dies_with_its_member_and_is_replaced_when_it_dies_alone(tmp_path: Path) -> None:
    async with running_rig(tmp_path) as rig:
        member = psutil.Process(rig.processes[A].pid)
        member.children()[0].kill()
        await until(lambda: rig.output(A).count("voting") > 1)
        (child,) = member.children()
        member.kill()
        await until(lambda: not is_alive(child))


async def keep_writing(rig: Rig, committed: list[bytes]) -> None:
    async def write(writer: int) -> None:
        for count in itertools.count():
            entry = b"%d/%d" % (writer, count)
            await rig.servers[writer % len(rig.servers)].commit(entry)
            committed.append(entry)

    async with asyncio.TaskGroup() as writers:
        for writer in range(6):
            writers.create_task(write(writer))


async def survive_random_faults(rig: Rig, draw: random.Random, rounds: int) -> None:
    """Faults overlap within a round. One disk at most is lost before all three vote again."""

    async def fault(name: str, may_lose_disk: bool) -> None:
        delay_s, for_s, kind = draw.uniform(0, 2), draw.choice([0, 1, 3, 7]), draw.randrange(3)
        again_s, lose_disk = draw.uniform(0, 3), draw.choice(LOSSES)
        await asyncio.sleep(delay_s)
        if kind == 0 and not may_lose_disk:
            rig.signal(signal.SIGSTOP, name)
            await asyncio.sleep(for_s)
            rig.signal(signal.SIGCONT, name)
            return
        rig.kill(name)
        if may_lose_disk:
            lose_disk(rig, name)
        await asyncio.sleep(for_s)
        rig.start(name)
        if kind == 1:  # and again, while it is still waiting
            await asyncio.sleep(again_s)
            rig.kill(name)
            rig.start(name)

    committed: list[bytes] = []
    writes = asyncio.create_task(keep_writing(rig, committed))
    for name in MEMBERS:
        rig.back_up(name)
    for _ in range(rounds):
        victims = draw.sample(MEMBERS, draw.randint(1, 3))
        await asyncio.gather(
            *(fault(name, name == victims[0] and draw.random() < 0.7) for name in victims)
        )
        await rig.until_repaired()
        await asyncio.sleep(draw.random())
        rig.back_up(draw.choice(MEMBERS))
    assert not writes.done()
    await stop(writes)
    await rig.assert_log()
    assert len(committed) > rounds
    assert set(committed) <= set(rig.servers[0].log)


@pytest.mark.parametrize(
    ("seed", "rounds"),
    [(0, 3), *(pytest.param(s, 25, marks=pytest.mark.drill) for s in (1, 2, 3, 4))],
)
@waited
async def test_random_overlapping_faults(tmp_path: Path, seed: int, rounds: int) -> None:
    async with running_rig(tmp_path) as rig:
        await survive_random_faults(rig, random.Random(seed), rounds)


@pytest.mark.drill
@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
@waited
async def test_losing_the_leader_costs_three_seconds_at_most(tmp_path: Path, fault) -> None:
    async with running_rig(tmp_path) as rig:
        await rig.commit(b"before")
        rig.signal(fault, await rig.leader())
        since_s = now_s()
        await rig.commit(b"after")
        assert now_s() - since_s <= 3


@pytest.mark.drill
@waited
async def test_the_ledger_is_back_well_within_15_s_of_a_blackout(tmp_path: Path) -> None:
    async with running_rig(tmp_path) as rig:
        await rig.commit(b"before")
        rig.kill(*MEMBERS)
        rig.start(*MEMBERS)
        since_s = now_s()
        await rig.commit(b"after")
        assert now_s() - since_s <= 8


@pytest.mark.drill
@waited
async def test_a_bootstrap_from_a_member_that_caught_up_by_snapshot(tmp_path: Path) -> None:
    async with running_rig(tmp_path) as rig:
        rig.kill(A)
        committed: list[bytes] = []
        writes = asyncio.create_task(keep_writing(rig, committed))
        await until(lambda: len(committed) > 12_000, within_s=600)
        rig.start(A)
        await rig.until_repaired()
        rig.kill(C)
        await stop(writes)
        await rig.commit(b"last")
        rig.kill(A, B)
        assert list(rig.state(A).glob("etcd-*/member/snap/*.snap"))
        rig.wipe(B)
        rig.start(A, B)
        await rig.assert_log(b"last")


@waited
async def test_a_member_whose_etcd_cannot_start_does_not_keep_the_others_apart(
    tmp_path: Path,
) -> None:
    async with running_rig(tmp_path) as rig:
        await rig.commit(b"before")
        rig.kill(A, B, C)
        with socket.create_server(split_address(rig.config(A).members[A].client)):
            rig.start(A, B)
            await until(lambda: "giving up this etcd" in rig.output(A))
            rig.start(C)
            await rig.commit(b"after")
        await rig.assert_log(b"before", b"after")


@waited
async def test_two_members_that_are_left_in_different_clusters_find_each_other(
    tmp_path: Path,
) -> None:
    async with running_rig(tmp_path) as rig:
        rig.signal(signal.SIGSTOP, C)
        rig.kill(B)
        rig.start(B)
        await rig.commit(b"without C")
        await rig.until_voting(A, B)
        rig.kill(B)
        rig.signal(signal.SIGCONT, C)
        await rig.assert_log(b"without C")
