"""Strikes a loaded alliance of real processes with every kind of fault, and prints what each costs.

    python -m benchmarks.strikes [PATTERN] [--repeats 3] [--seconds 15] [--zones-ms 0]

PATTERN chooses among cases such as "slow disk, leader". An alliance has six servers in three zones,
four members in four zones, and four hospitals, each in a network namespace of its own. Its network
is tiny, and the hospitals' links are so thin that an upload lasts as long as in the main job. So an
alliance needs up to five cores, and several share the cases if there are cores for that.

The *gap* is the longest time in which some hospital saved no step, from the fault until five
seconds after its end. The *speed* is that from the fault's fifth second on, as a share of the speed
just before the fault. In the end, each run must pass `verify`. This needs unshare, nsenter, ip and
tc, and either root or user namespaces.
"""

import argparse
import contextlib
import itertools
import json
import multiprocessing
import os
import re
import ssl
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path

from benchmarks import processor
from benchmarks.paths import NetworkPath, carry, new_device
from tests.promises.faults import Faults
from tests.promises.rig import MEMBERS, Rig, SetUpError, enclosed, lines, shell, until

FAULTS = ["crash", "pause", "silent cut", "one-way cut", "partial cut"]
FAULTS += ["slow processor", "slow disk", "stalled disk", "thin link"]
TARGETS = ["server", "coordinator", "follower", "leader", "zone"]
CASES = [*map(", ".join, itertools.product(FAULTS, TARGETS)), "destroyed, zone", "no fault, zone"]
CALM_S, SETTLING_S, AFTER_S = 5, 4, 5
CORES_AN_ALLIANCE = 5


