"""Nothing that is kept rests on one server's word, and a third server settles a difference.

Each story is also told with its old bug planted, and must then end otherwise.
"""

import contextlib
import dataclasses
from unittest import mock

import pytest
from msgspec.structs import replace

from splitledger.config.training import Training
from splitledger.errors import BadInputError, OtherTermsError
from splitledger.operations import orders
from splitledger.protocol.entries import Differed, Drain, Mark, Pause, Reinstate
from splitledger.protocol.messages import AddUp, CheckRound, RepeatPass
from splitledger.protocol.roster import Roster
from splitledger.trunk.aggregation.checks import Checks
from splitledger.trunk.aggregation.part_checks import PartChecks
from splitledger.trunk.aggregation.sums import Sums
from splitledger.trunk.aggregation.versions import Versions
from splitledger.trunk.log.beginning import Beginning
from splitledger.trunk.log.reader import LogReader
from splitledger.trunk.passes import repeats
from splitledger.trunk.passes.groups import Groups
from splitledger.trunk.passes.polls import Poll
from splitledger.trunk.passes.witness import Witness
from splitledger.trunk.replicas.placement import Replicas
from tests.simulation.flips import flipping
from tests.simulation.machines import Machine
from tests.simulation.outsiders import Operator
from tests.simulation.shape import Shape
from tests.simulation.test_faulty_servers import (
    EVERY_PASS,
    GROUPS,
    SAMPLED,
    make_faulty,
    openings,
    run_until,
    started,
    steps_of,
    training,
)
from tests.simulation.test_mirror_losses import order
from tests.simulation.test_recoveries import run_for, saves_within

T0, T1, T2 = SAMPLED.servers
CALM = Shape(SAMPLED, 4, 0.002, 0.002, 0.01, 0, 0, "hospital", {})


def once():
    left = [True]
    return lambda: left and left.pop()


@contextlib.contextmanager
def stopping_servers(reason=OtherTermsError):
    """Yields the errors with which servers have stopped, by name."""
    stopped = {}

    def excuse(machine, cause):
        stopped[machine.name] = str(cause)
        return "server stopped" if machine.is_server and isinstance(cause, reason) else None

    with mock.patch.object(Machine, "_excuse", excuse):
        yield stopped


# A job's terms.


def test_a_faulty_server_that_starts_first_shuts_out_only_itself() -> None:
    with flipping(T2, "terms"), stopping_servers() as stopped, started(CALM) as alliance:
        for machine in (others := alliance.servers[:2]):
            machine.go_down(power=False)
        run_for(alliance, 5)
        assert "a second trunk server to confirm" in alliance.servers[2].says()
        for machine in others:
            machine.come_up()
        assert saves_within(alliance, 8) and [*stopped] == [T2]


def test_two_servers_with_other_terms_begin_nothing_until_one_is_mended() -> None:
    shape = dataclasses.replace(CALM, job=replace(SAMPLED, trunk_servers=2))
    with flipping(T1, "terms", once()), stopping_servers() as stopped, started(shape) as alliance:
        run_for(alliance, 3)
        assert stopped and all("no two trunk servers agree" in each for each in stopped.values())
        for machine in alliance.servers:
            machine.go_down(power=False)
            machine.is_gone = False
            machine.come_up()
        assert saves_within(alliance, 8)


@pytest.mark.parametrize("remedy", ["retire", "add-server"])
def test_a_job_begins_although_its_second_server_never_starts(remedy: str) -> None:
    shape = dataclasses.replace(CALM, job=replace(SAMPLED, trunk_servers=2))
    with started(shape) as alliance:
        alliance.servers[1].go_down(power=False)
        assert not saves_within(alliance, 4)
        operator = Operator(alliance)
        operator.retire(T1) if remedy == "retire" else operator.add_server()
        assert saves_within(alliance, 10)


# Snapshots.


