"""A server that errs in settling, measuring, scoring or rebuilding costs a hospital only time.

The oracle ends a run in which a hospital files or scores anything but what the log's steps give.
"""

import itertools
from unittest import mock

import pytest
from msgspec.structs import replace

from splitledger.config.job import Job
from splitledger.config.training import Training
from splitledger.hospital.servers import Servers
from splitledger.protocol.entries import Mark, Pause, Retire, Stop
from splitledger.protocol.ports import DeclinedError
from splitledger.trunk.passes.serving import Passes
from tests.simulation.machines import Alliance
from tests.simulation.model import Slip, TrunkHashes
from tests.simulation.test_faulty_servers import (
    SAMPLED,
    make_faulty,
    run_until,
    save_a_wrong_step,
    training,
)
from tests.simulation.test_mirror_losses import order, restart
from tests.simulation.test_recoveries import run_for

SITE = "hospital-0"
LONG = Job(studies=(3_200_000,), trunk_servers=3, training=Training(round_steps=4))
FORWARD_SLIPS = ["features", "non-finite"]


def err_forward(
    alliance: Alliance, slip: Slip, at: range, servers: slice = slice(None), size_bytes: int = 0
) -> list:
    """These servers err in those of their passes, which they count together. Returns the errors."""
    passes, struck = itertools.count(), []

    def forward_slip(right: bytes) -> Slip | None:
        if size_bytes not in (0, len(right)) or next(passes) not in at:
            return None
        struck.append(right)
        return slip

    for server in alliance.servers[servers]:
        server.forward_slip = forward_slip
    return struck


def ends_well(alliance: Alliance) -> bool:
    run_until(alliance, lambda: alliance.hospitals[0].has_finished, within_s=60)
    final = alliance.oracle.replay.markers[-1]
    has_statistics = (SITE in final.statistics) == alliance.shape.has_statistics
    return (
        SITE in final.settlements and has_statistics and alliance.oracle.histories[SITE].is_scored
    )


def answering_only(*servers: str):
    """Yields the servers that compute passes other than steps. The test may add to them."""
    sound, able = Passes.recompute, set(servers)

    async def recompute(passes: Passes, channel, request) -> None:
        if passes._name not in able:
            raise DeclinedError("starting")
        await sound(passes, channel, request)

    return mock.patch.object(Passes, "recompute", recompute), able


@pytest.mark.parametrize("slip", FORWARD_SLIPS)
@pytest.mark.parametrize("servers", [1, 2, 3])
@pytest.mark.parametrize("size_bytes", [12, 16, 48], ids=["measuring", "settling", "scoring"])
def test_one_wrong_number_at_the_end_changes_no_model_and_no_score(size_bytes, servers, slip):
    """The size of a result tells what its pass is for."""
    with training(replace(LONG, trunk_servers=servers), has_statistics=True) as alliance:
        struck = err_forward(alliance, slip, range(1), size_bytes=size_bytes)
        order(alliance, Stop(), for_s=0)
        assert ends_well(alliance) and struck


