"""Schedules in which disks and whole machines are lost under load, with no launcher to help."""

import contextlib
import os
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from splitledger.config.folder import RunFolder
from tests.clusters import SPLITLEDGER, splitledger, wait_until
from tests.independent.moving import TappedKits

_JOB = "studies = [6400, 4800]\nbatch_size = 8\n"  # 1,400 steps
_SITE = "hospital-0"


class Losses(TappedKits):
    def begin(self) -> None:
        self.start(*self.job.nodes)
        self.until_more_saved(_SITE, 10)
        with self.slowly():
            for member in self.job.members:
                self.until_voting(member, 0)

    @contextlib.contextmanager
    def slowly(self) -> Iterator[None]:
        """For what takes long. Each hospital trains a hundred steps more, and then sleeps."""
        with contextlib.ExitStack() as stack:
            for name in self.job.hospitals:
                if self.processes[name].poll() is None:
                    stack.enter_context(self.kept_below(name, self.saved_by(name) + 100))
            yield

    def black_out(self) -> list[str]:
        """Stops every node at one moment, in the middle of steps. Returns those that ran."""
        self.until_more_saved(_SITE, 10)
        running = [name for name, process in self.processes.items() if process.poll() is None]
        for name in running:
            os.killpg(self.processes[name].pid, signal.SIGKILL)
        for name in running:
            self.processes[name].wait()
        return running

    def take_disks(self, *names: str) -> None:
        (self.home / "taken").mkdir(exist_ok=True)
        for name in names:
            RunFolder(self.kit(name)).state(name).rename(self.home / "taken" / name)

    def put_disks_back(self, *names: str) -> None:
        for name in names:
            self.wipe(name)
            (self.home / "taken" / name).rename(RunFolder(self.kit(name)).state(name))

    def until_recovery_is_awaited(self) -> None:
        nodes = self.job.members + self.job.servers
        wait_until(lambda: any("splitledger recover`" in self.waiting(n) for n in nodes), 120)


def go_on_without_two(home: Path, root: Path) -> str:
    """The coordinator and a member never return from a blackout, and no operator is there."""
    with Losses(home, _JOB, "trunk_servers = 4") as kits:
        kits.provision("--trial")
        kits.begin()
        kits.start(*(name for name in kits.black_out() if name not in ("trunk-0", "ledger-0")))
        kits.start(*kits.black_out())

        # Two members commit nothing. What was committed before may take a moment to be told.
        kits.until_more_saved(_SITE, 10)
        kits.kill("ledger-3")
        time.sleep(4)
        saved = sum(map(kits.saved_by, kits.job.hospitals))
        time.sleep(6)
        assert sum(map(kits.saved_by, kits.job.hospitals)) == saved, "two members have committed"
        kits.wipe("hospital-1")
        kits.start("ledger-3", "hospital-1")
        kits.until_more_saved(_SITE, 10)
        kits.order("retire", "trunk-0")
        return kits.finish(root, *kits.job.servers[1:])


def bring_disks_back(home: Path, root: Path) -> str:
    """The last entries are on one of the three members' disks that are read, and one server's."""
    lost = "trunk-0", "ledger-0", "hospital-1"
    with Losses(home, _JOB) as kits:
        kits.provision("--trial")
        kits.begin()
        kits.kill("ledger-3")
        running = kits.black_out()
        kits.take_disks(*lost)
        kits.start("ledger-3", *(name for name in running if name != "ledger-1"))
        kits.until_more_saved(_SITE, 20)
        kits.start("ledger-1")

        # The lost disks come back in a blackout, and their server is at first the only one.
        running = kits.black_out()
        kits.put_disks_back(*lost)
        kits.start(*(name for name in running if name not in ("trunk-1", "trunk-2", "ledger-2")))
        time.sleep(15)
        kits.start("trunk-1", "trunk-2", "ledger-2")
        kits.start(*kits.black_out())
        return kits.finish(root, *kits.job.servers)


def lose_a_host(home: Path, root: Path) -> str:
    """No trial. Three hosts have a member each, and three, two and one of the servers."""
    doomed = "trunk-0", "trunk-1", "trunk-2", "ledger-0"
    with Losses(home, _JOB, "trunk_servers = 6") as kits:
        for server, host in zip(kits.job.servers, (0, 0, 0, 1, 1, 2), strict=True):
            kits.hosts[server] = kits.hosts[f"ledger-{host}"]
        kits.provision()
        for name in kits.job.hospitals:
            kits.enrol(name)
        kits.accept_unprotected_labels(*kits.job.hospitals)
        kits.begin()

        # The host comes back with empty disks, while a hospital needs every old version.
        kits.until_more_saved(_SITE, 30)
        kits.kill(*doomed)
        for name in (*doomed, "hospital-1"):
            kits.wipe(name)
        kits.start(*doomed, "hospital-1")
        kits.until_more_saved("hospital-1", 10)

        # Then it never comes back from a blackout.
        kits.start(*(name for name in kits.black_out() if name not in doomed))
        kits.until_more_saved(_SITE, 10)
        with kits.slowly():
            for server in doomed[:3]:
                kits.order("retire", server)
            for order in "drain", "retire":
                assert "one machine" in splitledger(order, kits.root, "trunk-5", status=2).stderr
            kits.order("drain", "trunk-3")
        kits.wipe("hospital-1")
        kits.start("hospital-1")
        return kits.finish(root, "trunk-4", "trunk-5")


def recover_twice(home: Path, root: Path) -> str:
    """Beyond the model, every member's disk is lost. No step that was reported may be."""
    with Losses(home, _JOB, "trunk_servers = 4") as kits:
        members = kits.job.members
        kits.provision("--trial")
        kits.begin()
        with kits.slowly():
            assert "othing has changed" in splitledger("recover", kits.root).stdout

        # In a blackout. The command is killed, and the old disks are back when it is given again.
        running = kits.black_out()
        kits.take_disks(*members)
        kits.start(*running)
        kits.until_recovery_is_awaited()
        with subprocess.Popen([*SPLITLEDGER, "recover", kits.root]) as command:
            notices = [kits.credentials(server).generation for server in kits.job.servers]
            wait_until(lambda: any(notice.exists() for notice in notices), 120)
            command.kill()
        kits.put_disks_back(*members)
        kits.start(*members)
        with kits.slowly():
            kits.order("recover")

        # Under running servers, of which one sleeps through the recovery and then wakes.
        kits.until_more_saved(_SITE, 20)
        sleeper = kits.processes["trunk-0"].pid
        os.killpg(sleeper, signal.SIGSTOP)
        kits.until_more_saved(_SITE, 20)
        kits.kill(*members)
        kits.take_disks(*members)
        kits.start(*members)
        kits.until_recovery_is_awaited()
        with kits.slowly():
            kits.order("recover", "--without", "trunk-0")
        os.killpg(sleeper, signal.SIGCONT)
        kits.until_more_saved(_SITE, 30)
        kits.start(*kits.black_out())
        return kits.finish(root, *kits.job.servers)
