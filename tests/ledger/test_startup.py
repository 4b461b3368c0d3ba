"""Real members and real etcd, through lost disks, pauses and blackouts."""

import asyncio
import contextlib
import itertools
import random
import signal
import socket
import sys
from pathlib import Path

import msgspec
import psutil
import pytest

from splitledger.config.node import split_address
from splitledger.ledger import layout
from splitledger.ledger.gateway import Gateway, MemberError
from splitledger.ledger.member import etcd, member_ids
from splitledger.protocol.generations import AWAITED_RECOVERY
from splitledger.system.concurrency import now_s, stop
from tests.clusters import is_alive
from tests.ledger.rig import (
    MEMBERS,
    RUN_MEMBER,
    A,
    B,
    C,
    D,
    Rig,
    idle_rig,
    running_rig,
    until,
    waited,
)
from tests.ledger.test_client import append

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
            flags = etcd.flags(rig.config(name), rig.state(name), etcd.Cluster(urls, "plain"))
            rig.start_program(name, ["etcd", *(f"--{k}={v}" for k, v in flags.items())])

    async with idle_rig(tmp_path) as rig, rig.session(A) as session:
        urls = {name: member_ids.url_of(rig.members[name]) for name in (A, B, C)}
        a, b, c = (Gateway(session, rig.members[name].client) for name in urls)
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
@waited
async def test_a_commit_that_nobody_has_read_outlasts_a_lost_disk_and_an_absent_member(
    tmp_path: Path, lose_disk
) -> None:
    """Of the three disks that are read, one never had the entry and one has lost it."""
    saved = b"saved" * 256  # long enough that `damage` cannot miss it
    async with running_rig(tmp_path) as rig:
        await rig.until_repaired()
        rig.back_up(B)
        rig.kill(D)
        for server in rig.servers:
            await server.stop()
        await append(rig.client(), saved)
        rig.kill(A, B, C)
        lose_disk(rig, B)
        rig.start(B, D)
        await until(lambda: all("ledger-0 or ledger-2," in rig.waiting(m) for m in (B, D)))
        rig.start(C)
        for server in rig.servers:
            server.start()
        await rig.commit(b"later")
        await rig.assert_log(saved, b"later")


@waited
async def test_each_member_in_turn_loses_its_disk_and_joins_again(tmp_path: Path) -> None:
    async with running_rig(tmp_path) as rig:
        for name, lose_disk in zip(MEMBERS, itertools.cycle(LOSSES)):
            rig.back_up(name)
            await rig.commit(name.encode())
            rig.kill(name)
            lose_disk(rig, name)
            rig.start(name)
            await rig.until_voting(name)
            assert "joining" in rig.output(name)
            assert len(list(rig.state(name).glob("etcd-*"))) == 1
            assert [peer.learner for peer in await rig.peers()] == [False] * 4
        await rig.assert_log(*(name.encode() for name in MEMBERS))


@waited
async def test_two_members_commit_nothing_while_a_third_changes_its_id(tmp_path: Path) -> None:
    """They would, if the third gave up its old ID before its new one voted."""
    async with running_rig(tmp_path) as rig, rig.session(A) as session:
        await rig.until_repaired()
        leader = await rig.leader()
        joiner, sleeper, *_ = (name for name in MEMBERS if name != leader)
        rig.kill(joiner)
        through = Gateway(session, rig.members[leader].client)
        for _ in ("a process that dies as a learner", "its successor, which does too"):
            await asyncio.sleep(1)  # etcd makes a member ID from its address and the second
            await member_ids.be_admitted(joiner, rig.members, through)
        rig.signal(signal.SIGSTOP, sleeper)
        with pytest.raises((TimeoutError, MemberError)):
            await asyncio.wait_for(through.probe(), 3)
        rig.signal(signal.SIGCONT, sleeper)
        rig.start(joiner)
        await rig.until_repaired()
        await rig.assert_log()


@waited
async def test_three_members_carry_on_when_the_fourth_is_gone_for_good(tmp_path: Path) -> None:
    async with running_rig(tmp_path) as rig:
        rig.kill(D)
        await rig.commit(b"one")
        rig.kill(B)
        rig.start(B)
        await rig.commit(b"two")
        assert "it has not committed for" in rig.output(A) + rig.output(C)
        rig.kill(A, B, C)
        rig.start(A, B, C)
        await rig.assert_log(b"one", b"two")