@pytest.mark.parametrize("faulty", [T0, T1])
def test_no_wrong_part_of_a_snapshot_is_filed(faulty: str) -> None:
    with training(SAMPLED) as alliance, flipping(faulty, "part") as struck:
        (replay := alliance.oracle.replay).faulty.add(faulty)
        order(alliance, Mark(0), for_s=0.1)
        run_until(alliance, lambda: "trunk" in replay.markers[0].parts and replay.outvoted)
        assert struck and [*replay.outvoted] == [faulty]


def test_two_servers_file_a_part_once_they_agree() -> None:
    with training(replace(SAMPLED, trunk_servers=2)) as alliance, flipping(T0, "part", once()):
        (replay := alliance.oracle.replay).faulty.add(T0)
        order(alliance, Mark(0), for_s=0.1)
        run_until(alliance, lambda: "trunk" in replay.markers[0].parts)
        assert replay.disputed and not replay.outvoted


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="No second server can confirm it.")
def test_the_only_server_files_no_part_that_it_has_spoilt_once() -> None:
    with training(replace(SAMPLED, trunk_servers=2)) as alliance:
        replay = alliance.oracle.replay
        Operator(alliance).retire(T1)
        run_until(alliance, lambda: replay.retired)
        with flipping(T0, "part", once()):
            replay.faulty.add(T0)
            order(alliance, Mark(0), for_s=0.1)
            run_until(alliance, lambda: "trunk" in replay.markers[0].parts)


# What a witness cannot see.


@pytest.mark.parametrize("place", ["upload", "download"])
def test_no_step_is_saved_whose_payload_has_changed_in_its_server(place: str) -> None:
    with training(EVERY_PASS) as alliance, flipping(T1, place, once()) as struck:
        run_until(alliance, lambda: struck and alliance.world.seen["refused: miscomputed"])
        assert saves_within(alliance, 1) and not alliance.oracle.replay.outvoted


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A receipt outvotes nobody.")
def test_the_log_names_a_server_that_keeps_spoiling_payloads() -> None:
    with training(EVERY_PASS) as alliance, flipping(T1, "download"):
        (replay := alliance.oracle.replay).faulty.add(T1)
        run_until(alliance, lambda: alliance.world.seen["refused: miscomputed"] > 5)
        run_for(alliance, 1)
        assert T1 in {*replay.outvoted, *replay.disputed}


def test_a_sample_that_meets_a_changed_payload_has_the_next_passes_checked() -> None:
    def is_sampled() -> bool:
        return seen["refused: miscomputed"] or any(each._under_way for each in own)

    def noting(repeats_, *given):
        own[:] = [repeats_] if repeats_._witnesses.name == T1 else own
        return begin(repeats_, *given)

    own, begin = [], repeats.Repeats.begin
    job = replace(SAMPLED, in_flight=1)
    with training(job) as alliance, mock.patch.object(repeats.Repeats, "begin", noting):
        seen = alliance.world.seen
        with flipping(T1, "download", is_sampled):
            run_until(alliance, lambda: seen["refused: miscomputed"] > 2, within_s=30)


def test_no_group_is_saved_with_a_gradient_that_has_changed_as_it_waited() -> None:
    def is_in_company() -> bool:
        return not seen["refused: miscomputed"] and seen["witness began a RepeatSum"]

    job = replace(SAMPLED, studies=(3_200_000,) * 6, training=Training(round_steps=6))
    with training(job, GROUPS, has_groups=True) as alliance:
        seen = alliance.world.seen
        with flipping(T1, "waiting gradient", is_in_company):
            run_until(alliance, lambda: seen["refused: miscomputed"])
        assert saves_within(alliance, 3)


# Who settles a difference.