class Struck(Rig):
    """An alliance whose servers and members can also be given slow disks and cut links."""

    def spawn(self, name: str, words: list) -> None:
        slowing = [sys.executable, Path(__file__).with_name("slow_disk.py"), self._delay_of(name)]
        super().spawn(name, words if name in self.hospitals else [*slowing, *words])

    def _delay_of(self, name: str) -> Path:
        return self.home / f"{name}.delay"

    def begin(self, zones_ms: float) -> None:
        self.write_job("first", [400_000] * 4, 6, tables="[data]\nheld_out = 16")
        self.zones = {f"zone-{n}": [*self.servers[2 * n :][:2], MEMBERS[n]] for n in range(4)}
        self.launch(mbit_s=2.2)
        if zones_ms:
            self._move_zones_apart(NetworkPath(mbit_s=10_000, round_trip_ms=zones_ms))
        self._faults = Faults(self)

    def _move_zones_apart(self, path: NetworkPath) -> None:
        """Routes each packet for another zone along the path, and from its end to the hub."""
        end = new_device("arrivals", path)
        shell("ip link set arrivals up && sysctl -q net.ipv4.ip_forward=1")
        for zone in self.zones.values():
            for machine in map(self.machines.get, zone):
                start, ip = new_device("far", path), f"{machine.inside} ip"
                forks = multiprocessing.get_context("fork")
                forks.Process(target=carry, args=(start, end, path), daemon=True).start()
                shell(f"ip link set far netns {machine.holder.pid} && {ip} link set far up")
                for other in self._core_without(zone):
                    to = self.machines[other].address
                    shell(f"{ip} route add {to} dev far src {machine.address}")

    def _core_without(self, names: list[str]) -> list[str]:
        return [name for name in (*self.servers, *MEMBERS) if name not in names]

    def election(self) -> tuple[int, str]:
        """Returns the number of the last election, and its winner."""
        logs = "".join(map(self.log_of, self.servers))
        said = re.findall(r"(\S+): is the coordinator, since election (\d+)", logs)
        return max((int(number), name) for name, number in said)

    def leader(self) -> str | None:
        own = self.kit("trunk-0") / "credentials/trunk-0"
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
        tls.load_cert_chain(own / "certificate.pem", own / "key.pem")
        handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls)
        for name in MEMBERS:
            url = f"https://{self.machines[name].address}:7380/v3/maintenance/status"
            with contextlib.suppress(OSError):  # its etcd is starting
                status = json.load(urllib.request.build_opener(*handlers).open(url, b"{}", 2))
                if status.get("leader") == status["header"]["member_id"]:
                    return name
        return None

    def aim(self, target: str) -> tuple[list[str], list[str], list[str]]:
        """Returns the nodes that a fault strikes, and the two sides of a partial cut."""
        coordinator, leader = self.election()[1], until(self.leader, 30)
        servers = self.chance.sample([s for s in self.servers if s != coordinator], 3)
        follower = self.chance.choice([name for name in MEMBERS if name != leader])
        zone = next(inside for inside in self.zones.values() if coordinator in inside)
        return {
            "server": (servers[:1], servers[:1], servers[1:]),
            "coordinator": ([coordinator], [coordinator], servers[:2]),
            "follower": ([follower], [follower], self.servers),
            "leader": ([leader], [leader], [follower]),
            "zone": (zone, zone[:-1], [name for name in self.servers if name not in zone]),
        }[target]

    def fault(self, kind: str, target: str) -> contextlib.AbstractContextManager:
        struck, near, far = self.aim(target)
        rest = [name for name in self.nodes if name not in struck]
        match kind:
            case "no fault":
                return contextlib.nullcontext()
            case "silent cut":
                return self._cut((struck, rest), (rest, struck))
            case "one-way cut":
                return self._cut(self.chance.choice([(struck, rest), (rest, struck)]))
            case "partial cut":
                return self._cut((near, far), (far, near))
            case "slow disk" | "stalled disk":
                return self._slow_disks(struck, 0.4 if kind == "slow disk" else 1e6)
        known = {"crash": "kill", "slow processor": "slow", "thin link": "thin"}
        known |= {"pause": "pause", "destroyed": "destroy"}
        return self._faults.holding(known[kind], struck, self.chance)

    @contextlib.contextmanager
    def _slow_disks(self, names: list[str], sync_s: float) -> Iterator[None]:
        for name in names:
            self._delay_of(name).write_text(str(sync_s))
        yield
        for name in names:
            self._delay_of(name).unlink()

    @contextlib.contextmanager
    def _cut(self, *directions: tuple[list[str], list[str]]) -> Iterator[None]:
        """Loses packets without an error, by giving their senders a wrong hardware address."""

        def change(order: str) -> None:
            for senders, receivers in directions:
                orders = "\n".join(order.format(self.machines[to].address) for to in receivers)
                inside = (self.machines[sender].inside for sender in senders)
                shell(" && ".join(f"echo '{orders}' | {each} ip -batch -" for each in inside))

        change("neighbour replace {} dev eth0 lladdr 02:de:ad:00:00:00 nud permanent")
        yield
        change("neighbour delete {} dev eth0")

    def saved_between(self, began: float, ended: float) -> list[list[float]]:
        """Returns the times at which each hospital heard of a saved step."""
        self.read()
        told = (self.told["first", name] for name in self.hospitals)
        times = ([line["time"] for line in each if line["event"] == "saved"] for each in told)
        return [[at for at in each if began < at < ended] for each in times]

    def steps_per_s(self, began: float, ended: float) -> float:
        return sum(map(len, self.saved_between(began, ended))) / (ended - began)

    def step_s(self, began: float, ended: float) -> float:
        """Returns the median time from a step's submission until it was saved."""
        told = [line for name in self.hospitals for line in self.told["first", name]]
        since = {line["step_id"]: line["time"] for line in told if line["event"] == "submitted"}
        saved = (line for line in told if line["event"] == "saved" and began < line["time"] < ended)
        return statistics.median(line["time"] - since[line["step_id"]] for line in saved)

    def is_well(self) -> bool:
        statuses = self.statuses().values()
        able = [each for each in statuses if each["ready"] and not each.get("slow")]
        return len(able) == len(self.servers) and not any(self.waits().values())

    def measure(self, case: str, seconds: float) -> dict:
        if not until(self.is_well, 180, 1):
            raise SetUpError(f"the alliance has not recovered before {case}: {self.waits()}")
        time.sleep(CALM_S)
        elections, fault = self.election()[0], self.fault(*case.split(", "))
        began = time.time()
        with fault:
            time.sleep(seconds)
            ended = time.time()
        time.sleep(AFTER_S)
        times = (
            [began, *each, ended + AFTER_S] for each in self.saved_between(began, ended + AFTER_S)
        )
        calm = self.steps_per_s(began - CALM_S, began)
        return {
            "case": case,
            "began": began,
            "gap_s": max(b - a for each in times for a, b in itertools.pairwise(each)),
            "calm_steps_per_s": calm,
            "calm_step_s": self.step_s(began - CALM_S, began),
            "speed": self.steps_per_s(began + SETTLING_S, ended) / calm,
            "elections": self.election()[0] - elections,
        }

    def end(self) -> None:
        """Stops all nodes at once, and holds what is on their disks against the promises."""
        until(self.is_well, 180, 1)
        self.must("pause", self.dir)
        time.sleep(2)
        self.kill(*self.nodes)
        if failed := [name for name in self.nodes if "Traceback" in self.log_of(name)]:
            raise SetUpError(f"{failed[0]} has crashed: {self.log_of(failed[0])[-2000:]}")
        if (done := self.call("verify", self.gathered()))["status"]:
            raise SetUpError(f"`verify` exits {done['status']}: {done['out']}{done['err']}")


