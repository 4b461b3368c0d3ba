"""A run's hospitals begin as forks of one process, and do not depend on it."""

import asyncio
import os
from pathlib import Path

import psutil

from splitledger.cluster.launcher import launch
from tests.clusters import is_alive, splitledger, write_job


def test_forks_are_nodes_of_their_own_and_start_again_without_their_ancestor(
    tmp_path: Path,
) -> None:
    job_file = write_job(tmp_path, "studies = [640, 640]", "trunk_servers = 2")

    async def train() -> None:
        async with launch(job_file, tmp_path / "run") as cluster:
            nodes = [cluster.nodes[name] for name in cluster.job.hospitals]
            await cluster.until_saved(2)
            forks = [psutil.Process(node.pid) for node in nodes]
            [ancestor] = {fork.parent() for fork in forks}
            assert ancestor.ppid() == os.getpid()
            for node, fork in zip(nodes, forks, strict=True):
                words = [word for word in fork.cmdline() if word]
                assert words[-2:] == ["hospital", str(cluster.folder.node_file(node.name))]
                assert os.getpgid(fork.pid) == fork.pid
                assert node.name in cluster.folder.log(node.name).read_text()
            ancestor.kill()
            await cluster.finish()
            assert not any(map(is_alive, forks))
            assert [node.usage.starts for node in nodes] == [2, 2]

    asyncio.run(train())
    splitledger("verify", tmp_path / "run")
