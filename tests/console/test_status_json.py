"""What `status --json` gives to scripts."""

import json

from splitledger.console.terminal.status import in_json
from splitledger.protocol.messages import Status
from splitledger.protocol.snapshots import Snapshot


def test_a_snapshot_has_every_key_even_while_it_has_its_default() -> None:
    fields = dict.fromkeys(Status.__struct_fields__, 0)
    status = Status(**fields | {"snapshots": [Snapshot(5, False, None, ["mercy"])]})

    shown = json.loads(in_json({"trunk-0": status, "trunk-1": None}))

    assert shown["trunk-1"] is None
    assert shown["trunk-0"].keys() == fields.keys()
    [snapshot] = shown["trunk-0"]["snapshots"]
    assert (*snapshot,) == Snapshot.__struct_fields__
    assert (snapshot["is_best"], snapshot["epochs"], snapshot["scores"]) == (False, 0, {})
