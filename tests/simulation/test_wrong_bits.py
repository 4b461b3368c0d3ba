"""A number that was once computed wrongly costs only the request that meets it.

The oracle notices a wrong number as soon as it is in the log. So where one is to be there already,
it is each later try that gives another.
"""

import asyncio
import contextlib
import itertools
import re
from collections.abc import Iterator
from unittest import mock

import pytest
from msgspec.structs import replace

from splitledger.hospital.rebuilding import Recomputed, Recomputer
from splitledger.protocol.entries import Mark, Pause, Round
from splitledger.trunk.aggregation import states as states_module
from splitledger.trunk.aggregation.states import OtherBitsError, States
from splitledger.trunk.aggregation.sums import Sums
from splitledger.trunk.log.reader import LogReader
from tests.simulation import machines
from tests.simulation.machines import Alliance, Machine
from tests.simulation.model import TrunkHashes, mix
from tests.simulation.test_mirror_losses import BY_HAND, order, restart
from tests.simulation.test_recoveries import run_for, saves_within
from tests.simulation.test_snapshot_losses import serving

ROUND = 3


@contextlib.contextmanager
def trained(servers: int = 3) -> Iterator[tuple[Alliance, Machine, list[str]]]:
    """Also yields what the hospitals stop with. A server that stops still ends the run."""
    said = []

    def excuse(machine: Machine, cause: Exception) -> str | None:
        said.append(str(cause))
        return None if machine.is_server else "hospital stopped"

    with (
        serving(
            replace(BY_HAND, studies=(3_200_000, 3_200_000), trunk_servers=servers)
        ) as alliance,
        mock.patch.object(Machine, "_excuse", excuse),
        mock.patch.object(alliance.oracle, "check_nothing_open"),
    ):
        for hospital in alliance.hospitals:
            hospital.start()
        run_for(alliance, 1)
        world, versions = alliance.world, alliance.oracle.replay.versions
        world.run(lambda: len(versions) > 20 or world.now_s > 3)  # a round in place may be spoilt
        assert len(versions) > 20
        yield alliance, alliance.hospitals[0], said


def differing_at(*servers: str, number: int = ROUND):
    advance = States._advance

    async def other(states: States, before, total, facts):
        is_wrong = facts.number == number and states._name in servers
        return await advance(states, before, mix(total) if is_wrong else total, facts)

    return mock.patch.object(States, "_advance", other)


def test_a_wrong_round_refuses_a_rebuild_and_stops_no_server() -> None:
    with trained() as (alliance, hospital, said), differing_at(*BY_HAND.servers):
        restart(hospital, is_wiped=True)
        run_for(alliance, 2)
        [words] = said
        assert f"round {ROUND}, which trunk-0 made" in words and "are not the cause" in words
        assert all(server.process for server in alliance.servers) and saves_within(alliance, 1)


@pytest.mark.parametrize("faulty", BY_HAND.servers)
def test_a_hospital_rebuilds_past_one_server_that_miscomputes(faulty: str) -> None:
    with trained() as (alliance, hospital, said), differing_at(faulty):
        order(alliance, Pause(0), for_s=0.2)
        restart(hospital, is_wiped=True)
        run_for(alliance, 15)
        assert not said and alliance.oracle.replay.sites[hospital.name].cursor[0] == 2


def as_if_large(monkeypatch: pytest.MonkeyPatch) -> None:
    """There are then two checkers, and each changes its state in place."""
    monkeypatch.setattr(states_module, "STANDBY_BYTES", 1)
    monkeypatch.setattr(states_module, "SMALL_BYTES", 1)


@pytest.mark.parametrize("lasts", [False, True], ids=["once", "always"])
@pytest.mark.parametrize("where", ["weights", "optimiser"])
@pytest.mark.parametrize(
    ("faulty", "is_large"),
    [("trunk-0", False), ("trunk-1", False), *((f"trunk-{n}", True) for n in range(3))],
    ids=["coordinator", "checker", "coordinator of two", "first checker", "second checker"],
)
def test_no_round_that_one_server_miscomputes_enters_the_log(
    monkeypatch, faulty: str, is_large: bool, where: str, lasts: bool
) -> None:
    """The oracle ends the run if one does, or if a later one is built on a wrong state."""
    sound, struck = States._round, []

    def wrong(states: States, advance, before, total, facts):
        after = sound(states, advance, before, total, facts)
        if states._name != faulty or (struck and not lasts):
            return after
        struck.append(facts.number)
        if where == "optimiser":
            return after._replace(state=mix(after.state))
        return sound(states, advance, before, mix(total), facts)

    def excuse(machine: Machine, cause: Exception) -> str | None:
        """A coordinator stops if it cannot make a version again on which two servers agreed."""
        is_due = lasts and machine.name == faulty and isinstance(cause, OtherBitsError)
        return "faulty server stopped" if is_due else None

    if is_large:
        as_if_large(monkeypatch)
    with (
        trained() as (alliance, _, _),
        mock.patch.object(States, "_round", wrong),
        mock.patch.object(Machine, "_excuse", excuse),
    ):
        versions = alliance.oracle.replay.versions
        alliance.oracle.replay.faulty.add(faulty)
        run_for(alliance, 5 if lasts else 0.5)
        before = len(versions)
        run_for(alliance, 0.5)
        assert struck and len(versions) > before
        has_stopped = is_large and alliance.world.seen["faulty server stopped"]  # before any vote
        assert has_stopped or [*alliance.oracle.replay.outvoted] == [faulty] * lasts


