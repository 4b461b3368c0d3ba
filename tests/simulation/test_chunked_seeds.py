"""Faults strike blobs, subtotals and versions between two of their chunks."""

import pytest

from splitledger.protocol import chunks
from tests.simulation.run import REPAIR_SEEDS, STANDBY_SEEDS, simulate


def test_seeds_that_move_a_trunk_as_if_it_were_large_keep_the_promises(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(chunks, "CHUNK_BYTES", 8)  # of the 12 that a simulated blob has
    results = list(map(simulate, [*range(20), *REPAIR_SEEDS[:5], *STANDBY_SEEDS[:5]]))
    assert {result.seed: result.failure for result in results if result.failure} == {}
    assert any("gradient fetched" in result.seen for result in results)
