"""A kit that has been handed over trains on a new machine although a server is silent."""

import shutil
from pathlib import Path

import pytest

from splitledger.errors import BadInputError, FatalError
from splitledger.jobs import commands, moving
from splitledger.jobs.queue_replica import QueueReplica
from splitledger.jobs.twins import Twins
from splitledger.storage.files import exclusive
from tests.installation.lonely import (
    SERVERS,
    SITE,
    Apis,
    Lonelies,
    Lonely,
    alliance,
    apis,
    lonely,
    played,
)
from tests.installation.test_withdrawals import awaited_by

__all__ = ["alliance", "apis", "lonely"]  # fixtures


def restore(node: Lonely, source: Path) -> None:
    shutil.rmtree(node.copy.kit.root)
    shutil.copytree(source, node.copy.kit.root)
    node.copy = QueueReplica(node.copy.node_file)


def test_a_hand_over_counts_for_one_start(lonely: Lonelies, apis: Apis, tmp_path: Path) -> None:
    @played
    async def _() -> None:
        node, apis.down = lonely(SITE), {"trunk-0"}
        assert not await awaited_by(node)
        before = shutil.copytree(node.copy.kit.root, tmp_path / "before")
        await moving.hand_over(node.copy)
        after = shutil.copytree(node.copy.kit.root, tmp_path / "after")

        restore(node, before)
        assert (await awaited_by(node)).startswith("trunk-0")
        with pytest.raises(FatalError, match="on the old machine"):
            await moving.hand_over(node.copy)
        assert not node.copy.move_note.exists()

        restore(node, after)
        assert not await awaited_by(node)
        await apis.append(node.copy.sign(Twins(node.copy, node.contacts).serving()))
        assert not await awaited_by(node)
        restore(node, after)  # which is now a backup like any other
        assert (await awaited_by(node)).startswith("trunk-0")


def test_a_kit_that_is_being_moved_declines_only_through_the_ledger(
    lonely: Lonelies, apis: Apis
) -> None:
    @played
    async def _() -> None:
        node = lonely(SITE)
        with exclusive(node.copy.kit.queue), pytest.raises(BadInputError, match="is running"):
            await moving.hand_over(node.copy)
        await moving.hand_over(node.copy)
        apis.cut_off = {*SERVERS}
        with pytest.raises(FatalError, match="in that copy too"):
            await commands.decline(node.copy, "first")
        assert SITE in node.copy.queue.first.declined
