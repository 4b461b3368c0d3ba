"""Runs the kits of a project under `serve`, each node with whichever release it has installed.

alliance/        the operator's folder
machines/NAME/   each node's kit, on a loopback address of its own
"""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import tomllib
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import tomli_w

from splitledger.cluster.machine import free_addresses
from splitledger.jobs.children import _is_in, group_of
from splitledger.node.process import dying_with_us
from tests.clusters import wait_until
from tests.stored.folders import SITES, Asker

SERVERS = tuple(f"trunk-{number}" for number in range(3))
MEMBERS = tuple(f"ledger-{number}" for number in range(4))
NODES = *MEMBERS, *SERVERS, *SITES
_HOSTS = {name: f"127.20.0.{1 + number}" for number, name in enumerate(SERVERS + MEMBERS)}
_PORTS = 7443, 7380, 7381  # as `provision` writes them


class Alliance(contextlib.ExitStack):
    def __init__(self, asker: Asker) -> None:
        super().__init__()
        self.asker, self.home = asker, asker.home
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        # These stay ours while nodes are down, so two copies of one alliance never meet.
        self._ports = [each.partition(":")[2] for each in self.enter_context(free_addresses(3))]
        self.callback(self.stop)

    def provision(self, job: str) -> None:
        (self.home / "job.toml").write_text(job)
        hosts = (f'{name} = "{host}"' for name, host in _HOSTS.items())
        (self.home / "alliance.toml").write_text("\n".join(['job = "job.toml"\n[hosts]', *hosts]))
        self.asker.run("provision", "alliance.toml", "--dir", "alliance", "--trial")
        shutil.copytree(self.home / "alliance" / "kits", self.home / "machines")
        for site in SITES:
            shutil.copytree(self.home / "scans" / site, self.kit(site) / "scans" / site)
        for name, host in _HOSTS.items():
            path = self.kit(name) / "config" / f"{name}.toml"
            path.write_text(path.read_text().replace("0.0.0.0", host))
        self.take_free_ports()
        if self.asker.knows_own_window:
            self.name_the_window()

    def take_free_ports(self) -> None:
        self._change_ports(dict(zip(map(str, _PORTS), self._ports, strict=True)))

    def give_ports_back(self) -> None:
        self._change_ports(dict(zip(self._ports, map(str, _PORTS), strict=True)))

    def _change_ports(self, new: dict[str, str]) -> None:
        port = re.compile(rf'(?<=:)({"|".join(new)})(?=")')
        for path in self.home.rglob("config/*.toml"):
            path.write_text(port.sub(lambda old: new[old[0]], path.read_text()))

    def kit(self, name: str) -> Path:
        return self.home / "machines" / name

    def serve(self, *names: str, program: Sequence[str] = ()) -> None:
        for name in names or NODES:
            with (self.home / f"{name}.log").open("ab") as log:
                self.processes[name] = subprocess.Popen(
                    [*(program or self.asker.program), "serve", f"machines/{name}"],
                    cwd=self.home,
                    stderr=log,
                    start_new_session=True,
                    preexec_fn=dying_with_us(),
                )

    def stop(self, *names: str, how: signal.Signals = signal.SIGKILL) -> None:
        stopping = [self.processes.pop(name) for name in names or [*self.processes]]
        for process in stopping:
            if process.poll() is None:
                os.killpg(process.pid, how)
        for process in stopping:
            process.wait()
            until_group_has_ended(process.pid)

    def status(self, job: str = "first") -> str:
        """Returns what `status` prints, which is nothing while no server answers."""
        folder = "alliance" if job == "first" else f"alliance/jobs/{job}"
        return self.asker.run("status", folder, statuses=(0, 1)).stdout

    def said_by(self, name: str) -> str:
        return (self.home / f"{name}.log").read_text()

    def allow_unprotected_labels(self) -> None:
        """Takes the changelog's steps for a job with `[start]` and unprotected labels."""
        self.set_policy(allow_unprotected_labels=True, has_backup=True)

    def name_the_window(self) -> None:
        """Takes the changelog's step for a new job on TIFF files. A stored job must need none."""
        self._set("scans", window="own")

    def set_policy(self, **keys: object) -> None:
        self._set("policy", **keys)

    def _set(self, table: str, **keys: object) -> None:
        for site in SITES:
            path = self.kit(site) / "config" / f"{site}.toml"
            config = tomllib.loads(path.read_text())
            config.setdefault(table, {}).update(keys)
            (draft := path.with_suffix(".draft")).write_text(tomli_w.dumps(config))
            draft.replace(path)  # as a running hospital may read the file at any moment

    def submit(self, name: str, job: str, approved_by: Sequence[str] = SITES) -> None:
        (self.home / f"{name}.toml").write_text(job)
        self.asker.run("submit", "alliance", f"{name}.toml", "--name", name)
        for site in approved_by:
            self.asker.run("approve", f"machines/{site}", name)

    def shown(self, name: str) -> dict[str, Any]:
        """Returns what `jobs` says of a job, which is nothing while no server answers."""
        listed = self.asker.run("jobs", "alliance", "--json", statuses=(0, 1)).stdout
        return next((job for job in json.loads(listed or "[]") if job["name"] == name), {})

    def until(self, name: str, state: str) -> None:
        def has_come() -> bool:
            job = self.shown(name)
            assert job.get("state") != "failed" or state == "failed", job
            return job.get("state") == state

        wait_until(has_come)

    def saved_at(self, site: str, job: str = "first") -> list[dict[str, Any]]:
        """Returns the lines of a hospital's history that tell of saved steps."""
        folder = self.kit(site) if job == "first" else self.kit(site) / "jobs" / job
        path = folder / "history" / f"{site}.jsonl"
        whole_lines = path.read_text().split("\n")[:-1] if path.exists() else []
        return [line for line in map(json.loads, whole_lines) if line["event"] == "saved"]

    def until_more_saved(self, site: str, job: str = "first", steps: int = 10) -> None:
        goal = len(self.saved_at(site, job)) + steps
        wait_until(lambda: len(self.saved_at(site, job)) >= goal)

    def assert_log_has(self, job: str, told: Sequence[dict[str, Any]]) -> None:
        """Asserts that the steps which hospitals were told of are still saved."""
        log = self.asker.log("alliance" if job == "first" else f"alliance/jobs/{job}")
        saved = {step["step_id"] for step in log if step["outcome"] == "saved"}
        assert told and {line["step_id"] for line in told} <= saved


def until_group_has_ended(leader: int) -> None:
    """A node's children can outlive it for a moment, and write to a disk that is then copied."""
    wait_until(lambda: all(_is_in("ZX", pid) for pid in group_of(leader)))


@contextlib.contextmanager
def serving(asker: Asker) -> Iterator[Alliance]:
    """Starts every node of an alliance that has just been unpacked."""
    with Alliance(asker) as alliance:
        alliance.take_free_ports()
        alliance.serve()
        yield alliance
