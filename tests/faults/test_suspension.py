"""A lease runs on while its server's machine is suspended."""

import contextlib
import time
from pathlib import Path

import pytest

from splitledger.cli import nodes
from splitledger.config.node import NodeConfig
from splitledger.system.concurrency import now_s


def test_a_servers_clock_counts_a_suspension(monkeypatch: pytest.MonkeyPatch) -> None:
    clock_gettime, passed_s = time.clock_gettime, []

    def an_hour_later(clock: int) -> float:
        return clock_gettime(clock) + 3600 * (clock == time.CLOCK_BOOTTIME)

    async def serve(*_: object) -> None:
        before_s = now_s()
        monkeypatch.setattr(time, "clock_gettime", an_hour_later)
        passed_s.append(now_s() - before_s)

    config = NodeConfig(name="trunk-0", run="test", servers={}, job="", credentials="", state="")
    monkeypatch.setattr(nodes, "_started", lambda *_: contextlib.nullcontext(config))
    monkeypatch.setattr(nodes.numerics, "pin", lambda: None)
    monkeypatch.setattr("splitledger.trunk.process.run_server", serve)
    monkeypatch.setattr(nodes, "_lasting_objects", contextlib.nullcontext)
    nodes.trunk(Path(), share="null")
    assert passed_s[0] >= 3600