@pytest.mark.parametrize("is_large", [False, True], ids=["one checker", "two"])
@pytest.mark.parametrize(("servers", "faulty"), [(2, 1), (3, 0), (3, 1), (6, 3), (6, 4), (6, 5)])
def test_no_sum_that_one_server_adds_up_wrongly_enters_the_log(
    monkeypatch, caplog, servers: int, faulty: int, is_large: bool
) -> None:
    """It errs in the same way each time, whether it adds for itself or for others."""
    sound, name, is_faulty, struck = Sums._add_up, f"trunk-{faulty}", [True], []

    async def wrong(sums: Sums, *given):
        subtotal = await sound(sums, *given)
        if sums._peers.name != name or not is_faulty:
            return subtotal
        struck.append(name)
        return mix(subtotal)

    if is_large:
        as_if_large(monkeypatch)
    with trained(servers) as (alliance, _, _), mock.patch.object(Sums, "_add_up", wrong):
        versions = alliance.oracle.replay.versions
        (replay := alliance.oracle.replay).faulty.add(name)
        run_for(alliance, 5)
        if servers == 2:  # of which neither can be outvoted
            is_faulty.clear()
        before = len(versions)
        run_for(alliance, 1)
        assert struck and len(versions) > before
        is_idle = faulty == 5 and len(struck) < 4  # as the hospitals have moved to another team
        assert is_idle or name in (replay.disputed if servers == 2 else replay.outvoted)
    blames = (
        f"{name} computes round .* without help",
        f"(differently from|lie with) {name}",
        "of this server",
    )
    assert servers == 2 or any(re.search(each, caplog.text) for each in blames)


def test_a_successor_proposes_the_round_that_it_has_checked(monkeypatch) -> None:
    """Otherwise it would have up to 15 rounds to compute again, and so would the other checker."""
    propose, sound, applied, lost = LogReader.propose, States._round, [], []

    async def dying(reader, entry, **options):
        if isinstance(entry, Round) and entry.server == "trunk-0" and entry.version % 16 == 9:
            lost.append(entry.version)
            await asyncio.Future()
        return await propose(reader, entry, **options)

    def counted(states: States, advance, before, total, facts):
        applied.append((states._name, facts.number))
        return sound(states, advance, before, total, facts)

    as_if_large(monkeypatch)
    monkeypatch.setattr(TrunkHashes, "advance_in_place", TrunkHashes.advance)  # which never fails
    with trained() as (alliance, _, _):
        monkeypatch.setattr(LogReader, "propose", dying)
        monkeypatch.setattr(States, "_round", counted)
        alliance.world.run(lambda: bool(lost))
        alliance.servers[0].go_down(power=False)
        run_for(alliance, 4)
        assert len(alliance.oracle.replay.versions) > lost[0] + 16
    assert len(applied) == len(set(applied))


def test_a_snapshot_that_cannot_be_made_stops_no_coordinator() -> None:
    async def part(states: States, version: int):
        if version == states._state.snapshots[0].version:
            raise OtherBitsError(states._log.closed(ROUND).round)
        return await sound(states, version)

    sound = States.part
    with trained() as (alliance, _, said), mock.patch.object(States, "part", part):
        order(alliance, Mark(0))
        order(alliance, Mark(1), for_s=2)
        markers = alliance.oracle.replay.markers
        assert ["trunk" in each.parts for each in markers] == [False, True] and not said


@pytest.mark.parametrize("knows", [True, False])
def test_a_wrong_pass_is_not_blamed_on_studies_that_have_not_changed(knows: bool) -> None:
    """No two tries agree here. If they do, it goes on: see `test_faulty_servers.py`."""
    ports, tries = machines.HospitalPorts, itertools.count()

    def own_ports(**given):
        return ports(**given) if knows else ports(**given, knows_its_studies=lambda: False)

    def other(*_):
        return Recomputed(mix(next(tries)))

    with (
        trained() as (alliance, hospital, said),
        mock.patch.object(machines, "HospitalPorts", own_ports),
        mock.patch.object(Recomputer, "_through", side_effect=other),
    ):
        restart(hospital, is_wiped=True)
        run_for(alliance, 1)
        [words] = said
        first = next(
            s.save for s in alliance.oracle.replay.steps if s.save.step.id.hospital == hospital.name
        )
        assert f"which {first.server} computed" in words
        assert ("have not changed" in words, "put them back" in words) == (knows, not knows)
