"""A node file that is edited, a folder that is mistaken, and two commands at once."""

import asyncio
import shutil
from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace

from splitledger.config.files import read_toml, write_toml
from splitledger.config.folder import OPERATOR, RunFolder
from splitledger.config.node import NodeConfig
from splitledger.errors import BadInputError, ClosedError, FatalError
from splitledger.jobs import leaving
from splitledger.jobs.contacts import Contacts
from splitledger.jobs.folders import lay_out
from splitledger.jobs.queue_replica import QueueReplica
from splitledger.operations import orders
from splitledger.protocol.notices import Answer, Statement
from splitledger.protocol.queue import NO_SITE, Queued
from splitledger.storage.files import make_folder
from tests.installation.lonely import (
    SERVERS,
    SITE,
    Apis,
    Lonelies,
    alliance,
    apis,
    lonely,
    played,
)

__all__ = ["alliance", "apis", "lonely"]  # fixtures


def test_a_later_job_is_found_when_the_state_folder_moves_and_moves_back(
    lonely: Lonelies, tmp_path: Path
) -> None:
    def has_model(copy: QueueReplica, job: Queued) -> bool:
        return Path(lay_out(copy, job).state, "model").exists()

    @played
    async def _() -> None:
        node = lonely(SITE)
        usual = read_toml(node.copy.node_file, NodeConfig)
        left = await node.hears_of_an_offer()
        make_folder(Path(lay_out(node.copy, left).state)).joinpath("model").touch()
        write_toml(
            node.copy.node_file, replace(usual, state=str(node.state.rename(tmp_path / "big")))
        )
        new = await node.hears_of_an_offer()
        make_folder(state := Path(lay_out(node.copy, new).state)).joinpath("model").touch()
        assert state.is_relative_to(tmp_path / "big")
        assert has_model(node.copy, left)
        (tmp_path / "big").rename(node.state)
        write_toml(node.copy.node_file, usual)
        assert has_model(node.copy, left) and has_model(node.copy, new)


@pytest.mark.parametrize("order", [orders.stop, orders.resume, orders.Operator.snapshot])
def test_an_order_for_a_closed_job_is_not_called_done(
    alliance: RunFolder, monkeypatch: pytest.MonkeyPatch, order: object
) -> None:
    status = mock.Mock(
        closed=True, keepers=[], finished=True, position=9, steps_left=0, paused=False
    )
    status.snapshots = [mock.Mock(final=True)]
    for question in "inspect", "ask":
        monkeypatch.setattr(orders.Operator, question, mock.AsyncMock(return_value=status))
    with pytest.raises(ClosedError, match=r"has finished.*jobs/NAME"):
        orders.give(alliance, order)
    status.finished = False
    monkeypatch.setattr(orders, "doubt_about_survey", lambda _: "")
    with pytest.raises(ClosedError, match="or waits for its turn"):
        orders.give(alliance, order)


def operators(alliance: RunFolder, home: Path) -> list[QueueReplica]:
    homes = (RunFolder(shutil.copytree(alliance.root, home / name)) for name in "ab")
    return [QueueReplica(each.node_file(OPERATOR)) for each in homes]


@pytest.mark.parametrize("verb", ["retire", "drain"])
def test_two_servers_that_leave_at_once_do_not_leave_one_machine(
    alliance: RunFolder, apis: Apis, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, verb: str
) -> None:
    """Neither command speaks until both have found that they may."""
    copies, both, spoken = operators(alliance, tmp_path), asyncio.Barrier(2), set[QueueReplica]()

    async def say(copy: QueueReplica, contacts: Contacts, statement: Statement) -> None:
        if copy not in spoken:
            spoken.add(copy)
            await both.wait()
        await really_say(copy, contacts, statement)

    monkeypatch.setattr(leaving, "_order", mock.AsyncMock())
    monkeypatch.setattr(leaving, "LOOK_S", 0)
    really_say = leaving.commands.say

    @played
    async def _() -> None:
        await leaving.retire(copies[0], "trunk-3")
        monkeypatch.setattr(leaving.commands, "say", say)
        command, more = getattr(leaving, verb), (60, lambda: None) if verb == "drain" else ()
        both_commands = (command(copy, f"trunk-{n}", *more) for n, copy in enumerate(copies))
        [refusal] = filter(None, await asyncio.gather(*both_commands, return_exceptions=True))
        assert isinstance(refusal, BadInputError) and "on one machine" in str(refusal)
        assert len((known := apis.nodes["trunk-2"].copy).staying) == 2 and not known.queue.leaving


def test_two_sides_of_a_split_network_do_not_retire_each_other(
    alliance: RunFolder, apis: Apis, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    left, right = operators(alliance, tmp_path)
    monkeypatch.setattr(leaving, "_order", mock.AsyncMock())

    @played
    async def _() -> None:
        apis.down = apis.cut_off = {*SERVERS[2:]}
        for server in SERVERS[2:]:
            await leaving.retire(left, server)
        apis.down = {*SERVERS[:2]}
        with pytest.raises(FatalError, match="nothing has changed"):
            await leaving.retire(right, "trunk-0")
        assert left.queue.gone == {*SERVERS[2:]} and not right.queue.gone


@pytest.mark.parametrize("failure", ["its servers fail", NO_SITE])
def test_an_older_kit_retries_the_first_job_for_a_hospital_that_was_admitted(
    lonely: Lonelies, apis: Apis, failure: str
) -> None:
    """Only the log knows whether the job has other hospitals than those in the kit."""

    @played
    async def _() -> None:
        copy = lonely(OPERATOR).copy
        await apis.all(lambda node: node.hears(SITE, Answer(node.first, "declined", bytes(16))))
        await apis.all(lambda node: node.hears_it_end(node.first, failure, ()))
        if failure == NO_SITE:
            with pytest.raises(BadInputError, match="No site takes part"):
                await leaving.commands.retry(copy, "first")
        else:
            assert (await leaving.commands.retry(copy, "first")).attempt == 1
