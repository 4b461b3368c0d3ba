"""What a `Ledger` promises, of etcd and of the simulator's. Its faults are in tests/ledger."""

import pytest

from splitledger.protocol.ports import TrimmedError
from tests.contracts.benches import Bench, on_both
from tests.ledger.test_client import append, read, trim


@on_both
async def test_entries_are_numbered_followed_and_trimmed(bench: Bench) -> None:
    async with bench.ledger() as ledger:
        entries = [b"", *(b"%d" % number for number in range(9))]
        positions = [await append(ledger, entry) for entry in entries]
        last = positions[-1]
        log = await read(ledger, 0, last)
        assert positions == sorted(set(positions))
        assert [log[position - 1] for position in positions] == entries

        await trim(ledger, 5)
        with pytest.raises(TrimmedError) as trimmed:
            await read(ledger, 0, last)
        assert 0 < trimmed.value.through <= 5
        assert await read(ledger, trimmed.value.through, last) == log[trimmed.value.through :]
