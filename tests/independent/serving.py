"""An alliance whose nodes all run `serve` under taps, while faults are drawn from a seed.

All that the operator and the sites send and are told goes into `told.jsonl`, with the faults.
To stay within the fault model, only the sites, one trunk server and one member ever lose disks.
"""

import contextlib
import json
import math
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import msgspec
import psutil

from splitledger.cluster import disks
from splitledger.node.process import dying_with_us
from tests.alliance.kits import Kits
from tests.clusters import SPLITLEDGER, is_alive, wait_until

_STALL_S = 240.0  # with no step saved and no job's state changed
_STEPS_PER_S = 4  # at each site, so that a job outlasts the faults that strike it
_STEPS_APART = 12  # from one fault to the next
_RECORDS = "history", "egress"  # which a site keeps apart from its state


class StallError(Exception):
    pass


class Serving(Kits):
    def __init__(self, home: Path, seed: int, *job_lines: str) -> None:
        super().__init__(home, *job_lines)
        self.chance = random.Random(seed)
        self.forgetful = [self.chance.choice(each) for each in (self.job.servers, self.job.members)]
        self.shown: dict[str, dict] = {}  # by the latest `jobs --json`
        self.watching = threading.Lock()  # held while the second operator asks
        self._back_s = dict.fromkeys(self.job.nodes, 0.0)  # when to start or wake each node
        self._lock, self._is_over = threading.RLock(), threading.Event()

    def begin(self) -> None:
        """A second operator, with a folder of its own, asks `jobs` all the time."""
        (self.root / "logs").mkdir()
        shutil.copytree(self.root, self.home / "watcher")
        self.callback(lambda: self._kill(*self.processes))
        for chore in self._keep_nodes, self._watch:
            (thread := threading.Thread(target=chore)).start()
            self.callback(thread.join)
        self.callback(self._is_over.set)

    def note(self, what: str, **details) -> None:
        with self._lock, (self.root / "told.jsonl").open("a") as file:
            print(json.dumps({"what": what, "time": time.time(), **details}), file=file)

    def saved_by(self, name: str, job: str = "**") -> int:
        paths = self.kit(name).glob(f"{'.' if job == 'first' else job}/history/*.jsonl")
        return sum(path.read_text().count('"saved"') for path in paths)

    def saved(self, job: str = "") -> int:
        where = job if job == "first" else f"jobs/{job}" if job else "**"
        return sum(self.saved_by(site, where) for site in self.job.hospitals)

    def until(self, condition: Callable[[], object], what: str, is_calm: bool = False) -> None:
        """Meanwhile a fault strikes whenever some more steps have been saved."""
        seen, since_s, struck = None, time.monotonic(), self.saved()
        while not condition():
            time.sleep(0.2)
            now = self.saved(), [job["state"] for job in self.shown.values()]
            if now != seen:
                seen, since_s = now, time.monotonic()
            elif time.monotonic() - since_s > _STALL_S:
                raise StallError(what)
            if now[0] >= struck + _STEPS_APART and not is_calm:
                self.strike()
                struck = self.saved()

    # Faults.

    def strike(self) -> None:
        with self._lock:
            up = [name for name in self.job.nodes if name not in self._back_s]
            kind = self.chance.choices(
                ("kill", "kill child", "kill serve", "pause", "disk", "blackout"),
                (3, 2, 1, 3, 4, 1),
            )[0]
            name, for_s = self.chance.choice(self.job.nodes), self.chance.choice((0, 2, 5, 12))
            if kind == "blackout":
                self.black_out(self.chance.choice(self.job.hospitals))
            elif kind == "disk":
                name = self.chance.choice([*self.forgetful, self.chance.choice(self.job.hospitals)])
                if name in up:
                    self._take_down([name], for_s, lost=[name])
            elif name in up:
                self.note("fault", kind=kind, nodes=[name], for_s=for_s)
                if kind == "kill child":
                    self._signal_children(name, signal.SIGKILL)
                    return
                self._back_s[name] = time.monotonic() + for_s
                if kind == "pause":
                    os.killpg(self.processes[name].pid, signal.SIGSTOP)
                else:
                    self._kill(name, is_alone=kind == "kill serve")

    def black_out(self, *also_lost: str) -> None:
        """Each node comes back in its own time. Those that sleep through a change of job stay."""
        with self._lock:
            names = [name for name in self.job.nodes if self._back_s.get(name) != math.inf]
            lost = [name for name in (*self.forgetful, *also_lost) if name in names]
            self._take_down(names, 6, lost)

    @contextlib.contextmanager
    def away(self, names: list[str], is_dead: bool = False) -> Iterator[None]:
        wait_until(lambda: not self._back_s.keys() & names)
        with self._lock:
            self.note("fault", kind="kill" if is_dead else "pause", nodes=names, for_s=None)
            self._back_s |= dict.fromkeys(names, math.inf)
            if is_dead:
                self._kill(*names)
            for name in () if is_dead else names:
                os.killpg(self.processes[name].pid, signal.SIGSTOP)
        yield
        with self._lock:
            self._back_s |= dict.fromkeys(names, 0.0)

    def _take_down(self, names: list[str], within_s: float, lost: list[str]) -> None:
        self.note("fault", kind="kill", nodes=names, for_s=within_s)
        self._kill(*names)
        for name in lost:
            self._lose_disk(name)
        self._back_s |= {n: time.monotonic() + self.chance.uniform(0, within_s) for n in names}

    def _lose_disk(self, name: str) -> None:
        """It comes back empty, damaged, or as it was when it was last lost."""
        kit, old, taken = self.kit(name), self.home / "old" / name, self.home / "taken"
        kind = self.chance.choice(("wipe", "rollback", "rollback", "damage"))
        self.note("disk", kind=kind if old.exists() or kind != "rollback" else "wipe", node=name)
        if kind == "damage":
            for state in [*kit.glob("**/nodes/*"), kit / "jobs/.queue"]:
                disks.damage(state, random.Random(self.chance.random()))
            return
        for part in [*kit.glob("nodes"), *kit.glob("jobs/.queue"), *kit.glob("jobs/*/*")]:
            if part.exists() and part.name not in _RECORDS:
                (taken / part.relative_to(kit)).parent.mkdir(parents=True, exist_ok=True)
                part.rename(taken / part.relative_to(kit))
        if kind == "rollback" and old.exists():
            shutil.copytree(old, kit, copy_function=os.replace, dirs_exist_ok=True)
        disks.wipe(old)
        if taken.exists():
            taken.replace(old)

    def _kill(self, *names: str, is_alone: bool = False) -> None:
        """If `serve` alone is killed, all that it has started must end by itself."""
        family = [each for name in names for each in self._family(name)]
        for name in names:
            with contextlib.suppress(ProcessLookupError):
                (os.kill if is_alone else os.killpg)(self.processes[name].pid, signal.SIGKILL)
        for name in names:
            self.processes[name].wait()
        wait_until(lambda: not any(map(is_alive, family)), within_s=60)

    def _family(self, name: str, recursive: bool = True) -> list[psutil.Process]:
        with contextlib.suppress(psutil.Error):
            if self.processes[name].poll() is None:
                return psutil.Process(self.processes[name].pid).children(recursive)
        return []

    def _signal_children(self, name: str, number: int) -> None:
        for child in self._family(name, recursive=False):
            with contextlib.suppress(psutil.Error):
                child.send_signal(number)

    def _keep_nodes(self) -> None:
        """It also pauses the jobs of a site that is ahead of its pace, for a moment."""
        allowed, held = dict.fromkeys(self.job.hospitals, 0.0), set()
        while not self._is_over.wait(0.2):
            with self._lock:
                for name in self.job.nodes:
                    self._keep(name)
                for site in allowed.keys() - self._back_s:
                    saved = self.saved_by(site)
                    allowed[site] = min(allowed[site] + 0.2 * _STEPS_PER_S, saved + 8)
                    if (is_ahead := saved > allowed[site]) != (site in held):
                        self._signal_children(site, signal.SIGSTOP if is_ahead else signal.SIGCONT)
                        held ^= {site}

    def _keep(self, name: str) -> None:
        process = self.processes.get(name)
        is_running = process and process.poll() is None
        if name not in self._back_s and not is_running:
            self.note("exit", node=name, status=process.returncode)
            self._back_s[name] = time.monotonic() + 5
        if self._back_s.get(name, math.inf) > time.monotonic():
            return
        del self._back_s[name]
        self.note("back", node=name)
        if is_running:
            os.killpg(process.pid, signal.SIGCONT)
            return
        with (self.root / f"logs/{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(
                self._line(name, ["serve"]),
                stderr=log,
                start_new_session=True,
                preexec_fn=dying_with_us(),
            )

    # Commands.

    def _watch(self) -> None:
        while not self._is_over.wait(2):
            with self.watching:
                done = self.say("watcher", "jobs", "--json")
            if done["status"] == 0:
                self.shown = {job["name"]: job for job in json.loads(done["out"])}
            ports = set()
            for name in list(self.processes):
                with contextlib.suppress(psutil.Error):
                    for each in psutil.Process(self.processes[name].pid), *self._family(name):
                        ports |= {c.laddr for c in each.net_connections() if c.status == "LISTEN"}
            self.note("ports", open=sorted(f"{host}:{port}" for host, port in ports))

    def _line(self, who: str, words: list[str]) -> list[str]:
        if who not in self.job.nodes:
            place = self.root if who == "operator" else self.home / who
            return [*SPLITLEDGER, words[0], str(place), *words[1:]]
        tap = sys.executable, "-P", str(Path(__file__).with_name("tap.py"))
        return [*tap, str(self.root / "queue-taps"), words[0], str(self.kit(who)), *words[1:]]

    def say(self, who: str, *words: str, within_s: float = 300, **details) -> dict:
        """Gives a command once, and notes which servers' disks then have which notices."""
        line, began = self._line(who, [*words]), time.time()
        pipe = subprocess.PIPE
        with subprocess.Popen(line, stdout=pipe, stderr=pipe, text=True) as process:
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.communicate(timeout=within_s)
            process.kill()
            out, err = process.communicate()
        details |= {"who": who, "words": words, "began": began, "status": process.returncode}
        if who != "watcher":
            details["held"] = {server: self._notices(server) for server in self.job.servers}
        self.note("command", out=out, err=err, **details)
        return details | {"out": out}

    def _notices(self, server: str) -> list[list]:
        # These come first, as a server deletes each once it has the record.
        held = self.kit(server).glob("jobs/.queue/*.withdrawal")
        found = [["Withdrawal", *path.stem.split(".", 1)] for path in held]
        for path in self.kit(server).glob("jobs/.queue/*.record"):
            with contextlib.suppress(OSError, ValueError, TypeError, msgspec.DecodeError):
                _, (_, notice, _) = msgspec.msgpack.decode(path.read_bytes())
                _, statement, signer, _ = msgspec.msgpack.decode(notice)
                by = [site for site in self.job.hospitals if site.encode() in signer]
                found.append([str(each) for each in (*statement[:3], *by)])
        return found

    def order(self, who: str, *words: str, manners: tuple[str, ...] = ()) -> dict:
        """Gives a command until it succeeds, and never after that."""
        manner = self.chance.choice(manners or ("killed", "twice", "alone", "forgotten", "struck"))
        self.note("manner", manner=manner)
        tries, until_s = [], time.monotonic() + _STALL_S
        if manner == "killed":
            tries.append(self.say(who, *words, within_s=self.chance.uniform(0.3, 2.5)))
        elif manner == "twice":
            twin = threading.Thread(target=lambda: tries.append(self.say(who, *words)))
            twin.start()
            tries.append(self.say(who, *words))
            twin.join()
        elif manner == "alone":
            with self.away([s for s in self.job.servers if s not in self.forgetful], is_dead=True):
                tries += [self.say(who, *words, within_s=15) for _ in range(2)]
        elif manner == "struck":
            self.strike()
        while not (done := [each for each in tries if each["status"] == 0]):
            if time.monotonic() > until_s:
                raise StallError(f"`{' '.join(words)}` to succeed")
            time.sleep(bool(tries))
            tries.append(self.say(who, *words))
        if manner in ("alone", "forgotten"):  # by one server, and by whoever gave it
            self.black_out(who)
            if who == "operator":
                disks.wipe(self.root / "jobs/.queue")
        return done[0]
