"""A trunk of 8 MiB on real processes, so that its steps share sums."""

import asyncio
import sys
from pathlib import Path

from splitledger.audit.log import read_facts
from splitledger.cluster.launcher import launch
from splitledger.config.node import role_of
from splitledger.protocol.entries import Saved
from splitledger.protocol.groups import groups_in
from tests.clusters import Run, event, write_job

WIDE = """
from torch import nn

from splitledger import SplitNetwork


def build(setting):
    return SplitNetwork(
        bottom=nn.Sequential(nn.Conv2d(1, 4, 3, stride=2, padding=1), nn.ReLU()),
        trunk=nn.Sequential(nn.Flatten(), nn.Linear(4 * 64 * 64, 128), nn.ReLU()),
        head=nn.Linear(128, setting.findings),
        input_shape=(1, 128, 128),
    )
"""
# On any machine, its servers are then as busy, and wait as long, as with a far larger trunk.
BUSY_SERVER = """
from splitledger import cli
from splitledger.trunk import server
from splitledger.trunk.passes import groups

groups.GROWING_BYTES_S, server.TrunkServer._load = 3 << 20, lambda _: 1.0
cli.main()
"""


def command(name: str, node_file: Path) -> list[str]:
    program = ["-c", BUSY_SERVER] if role_of(name) == "trunk" else ["-m", "splitledger"]
    return [sys.executable, "-P", *program, role_of(name), str(node_file)]


def test_groups_outlast_a_killed_server_and_a_wiped_hospital(tmp_path: Path) -> None:
    (tmp_path / "wide.py").write_text(WIDE)
    job = write_job(
        tmp_path,
        "studies = [96, 96, 96]\nbatch_size = 4\ntrunk_servers = 2\nlease_s = 30",
        f'network = {{ build = "wide:build", path = "{tmp_path}" }}',
        "training = { round_steps = 6, staleness_steps = 60 }",
        event(0.3, "kill", "trunk-1", for_s=1),
        event(0.6, "wipe", "hospital-1", for_s=1),
    )

    async def train() -> Run:
        async with launch(job, tmp_path / "run", command) as cluster:
            await cluster.finish()
        return Run(cluster.folder)

    run = asyncio.run(train())
    run.assert_promises_kept()
    groups = groups_in(read_facts(run.folder).facts(Saved))
    assert sum(map(len, groups)) == 72 > len(groups)
