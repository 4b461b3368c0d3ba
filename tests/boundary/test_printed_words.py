"""What another party wrote cannot move the cursor, and is still JSON where that was asked for."""

import json
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
from msgspec.structs import replace

from splitledger.audit.findings import Findings
from splitledger.cli import audit, operate
from splitledger.config.files import write_toml
from splitledger.config.folder import RunFolder
from splitledger.config.network import NetworkChoice
from tests.alliance.kits import Kits
from tests.clusters import splitledger

CONCEALING = "\x1b[8m"


def test_preflight_spells_out_a_control_character_in_the_kits_job(tmp_path: Path) -> None:
    with Kits(tmp_path, "studies = [64]", "trunk_servers = 2") as kits:
        kits.provision()
        kit = RunFolder(kits.kit("hospital-0"))
        network = NetworkChoice(build="json:loads", files={f"a{CONCEALING}": ""})
        write_toml(kit.job_file, replace(kit.job(), network=network))
        printed = splitledger("preflight", kit.root, status=1).stdout
        assert "a\\x1b[8m" in printed and CONCEALING not in printed


def test_verify_spells_out_a_control_character_in_a_finding(monkeypatch, capsys) -> None:
    (findings := Findings()).notes.append(f"trunk-0 says {CONCEALING}")
    monkeypatch.setattr("splitledger.learning.numerics.pin", Mock())
    log = Mock(state=Mock(snapshots=[]))
    monkeypatch.setattr("splitledger.audit.verify.command.verify", lambda *_: (log, findings))
    monkeypatch.setattr(audit, "conclude", Mock())
    audit.verify(Path("nowhere"))
    assert "says \\x1b[8m" in capsys.readouterr().out


@pytest.mark.parametrize("words", ["no\xa0room", "\x7f", CONCEALING])
def test_status_prints_json_whatever_a_node_waits_for(monkeypatch, capsys, words: str) -> None:
    status = msgspec.defstruct("Status", ["waiting"])({"trunk-0": words})
    operator = AsyncMock(close=Mock(), counted=AsyncMock(return_value={"trunk-0": status}))
    monkeypatch.setattr("splitledger.operations.operator.Operator", lambda _: operator)
    monkeypatch.setattr("splitledger.operations.orders.is_at_rest", lambda _: False)
    monkeypatch.setattr(operate, "RunFolder", Mock())
    operate.status(Path("nowhere"), as_json=True)
    printed = capsys.readouterr().out.strip()
    assert printed.isprintable() and json.loads(printed)["trunk-0"]["waiting"] == status.waiting
