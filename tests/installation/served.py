"""An alliance whose nodes all run `serve`, and the jobs that its tests submit."""

import json
import shutil
import signal
from pathlib import Path
from typing import Any

from tests.alliance.kits import Kits
from tests.clusters import signal_group, splitledger, wait_until

# It leaves a file beside its folder when it is imported, and fails if it finds one called `broken`.
NETWORK = """
from pathlib import Path

from torch import nn

from splitledger import SplitNetwork

HOME = Path(__file__).parent.parent
(HOME / "imported").touch()


def build(setting):
    if (HOME / "broken").exists():
        raise RuntimeError("this network is broken")
    return SplitNetwork(
        bottom=nn.Sequential(nn.Conv2d(1, 4, 3, stride=2, padding=1), nn.ReLU()),
        trunk=nn.Sequential(nn.Flatten(), nn.Linear(4 * 8 * 8, 16), nn.ReLU()),
        head=nn.Linear(16, setting.findings),
        input_shape=(1, 16, 16),
    )
"""
OWN_NETWORK = '[network]\nbuild = "tiny:build"\npath = "code"'


class Served(Kits):
    def __init__(self, home: Path, *job_lines: str) -> None:
        (home / "code").mkdir()
        (home / "code" / "tiny.py").write_text(NETWORK)
        super().__init__(home, *job_lines)
        self.provision("--trial")

    def serve(self, *names: str) -> None:
        self.start(*(names or self.job.nodes), command="serve")

    def until_queue_answers(self) -> None:
        """A command that changes the queue does not wait for servers that are only starting."""

        def answers() -> bool:
            said = splitledger("jobs", self.root, "--json", status=None)
            return not said.returncode and "The ledger did not answer" not in said.stderr

        wait_until(answers)

    def kill(self, *names: str) -> None:
        for name in names or self.job.nodes:
            signal_group(self.processes[name].pid, signal.SIGKILL)
            self.processes[name].wait()

    def enrol_servers(self, *names: str) -> None:
        """The other nodes keep their node files."""
        subnet = self.hosts["trunk-0"].rpartition(".")[0]
        self.hosts |= {name: f"{subnet}.{50 + int(name[-1])}" for name in names}
        self.provision("--trial")
        self.serve(*names)

    def replace_disk(self, name: str) -> None:
        self.kill(name)
        for folder in "nodes", "jobs":
            shutil.rmtree(self.kit(name) / folder)
        self.serve(name)

    def write(self, name: str, *lines: str) -> Path:
        path = self.home / f"{name}.toml"
        path.write_text("\n".join(["lease_s = 10", *lines, "[data]", "held_out = 64"]))
        return path

    def submit(self, name: str, *lines: str, approved_by: tuple[str, ...] = ()) -> None:
        splitledger("submit", self.root, self.write(name, *lines), "--name", name)
        for site in approved_by:
            splitledger("approve", self.kit(site), name)

    def shown(self, name: str) -> dict[str, Any]:
        """Empty while no server answers."""
        listed = splitledger("jobs", self.root, "--json", status=None).stdout
        return next((job for job in json.loads(listed or "[]") if job["name"] == name), {})

    def until(self, name: str, state: str) -> dict[str, Any]:
        def has_come() -> bool:
            job.update(self.shown(name))
            assert job.get("state") != "failed" or state == "failed", job
            return job.get("state") == state

        job: dict[str, Any] = {}
        wait_until(has_come)
        return job

    def until_saved(self, name: str, steps: int) -> None:
        wait_until(lambda: self.shown(name).get("saved_steps", 0) >= steps)

    def folder(self, name: str, node: str | None = None) -> Path:
        kit = self.kit(node) if node else self.root
        return kit if name == "first" else kit / "jobs" / name

    def check(self, name: str, *sites: str) -> None:
        """As the operator and these sites each can, from their own kits."""
        for folder in self.folder(name), *(self.folder(name, site) for site in sites):
            splitledger("verify", folder)
            splitledger("replay", folder)
