"""Release 0.3.0 waived steps for a mirror on the state disk, so nothing is pruned on its word."""

import contextlib
from collections.abc import Iterator
from unittest import mock

import pytest
from msgspec.structs import replace

from splitledger.config.job import Job
from splitledger.config.versions import FIRST, SECOND, Versions
from splitledger.errors import FatalError
from splitledger.operations import orders
from splitledger.protocol.entries import Mark, Pause, Prune, PruneAround, Retire
from splitledger.trunk.server import TrunkServer
from tests.simulation.machines import Alliance, Machine
from tests.simulation.outsiders import Operator
from tests.simulation.test_mirror_losses import BY_HAND, BY_ITSELF, SITE, order, restart
from tests.simulation.test_recoveries import run_for
from tests.simulation.test_snapshot_losses import serving


@contextlib.contextmanager
def waived_earlier(job: Job, versions: Versions = SECOND) -> Iterator[tuple[Alliance, Machine]]:
    """The hospitals have joined through servers that attested nothing."""
    with serving(job.with_versions(versions), (SITE,)) as alliance:
        with mock.patch.object(TrunkServer, "_attest", mock.AsyncMock(), create=True):
            for hospital in alliance.hospitals:
                hospital.start()
            run_for(alliance, 1.5)
        order(alliance, Pause(0), for_s=0.2)
        order(alliance, Mark(0), for_s=3)
        assert alliance.oracle.replay.sites[SITE].mirrored
        yield alliance, alliance.hospitals[0]


def prune(alliance: Alliance) -> str:
    """Returns why the command has failed, if it has."""
    said = []

    async def give(connection) -> None:
        try:
            await orders.prune(connection, 0, needs_consent=False)
        except FatalError as error:
            said.append(str(error))

    (operator := Operator(alliance)).is_calm = True
    operator._begin(operator._give(give))
    run_for(alliance, 2)
    return "".join(said)


def test_an_operator_prunes_only_once_the_hospital_has_joined_again() -> None:
    with waived_earlier(BY_HAND) as (alliance, hospital):
        hospital.go_down(power=False)
        assert f"since the upgrade: {SITE}" in prune(alliance)
        assert not alliance.oracle.replay.pruned
        hospital.come_up()
        run_for(alliance, 4)
        assert not prune(alliance) and alliance.oracle.replay.pruned


@pytest.mark.parametrize("entry", [Prune(0), PruneAround(16)], ids=repr)
def test_no_server_passes_on_an_order_that_has_not_asked(entry) -> None:
    async def give(connection) -> None:
        await connection.propose_once(entry)

    with waived_earlier(BY_HAND) as (alliance, _):
        (operator := Operator(alliance)).is_calm = True
        operator._begin(operator._give(give))
        run_for(alliance, 2)
        assert not alliance.oracle.replay.pruned


@pytest.mark.parametrize("versions", [FIRST, SECOND], ids=["0.2.0", "0.3.0"])
def test_the_coordinator_prunes_only_once_the_hospital_has_joined_again(versions) -> None:
    with waived_earlier(BY_ITSELF, versions) as (alliance, hospital):
        replay = alliance.oracle.replay
        assert not replay.pruned
        restart(hospital)
        run_for(alliance, 4)
        assert replay.pruned


def test_a_retired_hospital_holds_nothing_back() -> None:
    with waived_earlier(replace(BY_HAND, studies=(3_200_000, 3_200_000))) as (alliance, hospital):
        hospital.go_down(power=False)
        order(alliance, Retire(SITE))
        assert not prune(alliance) and alliance.oracle.replay.pruned


def test_what_an_earlier_release_has_pruned_on_such_a_waiver_stays_pruned() -> None:
    async def ask(connection) -> None:
        pruned.append((await connection.newest()).pruned)

    with waived_earlier(BY_HAND) as (alliance, _):
        order(alliance, Prune(0))
        pruned, operator = [], Operator(alliance)
        operator.is_calm = True
        operator._begin(operator._give(ask))
        run_for(alliance, 1)
        assert pruned == [alliance.oracle.replay.pruned] != [0]