@pytest.mark.parametrize(
    ("hosts", "faulty"), [("aab", T2), ("aab", T0), ("abb", T0), ("abb", T1), ("aabb", T0)]
)
def test_a_server_that_errs_in_rounds_is_outvoted_in_two_zones(hosts, faulty) -> None:
    job = replace(SAMPLED, trunk_servers=len(hosts))
    with training(job, hosts=tuple(hosts)) as alliance, flipping(faulty, "round"):
        (replay := alliance.oracle.replay).faulty.add(faulty)
        run_until(alliance, lambda: replay.outvoted, within_s=10)
        before = len(replay.versions)
        run_until(alliance, lambda: len(replay.versions) > before + 20)
        assert (replay.coordinator == T0) == (faulty != T0)


def test_a_lasting_dispute_leaves_no_sum_of_each_try_on_the_disks() -> None:
    sound, tries = Sums._add_up, []

    async def wrong(sums, *given):
        subtotal = await sound(sums, *given)
        tries.extend([subtotal] * (sums._peers.name == T0))
        return repr((subtotal, len(tries))).encode() if sums._peers.name == T0 else subtotal

    with training(replace(SAMPLED, trunk_servers=2)) as alliance:
        alliance.oracle.replay.faulty.add(T0)
        with mock.patch.object(Sums, "_add_up", wrong), openings(alliance) as sent:
            run_for(alliance, 0.5)
            sent.clear()
            with mock.patch.object(Replicas, "keep_for_good", autospec=True) as keep:
                run_for(alliance, 1.5)
        assert sent[CheckRound, T0, T1] > 3 and not keep.called


def test_a_second_dispute_has_the_passes_of_both_servers_checked() -> None:
    with training(replace(SAMPLED, trunk_servers=2)) as alliance:
        replay, dispute = alliance.oracle.replay, Differed("pass", ((T0,), (T1,)), 0)
        server = make_faulty(alliance, 1, "features", times=0)
        for _ in range(2):
            before = steps_of(alliance, server)
            run_until(alliance, lambda: steps_of(alliance, server) > before + 20)  # noqa: B023
            order(alliance, replace(dispute, seen=replay.position), for_s=0.1)
        make_faulty(alliance, 1, "features")
        run_for(alliance, 3)


def test_a_server_that_lacks_the_log_gets_no_role_in_a_check() -> None:
    ready = LogReader.ready.fget
    lacking = property(lambda reader: ready(reader) and reader._peers.name != T1)
    with training(replace(EVERY_PASS, trunk_servers=4)) as alliance:
        with mock.patch.object(LogReader, "ready", lacking):
            run_for(alliance, 1)
            with openings(alliance) as sent:
                run_for(alliance, 12)
        kinds = {kind for kind, _, receiver in sent if receiver == T1}
        assert sent[CheckRound, T0, T2] and kinds.isdisjoint({CheckRound, AddUp, RepeatPass})


def test_one_slip_in_making_a_version_again_stops_no_server() -> None:
    def lost(versions, *_) -> None:
        pass

    with training(SAMPLED) as alliance, mock.patch.object(Versions, "_pass_on", lost):
        alliance.oracle.replay.faulty.add(T2)
        with (
            mock.patch.object(Versions, "answer", _nothing),
            flipping(T2, "round", once()) as struck,
        ):
            run_until(alliance, lambda: struck)
            run_for(alliance, 1)


def test_a_witness_keeps_no_memory_for_a_caller_that_is_cut_off() -> None:
    async def expecting(witness, channel, request):
        if not budgets:
            budgets.append(witness._admission.budget)
            alliance.wires.cuts.update([(channel.peer, witness._versions._peers.name)])
            alliance.wires.refresh()
        return await sound(witness, channel, request)

    sound, budgets = Witness._pass, []
    with training(replace(EVERY_PASS, lease_s=60.0)) as alliance:
        with mock.patch.object(Witness, "_pass", expecting):
            run_until(alliance, lambda: budgets)
        order(alliance, Pause(0), for_s=6)
        assert not budgets[0].repeats


# Servers that leave.


def outvote(alliance, server: str) -> None:
    (replay := alliance.oracle.replay).faulty.add(server)
    others = tuple(each for each in SAMPLED.servers if each != server)
    order(alliance, Differed("pass", (others, (server,)), replay.position), for_s=0.1)