@pytest.mark.parametrize("slip", FORWARD_SLIPS)
@pytest.mark.parametrize("faulty", range(3))
def test_a_third_server_settles_what_one_always_gets_wrong(faulty, slip, caplog) -> None:
    with training(LONG, has_statistics=True) as alliance:
        struck = err_forward(alliance, slip, range(1 << 30), slice(faulty, faulty + 1))
        order(alliance, Mark(0))
        order(alliance, Stop(), for_s=0)
        assert ends_well(alliance) and SITE in alliance.oracle.replay.markers[0].settlements
    named = [f"trunk-{n} has given another result" in caplog.text for n in range(3)]
    assert named == [n == faulty and bool(struck) for n in range(3)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Only the hospital knows of it.")
def test_the_log_names_a_server_that_errs_only_in_forward_passes(caplog) -> None:
    with training(LONG, has_statistics=True) as alliance:
        (replay := alliance.oracle.replay).faulty.add("trunk-0")
        err_forward(alliance, "features", range(1 << 30), slice(1))
        order(alliance, Stop(), for_s=0)
        if not (ends_well(alliance) and "trunk-0 has given another result" in caplog.text):
            pytest.fail("The hospital has not caught it.")
        assert "trunk-0" in {*replay.outvoted, *replay.disputed}


def test_two_servers_that_differ_have_nothing_filed_until_the_fault_ends() -> None:
    with training(replace(LONG, trunk_servers=2)) as alliance:
        struck = err_forward(alliance, "features", range(1 << 30), slice(1))
        order(alliance, Stop(), for_s=30)
        assert SITE not in alliance.oracle.replay.markers[-1].parts and len(struck) < 12
        assert "trunk-0 and trunk-1 give different results" in alliance.hospitals[0].says()
        alliance.servers[0].forward_slip = lambda _: None
        assert ends_well(alliance)


def test_what_two_servers_find_not_finite_is_filed_without_a_settlement() -> None:
    with training(LONG) as alliance:
        err_forward(alliance, "non-finite", range(1 << 30))
        order(alliance, Mark(0))
        marker = alliance.oracle.replay.markers[0]
        assert SITE in marker.parts and not marker.settlements


@pytest.mark.parametrize("ends_by", ["a return", "retiring"])
def test_a_server_that_is_away_still_counts(ends_by: str) -> None:
    patch, able = answering_only("trunk-0")
    with training(LONG) as alliance, patch:
        err_forward(alliance, "features", range(1), slice(1))
        order(alliance, Pause(0), for_s=0.2)
        order(alliance, Mark(0), for_s=6)
        marker = alliance.oracle.replay.markers[0]
        assert SITE not in marker.parts
        assert "a second trunk server beside trunk-0" in alliance.hospitals[0].says()
        if ends_by == "a return":
            able.add("trunk-2")
        for server in ("trunk-1", "trunk-2") if ends_by == "retiring" else ():
            order(alliance, Retire(server), for_s=3)
        run_until(alliance, lambda: SITE in marker.settlements)


@pytest.mark.parametrize("slip", FORWARD_SLIPS)
@pytest.mark.parametrize(("servers", "faulty"), [(2, 0), (2, 1), (3, 0), (3, 1), (3, 2)])
def test_a_server_that_errs_today_stops_no_rebuild(servers: int, faulty: int, slip: Slip) -> None:
    """With two servers, the log's digests are the second opinion."""
    with training(replace(LONG, trunk_servers=servers), has_statistics=True) as alliance:
        [hospital], replay = alliance.hospitals, alliance.oracle.replay
        order(alliance, Mark(0))
        order(alliance, Pause(0))
        run_until(alliance, lambda: replay.markers[0].settlements)
        make_faulty(alliance, faulty, slip)
        err_forward(alliance, slip, range(1 << 30), slice(faulty, faulty + 1))
        restart(hospital, is_wiped=True)
        run_until(alliance, lambda: replay.sites[SITE].cursor[0] == 2, within_s=60)
        assert hospital.disk.settlements.durable[0] == replay.markers[0].settlements[SITE]


def test_a_rebuild_gets_past_a_settlement_that_an_earlier_release_filed_wrongly(caplog) -> None:
    sound = TrunkHashes.infer
    with training(LONG) as alliance:
        [hospital], replay = alliance.hospitals, alliance.oracle.replay
        with mock.patch.object(TrunkHashes, "infer", lambda *given: sound(*given)[::-1]):
            order(alliance, Mark(0), for_s=0)  # and the oracle errs as the servers do
            run_until(alliance, lambda: replay.markers and replay.markers[0].settlements)
        [marker] = replay.markers
        restart(hospital, is_wiped=True)
        run_until(alliance, lambda: replay.sites[SITE].cursor[0] == 2)
        version = [steps for steps, _ in replay.versions].index(marker.steps)
        right = replay.settlement(SITE, marker.states[SITE], version, b"", fits=True)
        assert hospital.disk.settlements.durable[0] == right
        assert right != marker.settlements[SITE]
        assert "settlement of snapshot 0 was filed with a wrong number" in caplog.text


def test_a_rebuild_does_not_take_the_only_ready_server_for_the_only_server() -> None:
    """It errs in the same way each time, so asking it twice shows nothing."""
    (patch, able), heard = answering_only("trunk-0"), Servers.heard
    alone = mock.patch.object(
        Servers, "heard", lambda own, _, zones: heard(own, sorted(able), zones)
    )
    with training(LONG) as alliance, patch, alone:
        [hospital], replay = alliance.hospitals, alliance.oracle.replay
        order(alliance, Pause(0))
        make_faulty(alliance, 0, "features")
        restart(hospital, is_wiped=True)
        run_for(alliance, 6)
        assert "a second trunk server beside trunk-0" in hospital.says()
        able.add("trunk-1")
        run_until(alliance, lambda: replay.sites[SITE].cursor[0] == 2, within_s=60)


@pytest.mark.parametrize("faulty", range(3))
def test_each_step_after_a_wrong_one_is_confirmed_too(faulty: int) -> None:
    """None of them gives the log's gradient any more."""
    with training(SAMPLED) as alliance:
        replay, hospital = alliance.oracle.replay, save_a_wrong_step(alliance)
        site = replay.sites[hospital.name]
        site.states = site.states[:1]
        for each in replay.steps:
            if each.save.step.id.hospital == hospital.name:
                right, _ = replay.gradients_by(replay.trunk, each.save)
                site.states.append(site.model.apply(site.states[-1], right, each.progress))
        make_faulty(alliance, faulty, "activations' gradient")
        restart(hospital, is_wiped=True)
        run_until(alliance, lambda: site.cursor[0] == 2, within_s=60)
