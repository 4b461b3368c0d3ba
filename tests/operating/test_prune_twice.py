"""`prune` deletes what it has shown, and no more if it is given again."""

import asyncio
from pathlib import Path
from unittest import mock

import pytest

from splitledger.cli import change
from splitledger.operations import orders
from splitledger.protocol.entries import TRUNK
from splitledger.protocol.snapshots import Snapshot


def test_only_its_number_takes_prune_past_a_complete_snapshot_to_a_pending_one(
    monkeypatch: pytest.MonkeyPatch, capsys: pytest.CaptureFixture[str]
) -> None:
    async def prune(_: object, number: int, __: bool) -> mock.Mock:
        status.pruned = max(status.pruned, snapshots[number].oldest_read)
        return status

    def says(**options) -> str:
        change.prune(Path("nowhere"), **options)
        return capsys.readouterr().out

    snapshots = [
        Snapshot(version, False, version, awaited, {TRUNK: b"digest"}, oldest_read=version)
        for version, awaited in [(64, []), (128, ["mercy"])]
    ]
    status = mock.Mock(snapshots=snapshots, pruned=0, spared=[], version=200, saved_by_hospital={})
    status.doubted_mirrors = []
    status.mirrored_by_hospital = {}
    status.unmirrored.return_value = status.yet_to_consent.return_value = []
    operator = mock.AsyncMock(newest=mock.AsyncMock(return_value=status))
    monkeypatch.setattr("splitledger.learning.numerics.pin", mock.Mock())
    monkeypatch.setattr(change, "RunFolder", lambda _: mock.Mock(is_on_one_machine=False))
    monkeypatch.setattr(orders, "give", lambda _, order: asyncio.run(order(operator)))
    monkeypatch.setattr(orders, "prune", prune)

    assert "Pruning to snapshot 0" in says()
    assert "Pruned." in says(yes=True)
    again = says(yes=True)
    assert status.pruned == 64
    assert "nothing to prune before snapshot 0" in again and "--snapshot 1" in again
    assert "--snapshot" not in says(snapshot=1, yes=True) + says()
    assert status.pruned == 128
    status.spared = [80]  # which the absent hospital still needs
    in_vain = says(yes=True)
    assert "were spared before" in in_vain and "Nothing more could be pruned" in in_vain
