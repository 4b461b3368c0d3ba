"""What the operator's commands say when no job runs."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from splitledger.cli import operate
from splitledger.config.folder import OPERATOR
from splitledger.console.terminal.status import describe
from splitledger.jobs import commands
from splitledger.jobs.server import Server
from splitledger.operations.operator import Operator
from splitledger.protocol.generations import Generation
from splitledger.protocol.messages import Inspect, Status
from splitledger.protocol.notices import Removed
from splitledger.protocol.ports import LinkError
from splitledger.protocol.roster import Place, Roster
from splitledger.transport.network import TlsNetwork
from tests.alliance.test_revoking import Alliance
from tests.installation.lonely import SITE, alliance, apis, lonely, played
from tests.installation.test_server import server_of

__all__ = ["alliance", "apis", "lonely"]  # fixtures

CLOSED = Status(
    position=0,
    generation=Generation(),
    ready=True,
    closed=True,
    roster=Roster({name: Place() for name in ("trunk-0", "trunk-1")}, 2),
    durable=0,
    waiting={},
)


def test_status_knows_the_releases_of_the_nodes_that_call_serve(
    alliance, lonely, monkeypatch, capsys
):
    async def of_serve():
        server = server_of(node := lonely("trunk-0"))
        node.contacts.network.sightings.note(SITE, (9, 8, 7), 0)
        return await server._api._status(Inspect())

    surveys = [{"trunk-0": each} for each in (CLOSED, asyncio.run(of_serve()))]
    monkeypatch.setattr(Operator, "survey", mock.AsyncMock(side_effect=surveys))
    monkeypatch.setattr(Operator, "ask", mock.AsyncMock(return_value=None))
    operate.status(alliance.root, as_json=True)
    assert "splitledger 9.8.7" in capsys.readouterr().out


def test_a_server_says_that_a_job_has_been_removed(lonely, tmp_path):
    @played
    async def _():
        await (node := lonely("trunk-0")).hears_that_first_has_finished()
        await node.hears(OPERATOR, Removed(node.first, 0))
        async with (real := Alliance(tmp_path / "real")).running("trunk-0") as door:
            Server(node.copy, node.contacts, "text", door)
            with pytest.raises(LinkError, match="the operator has removed"):
                async with TlsNetwork(real.own[OPERATOR], real.servers).dial("trunk-0"):
                    pass


@pytest.mark.parametrize("is_ready", [False, True])
def test_a_server_that_still_reads_the_log_is_not_said_to_run_the_job(alliance, is_ready):
    statuses = {"trunk-0": CLOSED, "trunk-1": replace(CLOSED, closed=False, ready=is_ready)}
    assert ("other servers run it" in "".join(describe(alliance, statuses, None))) == is_ready


def test_a_jobs_folder_follows_the_servers_at_any_command_on_the_queue(lonely, apis):
    @played
    async def _():
        job, copy = await apis.all(lambda node: node.hears_of_an_offer()), lonely(OPERATOR).copy
        await commands.look(copy)
        async with commands.up_to_date(copy) as contacts:  # as `drain` does
            await apis.all(lambda node: node.hears_it_end(job.run))
            await contacts.compare_with_all()
        assert "trunk-3" in copy.kit.later_job(job.name).node(OPERATOR).servers
