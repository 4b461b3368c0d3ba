"""A lost server is replaced in a job that waits for a second server to confirm its terms."""

import shutil
from unittest import mock

import pytest

from splitledger.cli import change
from splitledger.config.folder import OPERATOR
from splitledger.errors import FatalError
from splitledger.jobs import leaving
from splitledger.operations import orders
from splitledger.operations.operator import Operator
from tests.installation.lonely import alliance, apis, lonely, played, ready

__all__ = ["alliance", "apis", "lonely"]  # fixtures


@pytest.mark.parametrize("metric", ["", "score"])
def test_retire_dismisses_a_server_and_orders_only_a_job_that_has_begun(
    lonely, apis, monkeypatch, metric
):
    monkeypatch.setattr(Operator, "newest", mock.AsyncMock(return_value=ready(metric=metric)))
    monkeypatch.setattr(orders, "retire", retire := mock.AsyncMock())

    @played
    async def _():
        await apis.all(lambda node: node.hears_that_a_job_has_begun())
        await leaving.retire(copy := lonely(OPERATOR).copy, "trunk-1")
        assert copy.queue.open and "trunk-1" in copy.queue.gone
        assert retire.await_count == bool(metric)


@pytest.fixture
def waiting(alliance, tmp_path, monkeypatch):
    """The folder of a first job whose only server has no terms, and ignores every order."""
    monkeypatch.setattr(Operator, "inspect", mock.AsyncMock(return_value=ready(metric="")))
    monkeypatch.setattr(Operator, "ask", mock.AsyncMock())
    monkeypatch.setattr(orders, "ORDER_PATIENCE_S", 0)
    give_with_time = orders.give
    monkeypatch.setattr(orders, "give", lambda *given: give_with_time(*given, extra_s=30))
    return shutil.copytree(alliance.root, tmp_path / "alliance")


def test_add_server_says_how_to_make_the_job_begin(waiting):
    with pytest.raises(FatalError, match=r"has not begun.*start trunk-2 now, and run this command"):
        change.add_server(waiting, "trunk-2")


@pytest.mark.xfail(strict=True, raises=FatalError, reason="The log takes no order before `Begin`.")
def test_a_server_is_added_before_it_is_started(waiting):
    change.add_server(waiting, "trunk-2")
