"""Recoveries that were once slow, or never came, in the simulator's exact time."""

import asyncio
import random
from unittest import mock

import pytest

from splitledger.config.job import MEMBERS
from splitledger.config.timing import AVOID_S, MEMBER_PATIENCE_S, timing
from splitledger.hospital.node import Hospital
from splitledger.hospital.servers import Servers
from splitledger.ledger.member import process
from splitledger.protocol.budget import Budget
from splitledger.protocol.messages import Item
from splitledger.protocol.ports import DeclinedError
from splitledger.trunk.log import reader
from splitledger.trunk.passes.admission import Admission
from tests.protocol.test_timetable import idle_server
from tests.simulation.machines import Alliance
from tests.simulation.outsiders import Operator
from tests.simulation.raft import Etcd, Log
from tests.simulation.run import RESUME_S
from tests.simulation.test_callers import training_at_length
from tests.trunk.lone import T0, T1, T2, Lone, alone


def run_for(alliance: Alliance, seconds: float) -> None:
    world, until_s = alliance.world, alliance.world.now_s + seconds
    world.run(lambda: world.now_s > until_s)
    assert not world.failure


def saves_within(alliance: Alliance, seconds: float) -> bool:
    world, steps = alliance.world, alliance.oracle.replay.steps
    saved, until_s = len(steps), world.now_s + seconds
    world.run(lambda: len(steps) > saved + 20 or world.now_s > until_s)
    assert not world.failure
    return len(steps) > saved + 20


@pytest.mark.parametrize("member", range(4))
def test_a_blackout_ends_without_a_member_and_a_server(member: int) -> None:
    """No operator retires the server, since no bootstrap asks it anything."""
    with training_at_length(servers=3) as alliance:
        run_for(alliance, 1)
        alliance.members[member].is_gone = alliance.servers[0].is_gone = True
        for machine in (machines := [*alliance.members, *alliance.servers]):
            machine.go_down(power=True)
        for machine in machines:
            machine.come_up()
        assert saves_within(alliance, RESUME_S)


@pytest.mark.parametrize("struck", range(3))
def test_a_bootstrap_of_three_that_loses_one_begins_again(struck: int) -> None:
    """The other two run etcds that never had a leader, and so answer no client."""
    with training_at_length(servers=3) as alliance:
        *three, fourth = alliance.members
        run_for(alliance, 1)
        fourth.is_gone = True
        for member in alliance.members:
            member.go_down(power=False)
            member.come_up()
        alliance.world.run(lambda: all("new cluster" in member.says() for member in three))
        three[struck].go_down(power=False)
        three[struck].come_up()
        assert saves_within(alliance, MEMBER_PATIENCE_S)  # as they do not hope for the fourth


