"""An enrolled alliance whose certificates end, whose sites install releases, and that is weighed.

Its network notes each picture that a hospital computes on, and errs at a server that is told to.
"""

import collections
import contextlib
import random
import re
import subprocess
import sys
import threading
import time
from pathlib import Path

import numpy
from PIL import Image

from tests.promises import disks
from tests.promises.enrolment import PLANTED, Enrolled
from tests.promises.rig import COMMAND, NETWORK

MARK_PIXELS = 8  # the first of a picture, which are random, and so tell it from all others
FIRST_CERTIFICATES_S = 480
SEGMENT_BYTES = 1 << 16
LOOKS = 10

WATCHED = f"""

class Noting(nn.Conv2d):
    def forward(self, scans):
        if not scans.is_meta and type(scans).__name__ == "Tensor":
            pixels = ((scans.detach()[:, 0] + 2) * 255 / 4).round()
            planted = {[*PLANTED["a row of pixels"]]}
            marks = [
                bytes(map(int, picture[0, :{MARK_PIXELS}].tolist())).hex()
                for picture in pixels
                if picture[3].tolist() == planted
            ]
            with open(os.environ["PROMISES_MARKS"] + ".read", "a") as notes:
                notes.write("".join(f"{{time.time()}} {{mark}}\\n" for mark in marks))
        return super().forward(scans)


class Erring(nn.Module):
    def forward(self, features):
        flag = f"{{os.environ['PROMISES_MARKS']}}.wrong-{{os.environ['PROMISES_NODE']}}"
        return features * 1.001 if self.training and os.path.exists(flag) else features


def build_watched(setting):
    network = build(setting)
    network.bottom[0] = Noting(1, 4, 3, 2, 1)
    network.trunk.append(Erring())
    return network
"""

# Its segments are small, as one of 64 MiB takes 60,000 steps.
_INSTALL = f"""
import pathlib, sys
from tests.operating.next_release import NEXT, install, spoil
spoil(install(pathlib.Path(sys.argv[1])), "hospital/segments.py", "SEGMENT_BYTES = {SEGMENT_BYTES}")
print(NEXT.version)
"""


class Lasting(Enrolled):
    def __init__(self, home, scenario, seed):
        super().__init__(home, scenario, seed)
        (home / "tiny.py").write_text(NETWORK + WATCHED)
        self.record["levels"] = []
        self.first_keys, self.certificates_end = {}, 0
        self.next_release = ""

    def _adapt_kits(self):
        super()._adapt_kits()
        self.certificates_end = self.certificates_end or int(time.time() + FIRST_CERTIFICATES_S)
        for name in {"operator", *self.nodes} - self.first_keys.keys():
            own = self.credentials(name)
            disks.age_certificate(own, self.dir / "authorities", self.certificates_end)
            self.first_keys[name] = (own / "key.pem").read_bytes()

    def credentials(self, name):
        return self.kit(name) / "credentials" / name

    def _environment(self, name):
        return super()._environment(name) | {"SPLITLEDGER_RELEASES": str(self._releases(name))}

    def _releases(self, name):
        return self.home / "releases" / name

    def install_next_release(self, *names):
        """Each of those sites gets a copy of this release that has the next number and wire."""
        program = self.home / "next"
        if not self.next_release:
            words = [sys.executable, "-c", _INSTALL, program]
            self.next_release = subprocess.check_output(words, text=True).strip()
        for name in names:
            self._releases(name).mkdir(parents=True, exist_ok=True)
            (self._releases(name) / self.next_release).symlink_to(program)

    def has_switched(self, name):
        """Under the process ID that its service manager knows."""
        with contextlib.suppress(OSError):
            command = Path(f"/proc/{self.running[name].pid}/cmdline").read_text()
            return command.startswith(str(self._releases(name)))
        return False

    def start_console(self):
        self.spawn("operator", [COMMAND, "console", self.dir, "--listen", "127.0.0.1:0"])

    def mark_of(self, picture):
        return numpy.array(Image.open(picture))[0, :MARK_PIXELS].tobytes().hex()

    def computed_on(self, since=0, until=1e18):
        """Returns the marks of the pictures that any bottom has computed on in that time."""
        notes = re.findall(r"(?m)^(\S+) (\w+)\n", (self.home / "marks.read").read_text())
        return {mark for when, mark in notes if since < float(when) < until}

    @contextlib.contextmanager
    def erring(self, server, job):
        """That server's features are 0.1% too large in every pass."""
        (flag := self.home / f"marks.wrong-{server}").touch()
        with self.noting("faults", kind="wrong", nodes=[server], job=job) as noted:
            yield noted
        flag.unlink()

    @contextlib.contextmanager
    def weather(self, strikes, faults, apart_s=6):
        """Strikes with one of these faults after another, for as long as the block lasts."""
        chance, is_over = random.Random(self.chance.random()), threading.Event()

        def keep_striking():
            while not is_over.wait(chance.expovariate(1 / apart_s)):
                kind, name = chance.choice(faults)
                strikes.strike(kind, [name], chance.choice([0, 0.3, 1, 2, 3, 6]), chance)

        strikes.aside(keep_striking)
        try:
            yield
        finally:
            is_over.set()
            strikes.join()

    def weigh(self):
        """Notes each process's files, its pooled files and its MiB: the medians of ten looks."""
        looks = collections.defaultdict(list)
        for _ in range(LOOKS):
            for name in self.running:
                for process in self._group(name):
                    with contextlib.suppress(OSError, TypeError):
                        looks[_identity(name, process)].append(_weight(process))
            time.sleep(1)
        lasting = {key: each for key, each in looks.items() if len(each) > LOOKS / 2}
        medians = {key: numpy.median(each, 0).tolist() for key, each in lasting.items()}
        self.record["levels"].append(medians)


def _identity(name, process):
    """A process that runs another program, or the same one anew, has another stack."""
    stack = (process / "stat").read_text().rpartition(")")[2].split()[25]
    return f"{name} {(process / 'comm').read_text().strip()} {process.name}-{stack}"


def _weight(process):
    """A server keeps the shared memory and the workers of its busiest moment, for later passes."""
    local = {line.split()[6] for line in (process / "net/unix").read_text().splitlines()[1:]}
    files = []
    for path in (process / "fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            files.append(str(path.readlink()))
    pooled = sum(
        each.startswith("/memfd:") or each[len("socket:[") : -1] in local for each in files
    )
    kib = int(re.search(r"RssAnon:\s+(\d+)", (process / "status").read_text())[1])
    return len(files) - pooled, pooled, kib / 1024
