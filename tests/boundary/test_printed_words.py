"""What another party wrote cannot move the cursor, and is still JSON where that was asked for."""

import asyncio
import json
import subprocess
import sys
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
from msgspec.structs import replace

from splitledger.audit.findings import Findings
from splitledger.cli import audit, change, operate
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
    kind = msgspec.defstruct("Status", ["waiting", "snapshots", "closed"])
    status = kind({"trunk-0": words}, [], False)
    operator = AsyncMock(close=Mock(), counted=AsyncMock(return_value={"trunk-0": status}))
    monkeypatch.setattr("splitledger.operations.operator.Operator", lambda _: operator)
    monkeypatch.setattr("splitledger.operations.orders.is_at_rest", lambda _: False)
    monkeypatch.setattr(operate, "RunFolder", Mock())
    operate.status(Path("nowhere"), as_json=True)
    printed = capsys.readouterr().out.strip()
    assert printed.isprintable() and json.loads(printed)["trunk-0"]["waiting"] == status.waiting


def test_log_spells_out_a_control_character_in_a_servers_name(monkeypatch, capsys) -> None:
    step = {"position": 1, "step_id": "a", "epoch": 0, "batch": 0, "outcome": "saved"}
    step |= {"server": CONCEALING, "staleness": 0}
    monkeypatch.setattr(audit, "RunFolder", lambda _: Mock(lone_node=lambda: None))
    monkeypatch.setattr("splitledger.audit.log.read_facts", lambda _: Mock(standing=Mock(doubt="")))
    monkeypatch.setattr("splitledger.audit.log.decided_steps", lambda _: [step])
    audit.log(Path("nowhere"))
    assert "on \\x1b[8m" in capsys.readouterr().out


def test_snapshot_spells_out_a_control_character_in_a_partys_name(monkeypatch, capsys) -> None:
    pending = Mock(complete=False, awaited=[CONCEALING], steps=1, behind=[])
    monkeypatch.setattr("splitledger.operations.orders.give", lambda *_, **__: (0, pending))
    operate.snapshot(Path("nowhere"))
    assert "waiting for \\x1b[8m" in capsys.readouterr().out


def test_prune_spells_out_a_control_character_in_a_hospitals_name(monkeypatch, capsys) -> None:
    snapshot = Mock(oldest_read=1, steps=1, parts={}, not_mirrored_by=lambda *_: [CONCEALING])
    status = Mock(snapshots=[snapshot], pruned=0, version=1, saved_by_hospital={})
    snapshot.awaited, status.spared = [CONCEALING], []
    status.unmirrored.return_value = [CONCEALING]
    status.doubted_mirrors = [CONCEALING]
    operator = AsyncMock(newest=AsyncMock(return_value=status))
    monkeypatch.setattr("splitledger.learning.numerics.pin", Mock())
    monkeypatch.setattr(change, "RunFolder", lambda _: Mock(is_on_one_machine=False))
    monkeypatch.setattr("splitledger.operations.orders.snapshot_to_prune_to", lambda *_: 0)
    monkeypatch.setattr(
        "splitledger.operations.orders.give", lambda _, do: asyncio.run(do(operator))
    )
    change.prune(Path("nowhere"))
    printed = capsys.readouterr().out
    assert "the snapshot: \\x1b[8m" in printed and CONCEALING not in printed


@pytest.mark.parametrize("words", [["warn"], ["console", "nowhere", "--html", "page"]], ids=str)
def test_a_commands_warning_has_no_control_character(words: list[str]) -> None:
    """In a process of its own, as the tests' handlers would take the warning."""
    program = f"""
import logging
from unittest import mock
from splitledger import cli
from splitledger.cli import app, operate

def warn():
    logging.getLogger("splitledger").warning({CONCEALING!r})

app.app.command()(warn)
operate.RunFolder = mock.Mock()
with mock.patch("asyncio.run", lambda work: (work.close(), warn())):
    cli.main()
"""
    done = subprocess.run([sys.executable, "-c", program, *words], capture_output=True, text=True)
    assert "\\x1b[8m" in done.stderr and CONCEALING not in done.stderr, done.stderr
