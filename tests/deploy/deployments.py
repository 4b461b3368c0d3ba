"""The alliance of deploy/trial/, kept running by Compose or by systemd, as deploy/README.md says.

Both run the files in deploy/ as they are, and as a user who is not root.
"""

import abc
import contextlib
import os
import shutil
import signal
import subprocess
from pathlib import Path

import psutil

from splitledger.config.alliance import load_alliance
from splitledger.node.process import dying_with_us
from tests.clusters import is_alive, wait_until
from tests.deploy.engine import IMAGE, MOST_FILES, Engine, run
from tests.repository import ROOT

NODES = load_alliance(ROOT / "deploy/trial/alliance.toml")[1].nodes
_OWNER = 10001


class Deployment(contextlib.ExitStack, abc.ABC):
    desk: Path  # the operator's folder, with the alliance file and `alliance/`

    @abc.abstractmethod
    def splitledger(self, *words: object, at: str = "operator") -> str:
        """Runs a command at the operator's desk, or in a node's kit."""

    @abc.abstractmethod
    def kit(self, name: str) -> Path: ...

    @abc.abstractmethod
    def start(self, *names: str) -> None:
        """Also starts afresh a node that has stopped for good."""

    @abc.abstractmethod
    def stop(self) -> None: ...

    @abc.abstractmethod
    def process(self, name: str) -> psutil.Process | None:
        """The command that is kept running, if it runs."""

    @abc.abstractmethod
    def restarts(self, name: str) -> int: ...

    @abc.abstractmethod
    def has_given_up(self, name: str) -> bool: ...

    @abc.abstractmethod
    def said_by(self, name: str) -> str: ...

    @abc.abstractmethod
    def kill_everything(self) -> None:
        """Every process of every node at once. What they wrote is not lost, even if unsynced."""

    def provision(self) -> None:
        self.splitledger("provision", "alliance.toml", "--dir", "alliance", "--trial")

    def gather(self) -> None:
        """Stops the nodes, and copies their kits over the alliance's folder."""
        self.stop()
        for name in NODES:
            run(
                "cp",
                "--archive",
                "--link",
                "--force",
                f"{self.kit(name)}/.",
                self.desk / "alliance",
            )

    def _lay_desk(self) -> None:
        ours = shutil.ignore_patterns("alliance")
        shutil.copytree(ROOT / "deploy/trial", self.desk, symlinks=True, ignore=ours)
        run("chown", "--recursive", _OWNER, self.desk)


class Compose(Deployment):
    """Docker's Compose, which speaks to podman through its socket."""

    def __init__(self, engine: Engine, home: Path) -> None:
        super().__init__()
        self._engine, self.desk = engine, home / "deploy/trial"
        self._lay_desk()
        socket = engine.home / "socket"
        socket.unlink(missing_ok=True)
        service = subprocess.Popen(
            ["podman", "system", "service", "--time=0", f"unix://{socket}"],
            stderr=self.enter_context((home / "podman.log").open("wb")),
            env=engine.environment,
            preexec_fn=dying_with_us(),
        )
        self.callback(service.wait)
        self.callback(service.terminate)
        wait_until(socket.exists)
        settings = {"DOCKER_HOST": f"unix://{socket}", "OWNER": _OWNER, "MOST_FILES": MOST_FILES}
        self._environment = os.environ | {key: str(value) for key, value in settings.items()}
        self.callback(self.compose, "down", "--timeout=1")

    def compose(self, *words: object, status: int | None = 0) -> subprocess.CompletedProcess[str]:
        return run("docker-compose", *words, status=status, cwd=self.desk, env=self._environment)

    def splitledger(self, *words: object, at: str = "operator") -> str:
        if at == "operator":
            return self.compose("run", "--rm", "-T", "operator", *words).stdout
        return self.compose("exec", "-T", at, "splitledger", *words).stdout

    def kit(self, name: str) -> Path:
        return self.desk / "alliance/kits" / name

    def start(self, *names: str) -> None:
        self.compose("up", "--detach", "--force-recreate", *names)

    def stop(self) -> None:
        self.compose("stop")

    def process(self, name: str) -> psutil.Process | None:
        with contextlib.suppress(psutil.NoSuchProcess):
            for process in self._processes(name):
                if process.name() == "splitledger":
                    return process
        return None

    def restarts(self, name: str) -> int:
        return int(self._inspect(name, "RestartCount"))

    def has_given_up(self, name: str) -> bool:
        checking = "healthcheck", "run", _container(name)  # podman leaves its timer to systemd
        return self._engine.podman(*checking, status=None) == "unhealthy"

    def said_by(self, name: str) -> str:
        done = run("podman", "logs", _container(name), env=self._engine.environment)
        return done.stdout + done.stderr

    def kill_everything(self) -> None:
        for init in [self._processes(name)[0] for name in NODES]:
            init.kill()

    def _inspect(self, name: str, field: str) -> str:
        return self._engine.podman("inspect", f"--format={{{{.{field}}}}}", _container(name))

    def _processes(self, name: str) -> list[psutil.Process]:
        if not (pid := int(self._inspect(name, "State.Pid"))):
            return []
        return [init := psutil.Process(pid), *init.children(recursive=True)]


