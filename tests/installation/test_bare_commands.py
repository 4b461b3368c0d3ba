"""With a kit, `hospital` and `trunk` mean `start`, so no node of an alliance ignores the queue."""

from unittest import mock

import pytest

from splitledger.cli import nodes
from splitledger.errors import BadInputError
from tests.installation.lonely import alliance

__all__ = ["alliance"]  # a fixture


@pytest.mark.parametrize("role", ["hospital", "trunk"])
def test_a_nodes_own_command_means_start(alliance, monkeypatch, role):
    monkeypatch.setattr(nodes, "_serve", serve := mock.Mock())
    monkeypatch.setattr(nodes, "_started", mock.Mock(side_effect=AssertionError))
    getattr(nodes, role)(kit := alliance.kit(f"{role}-0").root)
    serve.assert_called_once_with(kit, "text", None, True, mock.ANY)
    with pytest.raises(BadInputError, match=f"not a {role} node"):
        getattr(nodes, role)(alliance.kit("ledger-0").root)
