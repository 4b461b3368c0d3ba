"""`run` keeps to the processors that it is given, and needs nobody to watch it."""

import os
import pty
import subprocess

import pytest

from splitledger.cluster.machine import usable_cores
from splitledger.system import control_groups
from tests.clusters import SPLITLEDGER, write_job
from tests.console.test_live import LIGHT


@pytest.mark.parametrize(
    ("group", "files"),
    [
        ("0::/slice/unit", {"slice/unit/cpu.max": "max 100", "slice/cpu.max": "150 100"}),
        ("0::/", {"cpu.max": "200 100"}),
        ("3:cpu,cpuacct:/job", {"cpu/job/cpu.cfs_quota_us": "8", "cpu/job/cpu.cfs_period_us": "4"}),
    ],
)
def test_a_quota_at_any_level_limits_the_cores(tmp_path, monkeypatch, group, files):
    unlimited = {"cpu/cpu.cfs_quota_us": "-1", "cpu/cpu.cfs_period_us": "100"}
    for name, text in (files | unlimited | {"groups": group}).items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(f"{text}\n")
    monkeypatch.setattr(control_groups, "_OWN_GROUPS", tmp_path / "groups")
    monkeypatch.setattr(control_groups, "_GROUPS", tmp_path)
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: set(range(8)))
    assert usable_cores() == 2


def test_a_run_finishes_after_its_terminal_has_closed(tmp_path):
    job = write_job(tmp_path, "studies = [64]", "trunk_servers = 1", LIGHT)
    window, terminal = pty.openpty()
    command = [*SPLITLEDGER, "run", job, "--dir", tmp_path / "run"]
    with subprocess.Popen(command, stdout=terminal, stderr=terminal) as run:
        os.close(terminal)
        assert os.read(window, 1)
        os.close(window)
        assert run.wait() == 0
    assert (tmp_path / "run/console.html").exists()