@pytest.mark.parametrize("command", [orders.drain, orders.retire])
def test_a_sound_server_may_not_leave_an_outvoted_one_beside_the_last(command) -> None:
    async def give(operator) -> None:
        with contextlib.suppress(BadInputError):
            await command(operator, T1)
        await command(operator, T2)

    with training(EVERY_PASS) as alliance:
        outvote(alliance, T2)
        operator = Operator(alliance)
        operator.is_calm = True
        operator._begin(operator._insist(lambda: False, give))
        run_until(alliance, lambda: alliance.oracle.replay.retired)
        assert alliance.oracle.replay.retired == {T2} and saves_within(alliance, 2)


def test_a_drain_waits_if_a_server_that_stays_is_outvoted_meanwhile() -> None:
    with training(EVERY_PASS) as alliance:
        replay = alliance.oracle.replay
        order(alliance, Drain(T1, 0), for_s=0.1)
        outvote(alliance, T2)
        run_for(alliance, 12)
        assert not replay.retired and "not outvoted" in alliance.servers[1].says()
        order(alliance, Reinstate(T2, replay.outvoted[T2]), for_s=1)
        assert replay.retired == {T1}


# The old bugs.


async def _nothing(*_) -> None:
    pass


async def _believes_itself(checks, version):
    with mock.patch.object(Poll, "confirms", mock.AsyncMock(return_value=True)):
        return await _CONFIRMED(checks, version)


def _keeps_the_first_dispute(roster, differed, position) -> None:
    if not any(map(roster.doubt_of, differed.servers)):
        _JUDGE(roster, differed, position)


_CONFIRMED, _JUDGE, _CANDIDATES = PartChecks.confirmed, Roster.judge, Checks._candidates
_WRONG_STEP = "is saved, but its hospital has not recorded it"  # as the oracle computes it
PLANTED = {
    test_a_faulty_server_that_starts_first_shuts_out_only_itself: (
        (Beginning, "_until_confirmed", _nothing),
        "a second trunk server",
    ),
    test_no_wrong_part_of_a_snapshot_is_filed: (
        (PartChecks, "confirmed", _believes_itself),
        "snapshots: trunk's part",
    ),
    test_no_step_is_saved_whose_payload_has_changed_in_its_server: (
        (repeats.Check, "receipt", _nothing),
        _WRONG_STEP,
    ),
    test_no_group_is_saved_with_a_gradient_that_has_changed_as_it_waited: (
        (Groups, "_require_intact", _nothing),
        "replay:",
    ),
    test_a_server_that_errs_in_rounds_is_outvoted_in_two_zones: (
        (Checks, "_candidates", lambda checks, *_: _CANDIDATES(checks)),
        "",
    ),
    test_a_second_dispute_has_the_passes_of_both_servers_checked: (
        (Roster, "judge", _keeps_the_first_dispute),
        _WRONG_STEP,
    ),
    test_a_sound_server_may_not_leave_an_outvoted_one_beside_the_last: (
        (Roster, "keeps_its_checks_without", lambda *_: True),
        "",
    ),
}
ARGUMENTS = {
    test_no_wrong_part_of_a_snapshot_is_filed: [T0],
    test_no_step_is_saved_whose_payload_has_changed_in_its_server: ["upload"],
    test_a_server_that_errs_in_rounds_is_outvoted_in_two_zones: ["aab", T2],
    test_a_sound_server_may_not_leave_an_outvoted_one_beside_the_last: [orders.retire],
}


@pytest.mark.parametrize("story", PLANTED, ids=lambda story: story.__name__)
def test_an_old_bug_is_found_when_it_is_planted_again(story, monkeypatch) -> None:
    plant, complaint = PLANTED[story]
    monkeypatch.setattr(*plant)
    with pytest.raises(AssertionError, match=complaint or None):
        story(*ARGUMENTS.get(story, []))
