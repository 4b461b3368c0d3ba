"""Disks that fill up leave a way out, in simulated time."""

import pytest

from splitledger.operations import orders
from splitledger.protocol.rounds import checkpoint_of
from tests.simulation.outsiders import Operator
from tests.simulation.test_lost_servers import training_on
from tests.simulation.test_recoveries import run_for, saves_within


def test_training_leaves_the_last_room_on_two_machines_to_a_snapshot() -> None:
    with training_on(*"ab") as alliance:
        replay, short = alliance.oracle.replay, alliance.servers[1]
        run_for(alliance, 1)
        short.free_bytes = 1 << 20
        run_for(alliance, 2)
        decided = len(replay.outcomes)
        (operator := Operator(alliance)).is_calm = True
        operator.prune()
        run_for(alliance, 10)
        assert len(replay.outcomes) == decided and replay.pruned
        assert "MiB free on the disk of trunk-1" in short.says()
        short.free_bytes = 1 << 30
        assert saves_within(alliance, 2)


def test_a_server_that_can_be_spared_leaves_its_last_room_to_the_log() -> None:
    """Or replicas would take what is freed, and it could never write down a `Prune`."""
    with training_on(*"abc") as alliance:
        short = alliance.servers[2]
        short.free_bytes = 1 << 20
        run_for(alliance, 1)
        before = set(short.disk.blobs.visible)
        run_for(alliance, 2)
        assert saves_within(alliance, 1) and set(short.disk.blobs.visible) <= before


def test_pruning_frees_a_disk_that_is_too_full_to_take_the_log() -> None:
    with training_on(*"abc") as alliance:
        full, replay = alliance.servers[2], alliance.oracle.replay

        def sums() -> list[int]:
            return [int(blob.label) for blob in full.disk.blobs.visible if blob.kind == "sum"]

        alliance.world.run(lambda: len(sums()) > 20)
        full.free_bytes, full.disk.failing = 0, 1
        run_for(alliance, 5)
        assert len(sums()) > 20
        (operator := Operator(alliance)).is_calm = True
        operator.prune()
        run_for(alliance, 15)
        assert min(sums()) == checkpoint_of(replay.pruned) + 1 > 1
        full.free_bytes, full.disk.failing = 1 << 30, 0
        alliance.world.run(lambda: max(sums(), default=0) > replay.pruned)
        assert not alliance.world.failure


def test_a_server_that_lags_does_not_pass_the_last_snapshot_off_as_a_new_one() -> None:
    with training_on(*"abcd") as alliance:
        *current, lagging = (server.host for server in alliance.servers)
        (operator := Operator(alliance)).is_calm = True
        numbers = []

        async def snapshot(connection) -> None:
            numbers.append(await connection.snapshot())

        def give(after_s: float) -> None:
            operator._begin(operator._give(snapshot))
            run_for(alliance, after_s)

        alliance.wires.cuts.update((member.host, lagging) for member in alliance.members)
        give(after_s=0.5)
        alliance.wires.slowness.update(dict.fromkeys(current, 10))
        give(after_s=5)
        assert numbers == [0, 1]


@pytest.mark.parametrize("given", [("pause", "resume", "pause"), ("pause", "resume")])
def test_nor_does_it_confirm_a_pause_that_has_ended_or_miss_one_that_has_begun(given) -> None:
    with training_on(*"abcd") as alliance:
        *current, lagging = (server.host for server in alliance.servers)
        (operator := Operator(alliance)).is_calm = True

        def give(order: str, after_s: float) -> None:
            operator._begin(operator._give(getattr(orders, order)))
            run_for(alliance, after_s)

        for order in given[:-2]:
            give(order, after_s=1)
        alliance.wires.cuts.update((member.host, lagging) for member in alliance.members)
        give(given[-2], after_s=0.3)
        unreached = {pair for host in current for pair in (("operator", host), (host, "operator"))}
        alliance.wires.cuts.update(unreached)
        give(given[-1], after_s=3)
        alliance.wires.cuts.clear()
        run_for(alliance, 8)
        assert saves_within(alliance, 2) == (given[-1] == "resume")
