"""Servers that share a zone count as one, and the log decides which zones are in force."""

import itertools

import pytest
from msgspec.structs import replace

from splitledger.config.job import Job
from splitledger.config.zones import NO_ZONES, Zones
from splitledger.protocol.entries import Add, Drain, Enlist, Leave, Retire, Seal, Zoned
from splitledger.protocol.machines import Machines
from splitledger.protocol.state import State
from splitledger.trunk.replicas.teams import team_of
from tests.protocol.scripts import kinds, land, prepare, step
from tests.protocol.test_machines_counted import begun, on


def zones(letters: str, named_s: int = 1) -> Zones:
    """Each letter is the zone of the next server. A server with a dot is left out."""
    return Zones(named_s=named_s, of={name: at for name, at in on(letters).items() if at != "."})


def servers(*numbers: int) -> list[str]:
    return [f"trunk-{number}" for number in numbers]


def zoned(letters: str) -> State:
    state = begun("abcdefghi"[: len(letters)])
    assert kinds(state, Zoned(zones(letters))) == ["Rearranged"]
    return state


@pytest.mark.parametrize(
    ("hosts", "letters"),
    [("abcdef", "NNNSSW"), ("aabcdd", "NNNSSS"), ("aaaaaa", "NNSSWW"), ("abcde", "NN.SW")],
)
def test_the_first_servers_of_any_order_are_as_far_apart_as_any(hosts: str, letters: str) -> None:
    machines, everyone = Machines(on(hosts), zones(letters)), list(on(hosts))
    for order, copies in itertools.product(itertools.permutations(everyone), (2, 3)):
        assert machines.are_enough(machines.spread(order)[:copies], copies, everyone)


def test_three_machines_of_one_zone_are_not_two_copies() -> None:
    machines, everyone = Machines(on("abcde"), zones("NNNSS")), list(on("abcde"))
    assert not machines.are_enough(servers(0, 1, 2), 2, everyone)
    assert not machines.survive_a_loss(servers(0, 1, 2), everyone)
    assert machines.would_add("trunk-3", servers(0, 1, 2), 3)
    assert machines.are_enough(servers(0, 1, 3), 3, everyone)
    assert machines.copied_through(dict(zip(everyone, [9, 9, 9, 4, 2], strict=True)), 2) == 4


def test_a_server_that_the_zones_leave_out_is_no_second_zone() -> None:
    machines = Machines(on("abc"), zones("N.S"))
    assert not machines.survive_a_loss(servers(0, 1), servers(0, 1, 2))


def test_a_gradient_can_be_added_up_in_every_zone() -> None:
    roster = zoned("NNNSSSWWW").roster
    for server in roster.ring:
        team = team_of(server, roster.ring, "trunk-0", roster.machines)
        assert roster.machines.count_zones(team) == 3


def test_only_later_zones_count_and_they_can_be_taken_away() -> None:
    state = begun("abcd")
    land(state, Zoned(zones("NNSS", named_s=5)))
    assert kinds(state, Zoned(zones("NSNS", named_s=5)), Zoned(zones("NSNS", named_s=4))) == []
    assert state.roster.machines.shared() == [servers(0, 1), servers(2, 3)]
    land(state, Zoned(Zones(named_s=6)))
    assert state.roster.machines.count_zones(state.roster.places) == 4


def test_changed_zones_outrank_the_last_whatever_the_clock_says() -> None:
    assert NO_ZONES.changed_to({}, time_s=99) == NO_ZONES
    assert zones("NS", named_s=50).changed_to(zones("NW").of, time_s=7).named_s == 51
    assert NO_ZONES.changed_to(zones("NW").of, time_s=99).named_s == 99


def test_zones_count_only_once_the_run_has_a_server_in_a_second() -> None:
    state, entry = begun("abc"), Zoned(zones("NNNS"))
    assert kinds(state, entry, Add("trunk-3", "d:1"), entry) == ["Rearranged"]
    assert kinds(state, Enlist("trunk-3"), entry) == ["Rearranged", "Rearranged"]


def test_no_order_leaves_the_run_in_one_zone() -> None:
    state = zoned("NNNSS")
    assert kinds(state, Retire("trunk-3"), Retire("trunk-4"), Drain("trunk-4", 0)) == ["Retired"]


@pytest.mark.parametrize(("letters", "stage"), [("NNSS", "draining"), ("NNNS", "serving")])
def test_a_drain_begins_anew_or_is_called_off_when_the_zones_change(letters, stage) -> None:
    state = begun("abcd")
    land(state, Drain("trunk-3", 0))
    land(state, Zoned(zones(letters)), Leave("trunk-3", state.position))
    assert state.roster.stage_of("trunk-3") == stage


@pytest.mark.parametrize(("shard", "outcome"), [((0, 1), "Refused"), ((0, 2), "Saved")])
def test_a_step_that_was_placed_before_the_zones_is_saved_only_in_two(
    state: State, shard: tuple[int, ...], outcome: str
) -> None:
    prepared = replace(prepare(step(0)), shard=tuple(servers(*shard)))
    land(state, prepared, Zoned(zones("NNS")))
    assert kinds(state, Seal(prepared.step.id, 1)) == [outcome]


def test_run_deals_servers_in_blocks_and_gives_each_member_a_zone() -> None:
    job = Job(studies=(64,), trunk_servers=7, zones=3)
    assert [job.targets(f"zone-{number}") for number in range(4)] == [
        [*servers(0, 1, 2), "ledger-0"],
        [*servers(3, 4), "ledger-1"],
        [*servers(5, 6), "ledger-2"],
        ["ledger-3"],
    ]
    assert job.grown((), added_servers=1).zone_by_node.items() > job.zone_by_node.items()
    assert job.identity() == replace(job, zones=None).identity()