@waited
async def test_a_machine_that_has_been_replaced_takes_no_part(tmp_path: Path) -> None:
    """It listens where its member's address no longer leads, as after a change of DNS."""
    async with running_rig(tmp_path) as rig:
        await rig.commit(b"before")
        await rig.until_repaired()
        host = split_address(rig.members[A].client)[0]
        elsewhere = {"listen": f"{host}:7020", "listen_peer": f"{host}:7021"}
        config = msgspec.structs.replace(rig.config(A), state=str(rig.state("old")), **elsewhere)
        listed = await rig.peers()
        command = [sys.executable, "-c", RUN_MEMBER, msgspec.json.encode(config).decode()]
        rig.start_program("old", command)
        await until(lambda: "to lead to this machine" in rig.waiting("old"))
        await rig.commit(b"beside its successor")
        assert await rig.peers() == listed
        rig.kill(A, B, C, D)
        rig.start(B, C)
        await until(lambda: all("ledger-0 or ledger-3," in rig.waiting(m) for m in (B, C)))
        rig.start(D)
        await rig.assert_log(b"before", b"beside its successor")
        assert "joining" not in rig.output("old") and "bootstrapping" not in rig.output("old")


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
async def test_losing_every_ledger_disk_stops_the_ledger(tmp_path: Path, lose_disk) -> None:
    async with running_rig(tmp_path) as rig:
        for name in MEMBERS:
            rig.back_up(name)
        await rig.commit(b"saved")
        await until(lambda: all(list(rig.credentials(m).folder.glob("*-test-0")) for m in MEMBERS))
        rig.kill(*MEMBERS)
        for name in MEMBERS:
            lose_disk(rig, name)
        rig.start(*MEMBERS)
        await until(lambda: all(rig.waiting(m).startswith(AWAITED_RECOVERY) for m in MEMBERS))
        assert not any("bootstrapping" in rig.output(name) for name in MEMBERS)


@waited
async def test_a_disk_that_cannot_be_read_for_a_while_is_not_taken_for_lost(tmp_path: Path) -> None:
    async with running_rig(tmp_path) as rig:
        await rig.commit(b"before")
        await rig.until_repaired()
        rig.kill(*MEMBERS)
        (folder,) = rig.state(A).glob("etcd-*")
        (obstacle := folder / "member" / "wal" / "z.wal").mkdir()  # to read it is an `OSError`
        rig.start(A, B, C)
        await until(lambda: "a temporary error to pass" in rig.waiting(A))
        await until(lambda: all("ledger-0 or ledger-3," in rig.waiting(m) for m in (B, C)))
        obstacle.rmdir()
        await rig.assert_log(b"before")


@waited
async def test_a_cluster_whose_raft_log_has_grown_long_is_renewed(tmp_path: Path) -> None:
    async with running_rig(tmp_path) as rig:
        rig.kill(*MEMBERS)
        rig.options = ["1000"]
        rig.start(*MEMBERS)
        committed: list[bytes] = []
        writes = asyncio.create_task(keep_writing(rig, committed))
        await until(lambda: all(rig.output(name).count("voting") >= 3 for name in MEMBERS))
        await stop(writes)
        assert any("due to be renewed" in rig.output(name) for name in MEMBERS)
        await rig.assert_log()
        assert len(committed) > 500 and set(committed) <= set(rig.servers[0].log)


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
    """Faults overlap within a round. One disk at most is lost before all four vote again."""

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
        victims = draw.sample(MEMBERS, draw.randint(1, len(MEMBERS)))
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
async def test_a_bootstrap_from_a_member_that_caught_up_from_far_behind(tmp_path: Path) -> None:
    async with running_rig(tmp_path) as rig:
        rig.kill(A)
        committed: list[bytes] = []
        writes = asyncio.create_task(keep_writing(rig, committed))
        await until(lambda: len(committed) > 12_000, within_s=600)
        rig.start(A)
        await rig.until_repaired()
        rig.kill(D)
        await stop(writes)
        await rig.commit(b"last")
        rig.kill(A, B, C)
        rig.wipe(B)
        rig.start(A, B, D)
        await rig.assert_log(b"last")


@waited
async def test_a_member_whose_etcd_cannot_start_does_not_keep_the_others_apart(
    tmp_path: Path,
) -> None:
    async with running_rig(tmp_path) as rig:
        await rig.commit(b"before")
        rig.kill(*MEMBERS)
        with socket.create_server(split_address(rig.config(A).members[A].client)):
            rig.start(A, B, C)
            await until(lambda: "giving up this etcd" in rig.output(A))
            rig.start(D)
            await rig.commit(b"after")
        await rig.assert_log(b"before", b"after")


@waited
async def test_a_bootstrap_that_one_of_three_drops_out_of_is_done_again(tmp_path: Path) -> None:
    """The other two are left with etcds that have no leader, and so answer nobody."""
    async with running_rig(tmp_path) as rig:
        await rig.commit(b"before")
        await rig.until_repaired()
        rig.kill(*MEMBERS)
        with socket.create_server(split_address(rig.members[A].client)):
            rig.start(A, B, C)
            await until(lambda: "giving up this etcd" in rig.output(A))
        await rig.assert_log(b"before")


@waited
async def test_members_that_are_left_in_different_clusters_find_each_other(
    tmp_path: Path,
) -> None:
    async with running_rig(tmp_path) as rig:
        rig.signal(signal.SIGSTOP, C)
        rig.kill(B)
        rig.start(B)
        await rig.commit(b"without C")
        await rig.until_voting(A, B, D)
        rig.kill(B)
        rig.signal(signal.SIGCONT, C)
        await rig.assert_log(b"without C")
