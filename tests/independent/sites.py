"""Schedules that strike at what a site keeps beside its state: keys, policy, scans and cache."""

import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from cryptography import x509

from splitledger.cluster import disks
from splitledger.config.folder import RunFolder
from tests.clusters import splitledger, wait_until
from tests.independent.moving import TappedKits

_MAKE_SCANS = Path(__file__).parents[2] / "examples/make_scans.py"


class Sites(TappedKits):
    @contextlib.contextmanager
    def paced(self, steps_per_s: float) -> Iterator[None]:
        """Briefly pauses each hospital that is ahead, so that the load outlasts slow commands."""
        began_s, is_over = time.monotonic(), threading.Event()

        def hold_back(most: float) -> None:
            for name in self.processes.keys() & self.job.hospitals:
                is_ahead = self.saved_by(name) > most
                with contextlib.suppress(ProcessLookupError):
                    os.kill(
                        self.processes[name].pid, signal.SIGSTOP if is_ahead else signal.SIGCONT
                    )

        def watch() -> None:
            while not is_over.wait(0.1):
                hold_back(steps_per_s * (time.monotonic() - began_s))
            hold_back(float("inf"))

        (watcher := threading.Thread(target=watch)).start()
        try:
            yield
        finally:
            is_over.set()
            watcher.join()

    def revoke(self, name: str, *options: str) -> None:
        said = splitledger("certificate", "revoke", self.root, name, *options).stdout
        at_s, lists = time.monotonic(), self.root.glob("authorities/*.crl")
        serials = [
            each.serial_number for p in lists for each in x509.load_der_x509_crl(p.read_bytes())
        ]
        absent = "".join(line for line in said.splitlines() if "did not answer" in line)
        order = {
            "serials": serials,
            "at_s": at_s,
            "boot": Path("/proc/sys/kernel/random/boot_id").read_text().strip(),
            "unheard": [
                server for server in self.job.servers if server in absent or server == name
            ],
        }
        with (self.root / "revoked.jsonl").open("a") as file:
            print(json.dumps(order), file=file)

    def restart(self, *names: str) -> None:
        self.kill(*names)
        self.start(*names)

    def until_it_refuses(self, name: str, why: str) -> None:
        """It must stop for bad input, and not have spoken to anyone."""
        self.start(name)
        assert self.processes[name].wait(120) == 2
        assert why in RunFolder(self.root).log(name).read_text()
        assert '"opened"' not in self.last_tap(name)

    def last_tap(self, name: str) -> str:
        return max(self.root.glob(f"taps/{name}.*")).read_text()


def revoke_and_renew(home: Path, root: Path) -> str:
    job = "studies = [4, 4, 4]\nepochs = 600\ntrunk_servers = 4\n[data]\nheld_out = 1"
    with Sites(home, job) as kits:
        kits.provision("--trial")
        kits.start(*kits.job.nodes)
        with kits.paced(2):
            kits.until_more_saved("hospital-1", 10)

            # One server is away when a hospital is revoked. Another forgets its disk, and all die.
            kits.kill("trunk-3")
            kits.revoke("hospital-1")
            kits.wipe("trunk-0")
            kits.restart(*kits.job.nodes)
            wait_until(lambda: "revoked" in kits.waiting("hospital-1"), within_s=120)
            kits.until_more_saved("hospital-0", 30)
            kits.enrol("hospital-1")
            kits.until_more_saved("hospital-1", 10)

            # The aggregator is revoked, and a member dies while the members restart their etcd in
            # turn.
            kits.revoke("trunk-0")
            time.sleep(6)
            kits.restart("ledger-2")
            kits.until_more_saved("hospital-0", 60)
            kits.enrol("trunk-0")
            wait_until(lambda: (kits.status()["trunk-0"] or {}).get("ready"), within_s=120)

            # A hospital and a member renew, and their old keys are revoked just before a blackout.
            for name in ("hospital-2", "ledger-0"):
                kits.enrol(name)
                kits.revoke(name, "--keep-newest")
            kits.wipe("hospital-2")
            kits.restart(*kits.job.nodes)
            kits.until_more_saved("hospital-0", 10)

            # A member is revoked, and the three that are left are killed.
            kits.revoke("ledger-1")
            kits.until_more_saved("hospital-0", 10)
            kits.restart("ledger-0", "ledger-2", "ledger-3")
            kits.until_more_saved("hospital-0", 10)
            times = kits.times_voting("ledger-1")
            kits.enrol("ledger-1")
            kits.until_voting("ledger-1", times)
        return kits.finish(root, *kits.job.servers)


def with_estimates(home: Path) -> str:
    """A job on files, of which each site has 70 to train on, in batches that do not divide that."""
    subprocess.run([sys.executable, _MAKE_SCANS, home, "--studies=70", "--epochs=12"], check=True)
    job = (home / "job.toml").read_text()
    return job.replace("studies = [70, 70, 70]", "studies = [20, 70, 120]\nbatch_size = 12")


def train_on_files(home: Path, root: Path) -> str:
    """DICOM, PNG and JPEG. Only hospital-0's policy shares its score."""
    subprocess.run([sys.executable, _MAKE_SCANS, home, "--studies=70", "--epochs=50"], check=True)
    job = (home / "job.toml").read_text()
    with Sites(home, job, "[privacy]\nlabel_epsilon = 4.0") as kits:
        kits.provision("--trial")
        kits.edit("hospital-0", "share_scores = false", "share_scores = true")
        kits.edit("hospital-1", "[policy]", "[policy]\nmax_label_epsilon = 1.0")
        kits.start(*(name for name in kits.job.nodes if name != "hospital-1"))
        cache = {name: RunFolder(kits.kit(name)).cache(name) for name in kits.job.hospitals}
        with kits.paced(1):
            kits.until_it_refuses("hospital-1", "max_label_epsilon")
            kits.edit("hospital-1", "max_label_epsilon = 1.0", "max_label_epsilon = 4.0")
            kits.start("hospital-1")
            kits.until_more_saved("hospital-1", 10)

            # Caches are spoilt and removed under hospitals that train, or rebuild their weights.
            disks.damage(cache["hospital-0"], random.Random(0))
            kits.wipe("hospital-1")
            old = kits.last_tap("hospital-1")
            kits.restart("hospital-1", "trunk-0", "ledger-0")
            wait_until(lambda: kits.last_tap("hospital-1") != old, within_s=120)
            wait_until(lambda: '"Recompute"' in kits.last_tap("hospital-1"), within_s=120)
            shutil.rmtree(cache["hospital-1"], ignore_errors=True)
            kits.until_more_saved("hospital-1", 5)

            # A hospital loses its disk, and one of its scans is no longer what it was.
            kits.wipe("hospital-2")
            scans = RunFolder(kits.kit("hospital-2")).scans("hospital-2")
            first, second, *_ = sorted(scans.glob("*.png"))
            original = first.read_bytes()
            shutil.copy(second, first)
            kits.until_it_refuses("hospital-2", f"{first.name}: has another picture")
            first.write_bytes(original)
            kits.order("snapshot", "--wait-s", "0")
            kits.kill(*kits.job.nodes)
            disks.damage(cache["hospital-2"], random.Random(0))
            kits.wipe("trunk-1")
            kits.start(*kits.job.nodes)
            kits.until_more_saved("hospital-2", 5)
        wait_until(lambda: (kits.status()["trunk-0"] or {}).get("score_by_hospital"), within_s=60)
        return kits.finish(root, *kits.job.servers)