def _container(name: str) -> str:
    return f"trial_{name}_1"


class Systemd(Deployment):
    """One machine under systemd-nspawn, with no network but its loopback, and a unit for each node.

    Its files are the image's, in which the package lies where the unit looks for it.
    """

    def __init__(self, engine: Engine, home: Path) -> None:
        super().__init__()
        self._root, self._console = home / "machine", home / "console.log"
        self.desk = self._root / "srv/desk"
        self._install(engine, home)
        self._lay_desk()
        hosts = "".join(f"127.0.0.1 {name}\n" for name in ("localhost", "core"))
        (self._root / "etc/hosts").write_text(hosts)
        lines = [f'{name} = "core"' for name in NODES if not name.startswith("hospital")]
        (self.desk / "alliance.toml").write_text("\n".join(['job = "job.toml"', "[hosts]", *lines]))
        self._boot()
        self.callback(self._switch_off)
        self.inside("useradd", "--system", f"--uid={_OWNER}", "splitledger")

    def inside(self, *words: object, status: int | None = 0) -> str:
        return run("nsenter", "--all", "--target", self._init.pid, *words, status=status).stdout

    def splitledger(self, *words: object, at: str = "operator") -> str:
        folder = self.desk if at == "operator" else self.kit(at)
        return self.inside(
            *("runuser", "--user=splitledger", "--"),
            *("env", f"--chdir=/{folder.relative_to(self._root)}", "HOME=/tmp"),
            *("/opt/splitledger/.venv/bin/splitledger", *words),
        )

    def provision(self) -> None:
        super().provision()
        self.inside("cp", "-r", "/srv/desk/alliance/kits", "/var/lib/splitledger")
        self.inside("sh", "-c", "chown -R splitledger: /var/lib/splitledger/*")

    def kit(self, name: str) -> Path:
        return self._root / "var/lib/splitledger" / name

    def start(self, *names: str) -> None:
        self.inside("systemctl", "enable", "--now", *map(_unit, names))

    def stop(self) -> None:
        self.inside("systemctl", "stop", *map(_unit, NODES))

    def process(self, name: str) -> psutil.Process | None:
        pid = self._show(name, "MainPID")
        for process in self._init.children():
            with contextlib.suppress(OSError):  # its last number is the one that it has inside
                status = Path(f"/proc/{process.pid}/status").read_text()
                if status.partition("NSpid:")[2].partition("\n")[0].split()[-1] == pid:
                    return process
        return None

    def restarts(self, name: str) -> int:
        return int(self._show(name, "NRestarts"))

    def has_given_up(self, name: str) -> bool:
        return self._show(name, "ActiveState") == "failed"

    def said_by(self, name: str) -> str:
        return self.inside("journalctl", "--output=cat", "--unit", _unit(name))

    def kill_everything(self) -> None:
        self._switch_off()
        self._boot()

    def _show(self, name: str, field: str) -> str:
        return self.inside("systemctl", "show", "--value", "--property", field, _unit(name)).strip()

    def _install(self, engine: Engine, home: Path) -> None:
        (context := home / "context").mkdir()
        shutil.copy(ROOT / "deploy/splitledger@.service", context)
        (context / "Containerfile").write_text(
            f"FROM {IMAGE}\nUSER 0\n"
            "RUN apt-get update && apt-get install --yes --no-install-recommends systemd dbus\n"
            "COPY splitledger@.service /etc/systemd/system/\n"
            "RUN systemctl disable etcd\n"
        )
        engine.build("localhost/machine", context / "Containerfile", context)
        run("cp", "--archive", engine.podman("image", "mount", "localhost/machine"), self._root)
        engine.podman("image", "unmount", "localhost/machine")
        self.callback(shutil.rmtree, self._root / "opt")

    def _boot(self) -> None:
        # These two options let it run on a machine that has no systemd of its own.
        command = ["systemd-nspawn", "--register=no", "--keep-unit", "--private-network", "--boot"]
        with self._console.open("ab") as console:
            self._nspawn = subprocess.Popen(
                [*command, "--resolv-conf=off", "--directory", self._root],
                stdin=subprocess.DEVNULL,
                stdout=console,
                stderr=console,
                preexec_fn=dying_with_us(),
            )

        def has_booted() -> bool:
            assert self._nspawn.poll() is None, self._console.read_text()
            with contextlib.suppress(psutil.NoSuchProcess):
                for child in psutil.Process(self._nspawn.pid).children():
                    if child.name() == "systemd":
                        self._init = child
                        state = self.inside("systemctl", "is-system-running", status=None)
                        return state.strip() in ("running", "degraded")
            return False

        wait_until(has_booted)

    def _switch_off(self) -> None:
        if is_alive(self._init):
            self._init.send_signal(signal.SIGKILL)
        self._nspawn.wait()


def _unit(name: str) -> str:
    return f"splitledger@{name}"