def play(home: Path, asked: argparse.Namespace) -> None:
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    alliance = Struck(home, "strikes", str(home))
    alliance.begin(asked.zones_ms)
    for case in json.loads((home / "cases.json").read_text()):
        row = alliance.measure(case, asked.seconds)
        print(f"{home.name} {time.strftime('%T', time.localtime(row['began']))}", end=" ")
        print(f"{case}: {cell([row])}, {row['elections']} elections", flush=True)
        with (home / "rows.jsonl").open("a") as rows:
            print(json.dumps(row), file=rows)
    alliance.end()


def cell(rows: list[dict]) -> str:
    if not rows:
        return ""
    return f"{max(r['gap_s'] for r in rows):.1f} s, {min(r['speed'] for r in rows):.0%}"


def show(rows: list[dict]) -> None:
    print(f"\nThe worst gap and the worst speed. {processor.described()}\n")
    print("| Fault |", " | ".join(target.capitalize() for target in TARGETS), "|")
    print("|---" * (1 + len(TARGETS)) + "|")
    for kind in dict.fromkeys(case.split(", ")[0] for case in CASES):
        cells = [cell([r for r in rows if r["case"] == f"{kind}, {at}"]) for at in TARGETS]
        if any(cells):
            print(f"| {kind.capitalize()} |", " | ".join(cells), "|")
    speed = statistics.median(row["calm_steps_per_s"] for row in rows)
    step_s = statistics.median(row["calm_step_s"] for row in rows)
    print(
        f"\n{len(rows)} strikes. Between them: {speed:.1f} steps a second, of {step_s:.3f} s each."
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("pattern", nargs="?", default="")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=15, help="that each fault lasts")
    parser.add_argument("--zones-ms", type=float, default=0, help="a round trip between zones")
    fitting = len(os.sched_getaffinity(0)) // CORES_AN_ALLIANCE
    parser.add_argument("--alliances", type=int, default=fitting, help="that run side by side")
    parser.add_argument("--keep", type=Path, help="a new folder for the nodes' files and logs")
    parser.add_argument("--inside", type=Path, help=argparse.SUPPRESS)
    asked = parser.parse_args()
    if asked.inside:
        return play(asked.inside, asked)
    cases = [case for case in CASES if re.search(asked.pattern, case)] * asked.repeats
    if not cases or asked.seconds <= SETTLING_S:
        parser.error(f"give more than {SETTLING_S} seconds, and match one of: {'; '.join(CASES)}")
    count = max(1, min(len(cases), asked.alliances))
    Path("build").mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory(dir="build") as scratch:  # as /tmp may be in memory
        homes = [Path(asked.keep or scratch, f"alliance-{n}").resolve() for n in range(count)]
        for number, home in enumerate(homes):
            home.mkdir(parents=True)
            (home / "cases.json").write_text(json.dumps(cases[number::count]))
        own = [sys.executable, "-m", "benchmarks.strikes", *sys.argv[1:]]
        players = [subprocess.Popen(enclosed(*own, "--inside", home)) for home in homes]
        statuses = [player.wait() for player in players]
        files = (file for home in homes for file in home.glob("rows.jsonl"))
        if rows := [row for file in files for row in lines(file.read_text())]:
            show(rows)
    sys.exit("An alliance has failed: see above." if any(statuses) else 0)


if __name__ == "__main__":
    main()
