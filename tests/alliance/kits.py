"""An alliance made by `provision`, each of whose kits is moved to a "machine" and started there.

A machine is a folder and a loopback address of its own.
"""

import contextlib
import dataclasses
import datetime
import json
import shutil
import signal
import socket
import subprocess
import threading
from collections.abc import Iterator
from pathlib import Path
from unittest import mock

from msgspec.structs import replace

from splitledger.config.files import read_toml, write_toml
from splitledger.config.folder import RunFolder, load_kit
from splitledger.config.job import load_job
from splitledger.config.node import NodeConfig, role_of, split_address
from splitledger.config.policy import Policy
from splitledger.identity.credentials import Credentials
from splitledger.node.process import dying_with_us
from tests.clusters import SPLITLEDGER, own_subnet, signal_group, splitledger, wait_until, write_job


@contextlib.contextmanager
def days_ago(days: float) -> Iterator[None]:
    """This process signs and judges certificates as it would have then."""
    then = datetime.datetime.now(datetime.UTC) - datetime.timedelta(days=days)
    with contextlib.ExitStack() as patches:
        for module in "jobs.renewing", "identity.authorities", "identity.certificates":
            patches.enter_context(mock.patch(f"splitledger.{module}.utc_now", lambda: then))
        yield


@dataclasses.dataclass
class _DnsEntry:
    """Stands in for one. A connection goes to the machine that it named when that was made."""

    machine: str

    def serve(self, listener: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while True:
                near, _ = listener.accept()
                threading.Thread(target=self._connect, args=(near,), daemon=True).start()

    def _connect(self, near: socket.socket) -> None:
        address = self.machine, near.getsockname()[1]
        with near, contextlib.suppress(OSError), socket.create_connection(address) as far:
            threading.Thread(target=_pass_on, args=(far, near), daemon=True).start()
            _pass_on(near, far)


def _pass_on(source: socket.socket, sink: socket.socket) -> None:
    with contextlib.suppress(OSError):
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
        while data := source.recv(1 << 16):
            sink.sendall(data)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


class Kits(contextlib.ExitStack):
    def __init__(self, home: Path, *job_lines: str) -> None:
        super().__init__()
        self.home, self.root, self.file = home, home / "alliance", home / "alliance.toml"
        self.job = load_job(write_job(home, *job_lines))
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self._entries: dict[str, _DnsEntry] = {}
        self._moved: dict[str, Path] = {}
        subnet = own_subnet()
        listeners = self.job.servers + self.job.members
        self.hosts = {name: f"{subnet}.{n + 1}" for n, name in enumerate(listeners)}
        self.zones: dict[str, list[str]] = {}

    def write_file(self, others: tuple[str, ...] = (), admitted: tuple[int, ...] = ()) -> None:
        lines = [
            'job = "job.toml"',
            f"others = {list(others)}",
            f"admitted = {list(admitted)}",
            *(f'zones."{zone}" = {nodes}' for zone, nodes in self.zones.items()),
            "[hosts]",
        ]
        self.file.write_text("\n".join(lines + [f'{n} = "{at}"' for n, at in self.hosts.items()]))

    def provision(
        self, *options: str, others: tuple[str, ...] = (), admitted: tuple[int, ...] = ()
    ) -> str:
        self.write_file(others, admitted)
        said = splitledger("provision", self.file, "--dir", self.root, *options).stdout
        for kit in (self.root / "kits").iterdir():
            if not self.kit(kit.name).exists():
                shutil.copytree(kit, self.kit(kit.name))
                if host := self.hosts.get(kit.name):  # on one machine, all interfaces are shared
                    self.edit(kit.name, "0.0.0.0", host)
        return said

    def renew_node_file(self, name: str) -> None:
        """Gives a server or a member the one from the last `provision`."""
        source, target = RunFolder(self.root).kit(name), RunFolder(self.kit(name))
        shutil.copy(source.node_file(name), target.node_file(name))
        self.edit(name, "0.0.0.0", self.hosts[name])

    def kit(self, name: str) -> Path:
        return self._moved.get(name, self.home / "machines" / name)

    def give_a_dns_entry(self, member: str) -> None:
        """Before it starts, so that it can be moved. Its address then only leads to its machine."""
        host, config = self.hosts[member], load_kit(self.kit(member))
        self._entries[member] = entry = _DnsEntry(machine=_elsewhere(host, 1))
        for key in "listen", "listen_peer":
            self.edit(member, f'{key} = "{host}:', f'{key} = "{entry.machine}:')
            address = getattr(config, key)
            listener = self.enter_context(socket.create_server(split_address(address)))
            self.callback(listener.shutdown, socket.SHUT_RDWR)
            threading.Thread(target=entry.serve, args=(listener,), daemon=True).start()

    def move(self, member: str) -> None:
        """Puts its kit on a new machine, and repoints its entry. The old one is not touched."""
        self._moved[member] = self.home / "new-machines" / member
        self._entries[member].machine = machine = _elsewhere(self.hosts[member], 2)
        shutil.copytree(self.root / "kits" / member, self.kit(member))
        self.edit(member, "0.0.0.0", machine)

    def edit(self, name: str, old: str, new: str) -> None:
        path = RunFolder(self.kit(name)).node_file(name)
        path.write_text(path.read_text().replace(old, new))

    def credentials(self, name: str) -> Credentials:
        return Credentials(Path(load_kit(self.kit(name)).credentials))

    def enrol(self, name: str, *options: object) -> None:
        """The first time or to renew: only the request and the certificate pass between sites."""
        request, signed = self.home / f"{name}.csr", self.home / f"{name}.pem"
        used = ["--used-kit"] if self.credentials(name).key.exists() else []
        asked = splitledger("certificate", "request", self.kit(name), "--out", request, *used)
        done = splitledger(
            "certificate", "sign", self.root, name, request, "--out", signed, *options
        )
        assert asked.stdout.split()[-1] in done.stdout  # the fingerprint
        splitledger("certificate", "install", self.kit(name), signed)

    def accept_unprotected_labels(self, *names: str) -> None:
        """Does what a real site must, after its first request, for a job without protection."""
        for name in names:
            config = read_toml(path := RunFolder(self.kit(name)).node_file(name), NodeConfig)
            policy = replace(config.policy or Policy(), allow_unprotected_labels=True)
            write_toml(path, replace(config, policy=policy))

    def start(self, *names: str, command: str = "start", options: tuple[str, ...] = ()) -> None:
        for name in names:
            with (self.home / f"{name}.log").open("ab") as log:
                self.processes[name] = process = subprocess.Popen(
                    [*SPLITLEDGER, command, self.kit(name), *options],
                    stderr=log,
                    start_new_session=True,
                    preexec_fn=dying_with_us(),
                )
            self.callback(_kill, process)

    def start_bare(self, *names: str) -> None:
        """Starts each node's process for the job directly, for a test that strikes that process."""
        options = {"hospital": ("--served", "0"), "trunk": ("--share", "null"), "ledger": ()}
        for name in names:
            self.start(name, command=role_of(name), options=options[role_of(name)])

    def said_by(self, name: str) -> str:
        return (self.home / f"{name}.log").read_text()

    def waiting(self, name: str) -> str:
        with contextlib.suppress(FileNotFoundError):
            return (RunFolder(self.kit(name)).state(name) / "waiting").read_text()
        return ""

    def until_waiting(self, name: str, words: str) -> str:
        """Returns the very reading that has these words, as the next may differ."""
        readings: list[str] = []
        wait_until(lambda: readings.append(self.waiting(name)) or words in readings[-1])
        return readings[-1]

    def saved_by(self, name: str) -> int:
        history = RunFolder(self.kit(name)).history(name)
        return history.read_text().count('"saved"') if history.exists() else 0

    def until_more_saved(self, name: str, steps: int = 3) -> None:
        goal = self.saved_by(name) + steps
        wait_until(lambda: self.saved_by(name) >= goal, within_s=120)

    def status(self) -> dict[str, dict | None]:
        return json.loads(splitledger("status", self.root, "--json").stdout)

    def _has_nothing_to_settle(self) -> bool:
        if all(self.processes[name].poll() is not None for name in self._started_servers()):
            return True
        said = splitledger("status", self.root, "--json", status=None).stdout
        statuses = [each for each in json.loads(said or "{}").values() if each]
        is_finished = any(each["finished"] for each in statuses)
        return not is_finished or all(each["settled"] for each in statuses)

    def _started_servers(self) -> list[str]:
        return [name for name in self.processes if name.startswith("trunk-")]

    def gather(self) -> RunFolder:
        """Stops every node, and copies their kits over the alliance's folder."""
        wait_until(self._has_nothing_to_settle)  # as a finished run's disks must lack nothing
        self.close()
        for name in self.processes:
            shutil.copytree(self.kit(name), self.root, dirs_exist_ok=True)
        return RunFolder(self.root)


def _elsewhere(host: str, turn: int) -> str:
    subnet, _, number = host.rpartition(".")
    return f"{subnet}.{100 * turn + 10 + int(number)}"


def _kill(process: subprocess.Popen[bytes]) -> None:
    if process.poll() is None:
        signal_group(process.pid, signal.SIGKILL)
        process.wait()
