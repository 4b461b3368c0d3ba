"""A server is added to a job although one with a lower number has come and left meanwhile."""

import asyncio
import shutil
from pathlib import Path
from unittest import mock

import pytest

from splitledger.cli import change
from splitledger.config.folder import OPERATOR, RunFolder
from splitledger.errors import BadInputError
from splitledger.jobs import commands
from splitledger.jobs.contacts import Contacts
from splitledger.operations import orders
from splitledger.operations.operator import Operator
from splitledger.protocol.messages import Propose
from splitledger.protocol.notices import Dismissed, LeftOut
from tests.installation.lonely import SERVERS, alliance, extend, ready, signed_by

__all__ = ["alliance"]  # a fixture


def test_only_a_server_that_has_not_left_need_be_added(
    alliance: RunFolder, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def ask(_: Operator, __: str, proposal: Propose, ___: type) -> None:
        status.roster.read(proposal.entry, 9)

    home, status = shutil.copytree(alliance.root, tmp_path / "alliance"), ready(position=9)
    copy = commands.open_copy(home, OPERATOR)
    dismissed = Dismissed(copy.config.run, "trunk-2", has_left=True)
    asyncio.run(extend(alliance, copy, signed_by(alliance, OPERATOR, dismissed)))
    monkeypatch.setattr(Operator, "inspect", mock.AsyncMock(return_value=status))
    monkeypatch.setattr(Operator, "ask", ask)
    with pytest.raises(BadInputError, match="must be named trunk-3"):
        change.add_server(home, "trunk-2")
    for _ in range(2):
        change.add_server(home, "trunk-3")
        assert [*status.roster.places] == [*SERVERS]


def test_it_first_asks_which_have_left(
    alliance: RunFolder, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    copy = commands.open_copy(home := shutil.copytree(alliance.root, tmp_path / "old"), OPERATOR)
    asyncio.run(extend(alliance, copy, copy.sign(LeftOut(copy.config.run, "hospital-0"))))
    monkeypatch.setattr(Contacts, "compare_with_all", mock.AsyncMock(side_effect=EOFError))
    monkeypatch.setattr(orders, "give", mock.Mock())
    with pytest.raises(EOFError):
        change.add_server(home, "trunk-3")
