"""A node file that is edited, a folder that is mistaken, and two commands at once."""

import asyncio
import contextlib
import shutil
from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace

from splitledger.config.files import read_toml, write_toml
from splitledger.config.folder import OPERATOR, RunFolder
from splitledger.config.node import NodeConfig
from splitledger.errors import BadInputError, ClosedError
from splitledger.installation import leaving
from splitledger.installation.contacts import Contacts
from splitledger.installation.copy import Copy
from splitledger.installation.folders import lay_out
from splitledger.operations import orders
from splitledger.protocol.notices import Answer, Dismissed, Ended, Notice, Statement
from splitledger.protocol.queue import NO_SITE, Queued
from splitledger.storage.files import make_folder
from tests.installation.test_duties import SERVERS, SITE, Lonelies, alliance, lonely, played

__all__ = ["alliance", "lonely"]  # fixtures


def test_a_later_job_is_found_when_the_state_folder_moves_and_moves_back(
    lonely: Lonelies, tmp_path: Path
) -> None:
    def has_model(copy: Copy, job: Queued) -> bool:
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


@pytest.mark.parametrize("verb", ["retire", "drain"])
def test_two_servers_that_leave_at_once_do_not_leave_one_machine(
    alliance: RunFolder, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, verb: str
) -> None:
    home = RunFolder(shutil.copytree(alliance.root, tmp_path / "alliance"))
    copy, other = (Copy(home.node_file(OPERATOR)) for _ in range(2))

    async def is_overtaken(*_: object, **__: object) -> None:
        for server in SERVERS[:2]:
            dismissed = Dismissed(other.config.run, server, has_left=True)
            await other.say(leaving.commands.authorities_of(other).warrant(dismissed))

    async def compare_with_all(contacts: Contacts) -> list[str]:
        contacts.waiting |= dict.fromkeys(SERVERS, "")
        return [*SERVERS]

    async def say(_: Contacts, statement: Statement) -> list[str]:
        await copy.say(statement)
        return [*SERVERS]

    monkeypatch.setattr(leaving, "_order", is_overtaken)
    monkeypatch.setattr(Contacts, "compare_with_all", compare_with_all)
    monkeypatch.setattr(Contacts, "say", say)

    @played
    async def _() -> None:
        more = (9, lambda: None) if verb == "drain" else ()
        with pytest.raises(BadInputError, match="on one machine"):
            await getattr(leaving, verb)(copy, "trunk-2", *more)
        assert Copy(home.node_file(OPERATOR)).staying == [*SERVERS[2:]]


@pytest.mark.parametrize("verb", ["retire", "drain"])
def test_two_copies_of_the_folder_do_not_leave_one_machine(
    alliance: RunFolder, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, verb: str
) -> None:
    """They share only the servers, and neither speaks until both have found that they may."""
    homes = [RunFolder(shutil.copytree(alliance.root, tmp_path / name)) for name in "ab"]
    copies, stored = [Copy(home.node_file(OPERATOR)) for home in homes], list[Notice]()
    both, spoken = asyncio.Barrier(2), set[Contacts]()

    async def compare_with_all(contacts: Contacts) -> list[str]:
        await contacts._copy.take([*stored])
        contacts.waiting |= dict.fromkeys(SERVERS, "")
        return [*SERVERS]

    async def say(contacts: Contacts, statement: Statement) -> list[str]:
        if getattr(statement, "stays", False):
            await both.wait()  # or the later one would find that it may go on
        stored.extend(filter(None, [await contacts._copy.say(statement)]))
        if len(spoken) < 2 and contacts not in spoken:
            spoken.add(contacts)
            await both.wait()
        return [*SERVERS]

    monkeypatch.setattr(leaving, "_order", mock.AsyncMock())
    monkeypatch.setattr(Contacts, "compare_with_all", compare_with_all)
    monkeypatch.setattr(Contacts, "say", say)

    @played
    async def _() -> None:
        gone = Dismissed(copies[0].config.run, "trunk-3", has_left=True)
        for copy in copies:
            await copy.say(leaving.commands.authorities_of(copy).warrant(gone))
        command, more = getattr(leaving, verb), (9, lambda: None) if verb == "drain" else ()
        both_commands = (command(copy, f"trunk-{n}", *more) for n, copy in enumerate(copies))
        for outcome in await asyncio.gather(*both_commands, return_exceptions=True):
            assert isinstance(outcome, BadInputError) and "on one machine" in str(outcome)
        for copy in copies:
            await copy.take([*stored])
            assert copy.staying == [*SERVERS[:3]] and not copy.leaving
            assert not copy.queue.leaving  # or they would leave once a server is added

        async with leaving.commands.up_to_date(copies[0]) as contacts:
            await leaving._dismiss(copies[0], contacts, "trunk-0", has_left=False)
        assert copies[0].leaving == {"trunk-0"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Neither side can see the other.")
def test_two_sides_of_a_split_network_do_not_retire_each_other(
    alliance: RunFolder, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    homes = [RunFolder(shutil.copytree(alliance.root, tmp_path / name)) for name in "ab"]
    left, right = (Copy(home.node_file(OPERATOR)) for home in homes)
    reached = {left: SERVERS[:2], right: SERVERS[2:]}

    async def on_its_side(contacts: Contacts, *_: object) -> list[str]:
        contacts.waiting |= dict.fromkeys(reached[contacts._copy], "")
        return [*reached[contacts._copy]]

    monkeypatch.setattr(leaving, "_order", mock.AsyncMock())
    monkeypatch.setattr(Contacts, "with_each", on_its_side)

    @played
    async def _() -> None:
        for copy, other in (left, right), (right, left):
            for server in reached[other]:
                with contextlib.suppress(BadInputError):
                    await leaving.retire(copy, server)
        await left.take([*right.held.values()])
        assert {*SERVERS} - left.queue.gone


@pytest.mark.parametrize("failure", ["its servers fail", NO_SITE])
def test_an_older_kit_retries_the_first_job_for_a_hospital_that_was_admitted(
    lonely: Lonelies, alliance: RunFolder, tmp_path: Path, monkeypatch, failure: str
) -> None:
    """Only the log knows whether the job has other hospitals than those in the kit."""
    copy = Copy(RunFolder(shutil.copytree(alliance.root, tmp_path / "old")).node_file(OPERATOR))
    monkeypatch.setattr(Contacts, "compare_with_all", mock.AsyncMock(return_value=[*SERVERS]))
    monkeypatch.setattr(Contacts, "with_each", mock.AsyncMock(return_value=[*SERVERS]))

    @played
    async def _() -> None:
        node = lonely("trunk-0")
        await node.hears(SITE, Answer(node.first, "declined", bytes(16)))
        await node.hears("trunk-0", Ended(node.first, 0, failure, (), 0))
        await copy.take([*node.copy.held.values()])
        if failure == NO_SITE:
            with pytest.raises(BadInputError, match="No site takes part"):
                await leaving.commands.retry(copy, "first")
        else:
            assert (await leaving.commands.retry(copy, "first")).attempt == 1
