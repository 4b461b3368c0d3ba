"""A member's note of how far the log had come."""

import asyncio
from pathlib import Path

from splitledger.config.node import NodeConfig
from splitledger.ledger.member.progress import Progress


def test_a_damaged_note_is_lost_and_never_another_position(tmp_path: Path) -> None:
    """One that is too high would stop the member, saying that saved steps are lost."""
    servers = {"trunk-0": "here:1"}
    paths = {"job": "", "credentials": str(tmp_path), "state": ""}
    config = NodeConfig(name="ledger-0", run="test", servers=servers, **paths)
    asyncio.run(Progress(config).note("trunk-0", 1234))
    assert Progress(config).reached == 1234
    (path,) = tmp_path.iterdir()
    whole = path.read_bytes()
    for bit in range(8 * len(whole)):
        path.write_bytes((int.from_bytes(whole) ^ 1 << bit).to_bytes(len(whole)))
        assert Progress(config).reached == 0
