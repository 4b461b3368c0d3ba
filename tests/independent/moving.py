"""The schedules that take kits, each on an address of its own, whose node files grow stale."""

import asyncio
import contextlib
import json
import os
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import psutil

from splitledger.config.folder import RunFolder
from splitledger.node.process import dying_with_us
from tests.alliance.kits import Kits
from tests.clusters import wait_until
from tests.independent.orders import command
from tests.independent.recording import tapped


class TappedKits(Kits):
    def start(self, *names: str) -> None:
        (self.root / "logs").mkdir(exist_ok=True)
        for name in names:
            line = tapped(self.root, name, RunFolder(self.kit(name)).node_file(name))
            with RunFolder(self.root).log(name).open("ab") as log:
                self.processes[name] = subprocess.Popen(
                    line, stderr=log, start_new_session=True, preexec_fn=dying_with_us()
                )
            self.callback(self.kill, name)

    def kill(self, *names: str) -> None:
        for process in (self.processes[name] for name in names):
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
                process.wait()

    def wipe(self, name: str) -> None:
        self.kill(name)
        shutil.rmtree(RunFolder(self.kit(name)).state(name))

    def order(self, *words: str) -> None:
        asyncio.run(command(self.root, *words))

    @contextlib.contextmanager
    def kept_below(self, name: str, steps: int) -> Iterator[None]:
        """Pauses the hospital if it comes so far, as slow orders must not outlast the job."""
        pid, is_over = self.processes[name].pid, threading.Event()

        def watch() -> None:
            while not is_over.wait(0.1):
                if self.saved_by(name) >= steps:
                    os.killpg(pid, signal.SIGSTOP)
                    return

        (watcher := threading.Thread(target=watch)).start()
        try:
            yield
        finally:
            is_over.set()
            watcher.join()
            os.killpg(pid, signal.SIGCONT)

    def until_voting(self, member: str, more_than: int) -> None:
        wait_until(lambda: self.times_voting(member) > more_than, within_s=120)

    def times_voting(self, member: str) -> int:
        return RunFolder(self.root).log(member).read_text().count(": voting\n")

    def finish(self, root: Path, *servers: str) -> str:
        def is_settled() -> bool:
            statuses = self.status()
            return all((statuses[name] or {}).get("settled") for name in servers)

        exits = [self.processes[name].wait(300) for name in self.job.hospitals]
        wait_until(is_settled, within_s=60)
        self.gather().root.rename(root)
        return f"stopped: the hospitals exited with {exits}" if any(exits) else "finished"


def replace_members(home: Path, root: Path) -> str:
    with TappedKits(home, "studies = [9600, 2400, 1610]") as kits:
        kits.provision("--trial")
        for member in ("ledger-0", "ledger-1"):
            kits.give_a_dns_entry(member)
        kits.start(*kits.job.nodes)
        kits.until_more_saved("hospital-0", 10)

        # A dead member is replaced, and everything is killed as its successor starts.
        kits.kill("ledger-1")
        kits.move("ledger-1")
        times = kits.times_voting("ledger-1")
        kits.start("ledger-1")
        time.sleep(1.5)
        kits.kill(*kits.job.nodes)
        kits.start(*kits.job.nodes)
        kits.until_voting("ledger-1", times)
        kits.until_more_saved("hospital-0", 10)

        # A sleeping one is replaced and wakes, while a server comes back with an empty disk.
        old, times = kits.processes["ledger-0"], kits.times_voting("ledger-0")
        os.killpg(old.pid, signal.SIGSTOP)
        kits.callback(os.killpg, old.pid, signal.SIGKILL)
        kits.move("ledger-0")
        kits.wipe("trunk-1")
        kits.start("ledger-0", "trunk-1")
        os.killpg(old.pid, signal.SIGCONT)
        kits.until_voting("ledger-0", times)
        kits.kill("ledger-2")  # now nothing commits without both successors
        return kits.finish(root, *kits.job.servers)


def outgrow_the_files(home: Path, root: Path) -> str:
    """Of the servers in the members' files one is left, which loses its disk in a blackout."""
    with TappedKits(home, "studies = [12800, 1610]") as kits:
        kits.provision("--trial")
        kits.start(*kits.job.nodes)
        kits.until_more_saved("hospital-0", 10)
        with kits.kept_below("hospital-0", 300):  # of 400
            kits.hosts["trunk-3"] = kits.hosts["trunk-0"] + "00"
            kits.provision("--trial")
            kits.order("add-server", "trunk-3")
            kits.start("trunk-3")
            wait_until(lambda: (kits.status().get("trunk-3") or {}).get("ready"), within_s=60)
            kits.order("drain", "trunk-0")
            kits.order("drain", "trunk-1")
        kits.until_more_saved("hospital-0", 10)  # so the blackout strikes under load

        left = ["trunk-2", "trunk-3", *kits.job.members, *kits.job.hospitals]
        kits.kill(*left)
        kits.wipe("trunk-2")
        kits.start(*left)
        kits.until_more_saved("hospital-0", 10)
        return kits.finish(root, "trunk-2", "trunk-3")


def compute_in_forks(home: Path, root: Path) -> str:
    """Forks are killed, then a fork server, a server alone, and a hospital in its passes."""
    with TappedKits(home, "studies = [6400, 3210]") as kits:
        kits.provision("--trial")
        for server in kits.job.servers:
            kits.edit(server, "threads = 4", "threads = 5")
        kits.start(*kits.job.nodes)
        for server in kits.job.servers:
            kits.until_more_saved("hospital-0", 10)
            for fork in psutil.Process(kits.processes[server].pid).children(recursive=True)[1:]:
                with contextlib.suppress(psutil.NoSuchProcess):
                    fork.kill()
        for server, victim in (("trunk-0", 1), ("trunk-1", 0)):
            kits.until_more_saved("hospital-0", 20)
            pid = kits.processes[server].pid
            family = [pid, *map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split())]
            os.kill(family[victim], signal.SIGKILL)
            kits.processes[server].wait(60)
            kits.start(server)
        kits.until_more_saved("hospital-0", 20)
        kits.wipe("hospital-1")
        kits.start("hospital-1")
        return kits.finish(root, *kits.job.servers)


def lose_every_disk(home: Path, root: Path) -> str:
    """No launcher is there to notice. The members must, and nothing may be trained again."""

    def have_noticed() -> bool:
        return any(
            "to run `splitledger recover`" in kits.waiting(name) for name in kits.job.members
        )

    with TappedKits(home, "studies = [32000, 16000]") as kits:
        kits.provision("--trial")
        kits.start(*kits.job.nodes)
        kits.until_more_saved("hospital-0", 10)
        time.sleep(15)  # by which the members' notes of the log's progress may lag
        kits.kill(*kits.job.nodes)
        for name in kits.job.nodes:
            kits.wipe(name)
        saved = kits.saved_by("hospital-0")
        (kits.root / "launcher").mkdir()
        fired = {"event": {"action": "wipe", "target": "*", "at": 0}, "time": time.time()}
        (kits.root / "launcher/memory.json").write_text(json.dumps({"fired": [fired]}))
        kits.start(*kits.job.nodes)
        wait_until(have_noticed, within_s=90)
        time.sleep(10)
        assert kits.saved_by("hospital-0") <= saved + kits.job.in_flight
        is_stopped = have_noticed()
        kits.gather().root.rename(root)
        return "stopped: as disks were lost" if is_stopped else "hangs"