def test_a_server_copies_the_log_as_fast_as_it_can_write_it(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """It once waited half a second for each write, while it could take no more entries."""
    small = {"MAX_UNWRITTEN": 10, "_PAGE_ENTRIES": 3, "TRIM_ENTRIES": 1, "TRIM_EVERY_S": 0.2}
    for name, value in small.items():
        monkeypatch.setattr(reader, name, value)
    with training_at_length(servers=5) as alliance:
        server, replay = alliance.servers[3], alliance.oracle.replay
        run_for(alliance, 1)
        cuts = [link for each in MEMBERS for link in ((server.host, each), (each, server.host))]
        alliance.wires.cuts.update(cuts)
        alliance.world.run(lambda: replay.position > 600)
        alliance.wires.cuts.subtract(cuts)
        run_for(alliance, 4)
        assert server.disk.records.whole(("log", 600))


def test_the_ledger_stays_small_while_one_of_three_machines_is_away(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """It once grew until no bootstrap could carry it, and then nothing could mend the ledger."""
    small = {"TRIM_ENTRIES": 10, "KEPT_FOR_A_THIRD": 50, "TRIM_EVERY_S": 0.2}
    for name, value in small.items():
        monkeypatch.setattr(reader, name, value)
    with training_at_length(servers=3) as alliance:
        first, _, away = alliance.servers
        alliance.oracle.kept_for_a_third = 50
        run_for(alliance, 1)
        away.go_down(power=True)
        alliance.world.run(lambda: alliance.oracle.replay.position > 600)
        assert alliance.oracle.trimmed_through > 450
        first.go_down(power=True)
        first.disk.restore([{}, {}, {}])
        first.come_up()
        away.come_up()
        run_for(alliance, 5)
        assert all(server.disk.records.whole(("log", 600)) for server in alliance.servers)


def test_a_bootstrap_of_three_outlives_one_etcd_that_exits() -> None:
    """Its member once turned invitations down, after another guest had already accepted them."""
    with training_at_length(servers=3) as alliance:
        *three, fourth = alliance.members
        run_for(alliance, 1)
        fourth.is_gone = True
        for member in alliance.members:
            member.go_down(power=False)
            member.come_up()
        alliance.world.run(lambda: all(member.etcd for member in three))
        three[1].etcd.exit()
        assert saves_within(alliance, RESUME_S)


@pytest.mark.parametrize("broken", range(4))
def test_three_members_go_on_beside_one_whose_etcd_never_starts(
    broken: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    """One of the three is late, so the first bootstrap counts on the broken one."""
    enter = Log.enter

    def unless_broken(log: Log, etcd: Etcd, *cluster: object) -> None:
        etcd.exit() if etcd.host == MEMBERS[broken] else enter(log, etcd, *cluster)

    with training_at_length(servers=3) as alliance:
        members = alliance.members
        run_for(alliance, 1)
        monkeypatch.setattr(Log, "enter", unless_broken)
        for member in members:
            member.go_down(power=False)
            alliance.world.after(2 if member is members[broken - 1] else 0, member.come_up)
        assert saves_within(alliance, RESUME_S)


def test_a_hospital_finds_two_servers_among_many_silent_ones() -> None:
    """It once dialled them one by one, for 2 s each, and the two were not ready at their turn."""
    with training_at_length(servers=16) as alliance:
        [hospital] = alliance.hospitals[1:]
        run_for(alliance, 1)
        hospital.go_down(power=False)
        alliance.log.outages += 1
        alliance.wires.cuts.update((each.host, hospital.host) for each in alliance.servers[2:])
        hospital.come_up()
        run_for(alliance, 5)
        alliance.log.outages -= 1
        run_for(alliance, 4)
        assert alliance.oracle.replay.sites[hospital.name].cursor[0] == 2


def test_a_server_with_an_empty_disk_finds_the_log_among_many_silent_servers(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """No coordinator tells it which are live, and it once dialled them one by one."""
    for name, value in {"TRIM_ENTRIES": 1, "TRIM_EVERY_S": 0.2}.items():
        monkeypatch.setattr(reader, name, value)
    with training_at_length(servers=8) as alliance:
        *silent, _, server = alliance.servers
        run_for(alliance, 3)
        for machine in [*silent, server]:
            machine.go_down(power=True)
        server.disk.restore([{}, {}, {}])
        server.come_up()
        run_for(alliance, 1.5)
        assert server.disk.records.whole(("log", 1))


@pytest.mark.parametrize("struck", range(4))
def test_two_members_that_restart_are_soon_noticed_by_the_other_two(struck: int) -> None:
    """They once went unnoticed until two probes had each run out of time, after 2.6 s."""
    with training_at_length(servers=3) as alliance:
        members = alliance.members
        run_for(alliance, 1)
        etcds = [member.etcd for member in members]
        for member in members[struck], members[struck - 1]:
            member.go_down(power=False)
            member.come_up()
        run_for(alliance, 1.5)
        assert sum(etcd.runs for etcd in etcds) < 2
        assert saves_within(alliance, RESUME_S)


@pytest.mark.parametrize("gone", range(4))
def test_three_members_renew_their_cluster_together(
    gone: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Once the first had left, the others took 4 s to find that they could no longer commit."""
    monkeypatch.setattr(process, "LONGEST_RAFT_LOG", 300)
    with training_at_length(servers=3) as alliance:
        members = alliance.members
        members[gone - 1].process.pause()  # so that they look at different times
        run_for(alliance, 0.25)
        members[gone - 1].process.resume()
        members[gone].go_down(power=True)
        etcds = [member.etcd for member in members if member.etcd]
        alliance.world.run(lambda: not all(etcd.runs for etcd in etcds))
        run_for(alliance, 1)
        assert not any(etcd.runs for etcd in etcds)
        assert saves_within(alliance, RESUME_S)


def test_a_command_goes_by_no_server_that_is_behind_an_earlier_answer() -> None:
    """`drain` once asked one that had not read of the server, and ended in a `KeyError`."""
    with training_at_length(servers=4) as alliance:
        operator, replay = Operator(alliance), alliance.oracle.replay
        operator.is_calm = True
        run_for(alliance, 1)
        alliance.wires.cuts.update((member, "trunk-3") for member in MEMBERS)
        operator.add_server()
        run_for(alliance, 0.5)
        operator.drain("trunk-4")
        run_for(alliance, 1)
        assert operator.is_idle and "trunk-4" in replay.servers_at("draining")


@alone
async def test_a_hospital_that_is_not_heard_is_granted_nothing(_: Lone) -> None:
    """A grant that crossed a one-way cut once kept it at a deaf server for 2 s more."""
    admission = Admission(budget := Budget(1, 1, 1), 1, 10.0, idle_server, lanes=mock.MagicMock())
    looking = asyncio.create_task(admission.run())
    channel = mock.Mock(peer="hospital-0", silent_s=lambda: timing().reclaim_s)
    with pytest.raises(DeclinedError, match="not-ready"):
        async with admission.admit(channel, lease_s=10.0):
            pass
    looking.cancel()
    assert not budget.peak_bytes


@alone
async def test_a_hospital_that_all_ready_servers_turn_away_asks_no_other(_: Lone) -> None:
    """It once turned to the server that had failed longest ago, which was still silent."""
    servers = Servers(mock.Mock(servers=[T0, T1, T2]), random.Random(0))
    servers.heard([T1, T2], [])
    for server in T0, T1, T2:
        await asyncio.sleep(0.1)
        servers.failed(server, "no-room")
    assert servers.choose() == T1
    await asyncio.sleep(AVOID_S)  # the news may now be wrong
    assert servers.choose() == T0


def test_a_hospital_that_is_slow_to_catch_up_says_so(monkeypatch: pytest.MonkeyPatch) -> None:
    """Each fact may be too short a wait to be said."""
    act_on = Hospital._act_on

    async def slowly(hospital: Hospital, item: Item) -> None:
        await asyncio.sleep(1)
        await act_on(hospital, item)

    with training_at_length(servers=3) as alliance:
        [hospital], steps = alliance.hospitals[1:], alliance.oracle.replay.steps
        alliance.world.run(lambda: len(steps) > 10)
        hospital.go_down(power=False)
        monkeypatch.setattr(Hospital, "_act_on", slowly)
        hospital.come_up()
        run_for(alliance, 5)
        assert hospital.says() == "the decisions that it has missed"
