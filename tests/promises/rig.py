"""An alliance of real processes, and the record of what it is told.

Each machine is a network namespace. The whole runs inside namespaces of its own (see `enclosed`),
so nothing that it starts can outlive it or reach another machine.
"""

import collections
import contextlib
import hashlib
import json
import os
import random
import re
import shutil
import signal
import subprocess
import threading
import time
import tomllib
from pathlib import Path

import numpy

from tests.promises import disks

COMMAND = str(Path(".venv/bin/splitledger").absolute())
MEMBERS = [f"ledger-{n}" for n in range(4)]
STILL_S = 120  # a job that stands still this long, with no fault left, is stuck
LATE = "out of time"  # in the words of whatever broke only a limit of time
STOPPED = "nodes stopped by themselves"

# A small network, with 32 KiB of activations in a step. Importing it leaves a mark.
NETWORK = """
import contextlib, os, time
from torch import nn
from splitledger import SplitNetwork

with open(os.environ["PROMISES_MARKS"], "a") as marks:
    marks.write(f"{time.time()} {os.environ['PROMISES_NODE']} {__file__}\\n")


def build(setting):
    bottom = nn.Sequential(nn.Conv2d(1, 4, 3, 2, 1), nn.BatchNorm2d(4), nn.ReLU())
    trunk = nn.Sequential(nn.Conv2d(4, 8, 3, 2, 1), nn.BatchNorm2d(8), nn.ReLU(), nn.Flatten(),
                          nn.Dropout(0.1), nn.Linear(512, 64), nn.ReLU())
    head = nn.Linear(64, setting.findings)
    return SplitNetwork(bottom=bottom, trunk=trunk, head=head, input_shape=(1, 32, 32))


def build_large(setting):
    # Its trunk trains 9 MiB of weights, and has a frozen layer that is the identity.
    network = build(setting)
    trunk = nn.Sequential(*list(network.trunk)[:4])
    trunk.add_module("frozen", nn.Linear(512, 512, bias=False))
    nn.init.eye_(trunk.frozen.weight).requires_grad_(False)
    for n in range(9):
        trunk.add_module(f"wide{n}", nn.Sequential(nn.Linear(512, 512), nn.ReLU()))
    trunk.add_module("last", nn.Linear(512, 64))
    return SplitNetwork(bottom=network.bottom, trunk=trunk, head=network.head,
                        input_shape=(1, 32, 32))


def build_wide(setting):
    # It has 2 MiB of activations in a step, which is enough for four lanes.
    network = build(setting)
    bottom = nn.Sequential(nn.Conv2d(1, 64, 3, 1, 1), nn.BatchNorm2d(64), nn.ReLU())
    trunk = nn.Sequential(nn.Conv2d(64, 4, 2, 2), *network.trunk)
    return SplitNetwork(bottom=bottom, trunk=trunk, head=network.head, input_shape=(1, 32, 32))


def build_heavy(setting):
    # It has those activations, and those 9 MiB of weights.
    network = build_wide(setting)
    trunk = nn.Sequential(network.trunk[0], build_large(setting).trunk)
    return SplitNetwork(bottom=network.bottom, trunk=trunk, head=network.head,
                        input_shape=(1, 32, 32))


class Fragile(nn.Module):
    # At a trunk server, it hangs or ends its process while a file says so, and notes that there.
    def forward(self, features):
        for how in ("hang", "crash") if os.environ["PROMISES_NODE"].startswith("trunk") else ():
            while os.path.exists(flag := f"{os.environ['PROMISES_MARKS']}.{how}"):
                with contextlib.suppress(FileNotFoundError), open(flag, "r+") as file:
                    file.write("struck")
                os._exit(1) if how == "crash" else time.sleep(0.2)
        return features


def build_fragile(setting):
    network = build(setting)
    network.trunk.append(Fragile())
    return network
"""


class SetUpError(Exception):
    """The checker could not do its work. That says nothing about a promise."""


class Stuck(Exception):
    """The system has not done what a scenario needs in order to go on. The record says what."""


def enclosed(*words):
    """The command line that runs these words in new namespaces for processes and the network."""
    rights = [] if os.geteuid() == 0 else ["--map-root-user"]
    return [
        "unshare",
        *rights,
        "--net",
        "--pid",
        "--fork",
        "--mount-proc",
        "--kill-child",
        "sh",
        "-c",
        '"$@"; exit $?',
        "sh",
        *map(str, words),
    ]


def shell(line):
    done = subprocess.run(line, shell=True, capture_output=True, text=True)
    if done.returncode:
        raise SetUpError(f"{line}: {done.stderr.strip()}")


def until(holds, within_s, every_s=0.1):
    end = time.monotonic() + within_s
    while not (result := holds()) and time.monotonic() < end:
        time.sleep(every_s)
    return result


def lines(text):
    return [json.loads(line) for line in text.splitlines() if line.strip()]


def fingerprint(steps):
    return hashlib.sha256(json.dumps(steps, sort_keys=True).encode()).hexdigest()


def lacks_only_pruned_steps(replay):
    """Whether this `replay` exited with 3, and left out nothing but the steps that are pruned."""
    left_out = re.findall(r"not checked: (.*)", replay["out"] + replay["err"])
    pruned = [
        each for each in left_out if re.match(r"the first \d+ \w+, because history is pruned", each)
    ]
    return replay["status"] == 3 and bool(pruned) and pruned == left_out


class Machine:
    def __init__(self, number):
        self.address, self.port = f"10.77.0.{10 + number}", f"v{number}"
        self.mbit_s, self.muted, self.deafened, self._lock = None, 0, 0, threading.Lock()
        own = Path("/proc/self/ns/net").readlink()
        self.holder = subprocess.Popen(["unshare", "--net", "sleep", "infinity"])
        until(
            lambda: Path(f"/proc/{self.holder.pid}/ns/net").readlink() != own,
            20,
            0.01,
        )
        self.inside = f"nsenter --target {self.holder.pid} --net"
        shell(
            f"ip link add name {self.port} type veth peer name eth0 netns {self.holder.pid} "
            f"&& ip link set dev {self.port} master hub up"
        )
        shell(
            f"{self.inside} sh -c 'ip address add {self.address}/24 dev eth0 && ip link set "
            "dev eth0 up && ip link set dev lo up'"
        )

    def shape(self, mbit_s=..., mute=0, deafen=0):
        """A cut link drops every packet."""
        with self._lock:
            self.mbit_s = self.mbit_s if mbit_s is ... else mbit_s
            self.muted, self.deafened = self.muted + mute, self.deafened + deafen
            paced = (
                f"tbf rate {self.mbit_s}mbit burst 32k limit 256k"
                if self.mbit_s
                else "pfifo limit 10000"
            )
            for prefix, device, is_cut in (
                (self.inside, "eth0", self.muted),
                ("", self.port, self.deafened),
            ):
                shell(
                    f"{prefix} tc qdisc replace dev {device} root "
                    f"{'pfifo limit 0' if is_cut else paced}"
                )

    def answer_to(self, address):
        """It is reached there, as by a name that can be moved, but calls from another address."""
        self.address = address
        shell(
            f"{self.inside} sh -c 'ip address flush dev eth0 && ip address add "
            f"10.77.0.{100 + int(self.port[1:])}/24 dev eth0 && ip address add {address} dev eth0'"
        )

    def sockets(self):
        found = set()
        for line in Path(f"/proc/{self.holder.pid}/net/tcp").read_text().splitlines()[1:]:
            _, _, peer, state, *_ = line.split()
            host = ".".join(map(str, bytes.fromhex(peer[:8])[::-1]))
            found.add("listens" if state == "0A" else f"{host}:{int(peer[9:], 16)}")
        return found

    def busy_connections(self):
        """Returns both ends of each connection that has carried more than 1 MB."""
        text = subprocess.check_output([*self.inside.split(), "ss", "-tinHO"], text=True)
        busy = (line for line in text.splitlines() if re.search(r"bytes_\w+:\d{7}", line))
        return [line.split()[3:5] for line in busy]

    def sent_bytes(self):
        return int(re.search(rf"\b{self.port}:\s*(\d+)", Path("/proc/self/net/dev").read_text())[1])

    def received_bytes(self):
        return int(
            re.search(r"eth0:\s*(\d+)", Path(f"/proc/{self.holder.pid}/net/dev").read_text())[1]
        )

    def connections(self):
        """Counts the TCP connections that it has made."""
        text = Path(f"/proc/{self.holder.pid}/net/snmp").read_text()
        counts = dict(zip(*map(str.split, re.findall("^Tcp:.*", text, re.M)), strict=True))
        return int(counts["ActiveOpens"]) - int(counts["AttemptFails"])

    def lose_packets_to(self, other, is_lost):
        """They go to a hardware address that nobody has, so the sender is told nothing."""
        change = "replace {} lladdr 02:00:00:00:00:01" if is_lost else "delete {}"
        shell(f"{self.inside} ip neighbour {change.format(other.address)} dev eth0")


class Rig:
    """Starts and strikes nodes, gives commands, and keeps the `record` that `judge.py` sees."""

    provision_options = ("--trial",)

    def __init__(self, home, scenario, seed):
        self.home, self.dir, self.verb = home, home / "alliance", "start"
        self.chance = random.Random(f"{scenario} {seed}")
        self.record = {
            "scenario": scenario,
            "seed": seed,
            "began": time.time(),
            "jobs": {},
            "machines": {},
        }
        self.record |= {
            key: []
            for key in (
                "faults",
                "commands",
                "exits",
                "seen",
                "compared",
                "autopsies",
                "outages",
                "stalls",
                "jumps",
            )
        }
        self.hospitals, self.servers, self.machines, self.running, self.dismissed = (
            [],
            [],
            {},
            {},
            set(),
        )
        self.copies = collections.defaultdict(
            bytearray
        )  # of each history and egress record, as it grew
        self.told = collections.defaultdict(list)
        self.sockets, self.memory = collections.defaultdict(set), collections.defaultdict(list)
        self.is_paced, self.planted = False, {}
        self.others, self.admitted, self.zones = [], {}, {}  # for the alliance file
        self.programs = {}  # of the nodes that run another release than `COMMAND`
        self._snapshots = []  # the threads that wait for one
        self._reading, self._is_over = threading.RLock(), False
        shell(
            "ip link set dev lo up && ip link add name hub type bridge && ip address add "
            "10.77.0.1/24 dev hub && ip link set dev hub up"
        )
        (home / "tiny.py").write_text(NETWORK)
        self._watcher = threading.Thread(target=self._watch, daemon=True)
        self._watcher.start()

    # Setting up.

    def write_job(
        self, name, studies, servers, top="", tables="", is_small=True, epochs=1, build="build"
    ):
        network = (
            f'[network]\nbuild = "tiny:{build}"\npath = "."\ncut = "float32"\n' if is_small else ""
        )
        if isinstance(named := studies, dict):
            studies = "{" + ", ".join(f"{site} = {count}" for site, count in named.items()) + "}"
        else:
            named = {f"hospital-{n}": count for n, count in enumerate(studies)}
        text = (
            f"seed = {self.chance.randrange(1000)}\nstudies = {studies}\nepochs = {epochs}\n"
            "in_flight = 4\n"
            f"batch_size = {8 if is_small else 32}\ntrunk_servers = {servers}\n{top}\n"
            f"{network}{tables}\n"
        )
        (path := self.home / f"{name}.toml").write_text(text)
        spec = tomllib.loads(text)
        spec["studies"] = named
        self.record["jobs"][name] = {
            "spec": spec,
            "cut_bytes": 32 << 10 if is_small else 16 << 20,
            "complete": [],
            "absent": [site for site in self.hospitals if site not in named],
        }
        if name == "first":
            self.hospitals, self.servers = (
                list(spec["studies"]),
                [f"trunk-{n}" for n in range(servers)],
            )
        return path

    def provision(self, together=(), mirrors=False):
        """`together` lists the groups of nodes that share a machine. Returns the command.

        `mirrors` lists the hospitals that have one, or is true for all.
        """
        core = [*self.servers, *MEMBERS]
        groups = [
            *together,
            *(
                [name]
                for name in core + self.hospitals
                if not any(name in group for group in together)
            ),
        ]
        for number, group in enumerate(groups):
            self.machines |= dict.fromkeys(group, Machine(number))
        return self._write_kits(mirrors)

    def enrol(self, count):
        """Adds trunk servers to the alliance, each on a new machine, and starts them."""
        names = [f"trunk-{len(self.servers) + n}" for n in range(count)]
        self.servers = self.servers + names
        self._provision_again(names)
        self.start(*names)

    def enrol_hospital(self, name, studies):
        """Makes its kit. The first job has yet to admit it."""
        self.admitted[name] = self.record["jobs"]["first"]["spec"]["studies"][name] = studies
        self.hospitals = [*self.hospitals, name]
        self._provision_again([name])

    def name_zones(self, zones):
        """Writes zones into the node files of an alliance that is running."""
        self.zones, self.record["is_zoned_late"] = zones, True
        self._provision_again([])

    def new_machine(self):
        return Machine(len({*self.machines.values()}))

    def _provision_again(self, names):
        for name in names:
            self.machines[name] = self.new_machine()
        patterns = (
            "authorities/**/*key*",
            "kits/*/credentials/*/key.pem",
            "kits/*/credentials/*/secret",
        )
        keys = [path for pattern in patterns for path in self.dir.glob(pattern)]
        before = disks.digests(keys)
        if (done := self._write_kits())["status"]:
            raise SetUpError(f"provision: {done['err']}")
        self.compare("A64", "each key after a second `provision`", disks.digests(keys), before)

    def _write_kits(self, mirrors=False):
        core = [*self.servers, *MEMBERS]
        self.record["machines"] = {name: machine.address for name, machine in self.machines.items()}
        hosts = "".join(f'{name} = "{self.machines[name].address}"\n' for name in core)
        admitted = "".join(f"{name} = {count}\n" for name, count in self.admitted.items())
        zones = "".join(f"{zone} = {names}\n" for zone, names in self.zones.items())
        self.record["zones"] = {name: zone for zone, names in self.zones.items() for name in names}
        (self.home / "alliance.toml").write_text(
            f'job = "first.toml"\nothers = {self.others}\n[threads]\ntrunk = 2\nhospital = 1\n'
            f"[admitted]\n{admitted}[hosts]\n{hosts}{zones and '[zones]'}\n{zones}"
        )
        done = self.call(
            "provision", self.home / "alliance.toml", "--dir", self.dir, *self.provision_options
        )
        if done["status"]:
            return done
        self._adapt_kits()
        for name in self.hospitals if mirrors is True else mirrors or ():
            self.mirror(name).mkdir(parents=True)
            path = self.node_file(name)
            path.write_text(f'mirror = "{self.mirror(name)}"\n{path.read_text()}')
        text = self.node_file(self.hospitals[-1]).read_text()
        self.record["addresses"] = tomllib.loads(text)["servers"]
        return done

    def _adapt_kits(self):
        """Only the keys stay a trial's."""
        if len({self.machines[server] for server in self.servers}) > 1:
            for path in map(self.node_file, self.servers + self.hospitals):
                path.write_text(path.read_text().replace("trial = true", "trial = false"))

    def certify(self, name):
        """The node makes a key, and gets a certificate for it."""
        request, signed = self.home / f"{name}.csr", self.home / f"{name}.pem"
        self.must("certificate", "request", self.kit(name), "--out", request, by=name)
        self.must("certificate", "sign", self.dir, name, request, "--out", signed)
        self.must("certificate", "install", self.kit(name), signed, by=name)

    def launch(self, together=(), mirrors=False, mbit_s=None, verb="start", small_disks=()):
        if (done := self.provision(together, mirrors))["status"]:
            raise SetUpError(f"provision: {done['err']}")
        for name in small_disks:  # the servers refuse a job that cannot fit theirs
            self.give_disk(name, 1200 if name in self.servers else 400)
        self.verb = verb
        self.pace(mbit_s)
        self.start(*self.nodes)
        if not until(lambda: all(self.saved(name) >= 3 for name in self.hospitals), 180):
            raise SetUpError(f"the alliance does not start: {self.waits()} {self.record['exits']}")

    def give_disk(self, name, mib):
        """Gives a node a state disk that can be filled. The namespace takes the mount with it."""
        (disk := self.state(name).parent).mkdir(exist_ok=True)
        shell(f"mount -t tmpfs -o size={mib}m tmpfs '{disk}'")

    @property
    def nodes(self):
        return [*MEMBERS, *self.servers, *self.hospitals]

    def kit(self, name, job="first"):
        kit = self.dir if name == "operator" else self.dir / "kits" / name
        return kit if job == "first" else kit / "jobs" / job

    def state(self, name, job="first"):
        return self.kit(name, job) / "nodes" / name

    def node_file(self, name):
        return self.kit(name) / "config" / f"{name}.toml"

    def mirror(self, name):
        return self.home / "mirrors" / name

    def secret(self, name):
        return (
            bytes.fromhex((self.kit(name) / "credentials" / name / "secret").read_text())
            if name in self.hospitals
            else None
        )

    def run_of(self, job):
        return tomllib.loads((self.kit("operator", job) / "config/operator.toml").read_text())[
            "run"
        ]

    def beside(self, name):
        return [each for each in self.nodes if self.machines[each] is self.machines[name]]

    def pace(self, mbit_s, *names):
        self.is_paced = bool(mbit_s)
        for name in names or self.hospitals:
            self.machines[name].shape(mbit_s)

    # Processes.

    def _environment(self, name):
        return os.environ | {
            "PROMISES_NODE": name,
            "PROMISES_MARKS": str(self.home / "marks"),
            "PYTHONDONTWRITEBYTECODE": "1",
        }

    def spawn(self, name, words, may_fail=False):
        with (self.home / f"{name}.log").open("ab") as log:
            log.write(f"--- started at {time.time():.3f}\n".encode())
            log.flush()
            process = subprocess.Popen(
                list(map(str, words)),
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                process_group=0,
                env=self._environment(name),
            )
        process.is_accounted_for = may_fail
        self.running[name] = process

    def on_machine(self, name):
        """The words that run splitledger on that node's machine."""
        return [*self.machines[name].inside.split(), self.programs.get(name, COMMAND)]

    def start(self, *names):
        for name in names:
            self.spawn(name, [*self.on_machine(name), self.verb, self.kit(name)])

    def halt(self, *names):
        """Stops nodes as a service manager does."""
        self._note_exits()
        for name in names:
            self.running[name].is_accounted_for = True
        self.signal(signal.SIGTERM, *names)
        until(lambda: all(self.running[name].poll() is not None for name in names), 30)
        self.kill(*names)

    def signal(self, number, *names):
        for name in names:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.running[name].pid, number)

    def kill(self, *names):
        self._note_exits()
        for name in names:
            self.running[name].is_accounted_for = True
        self.signal(signal.SIGKILL, *names)
        for name in names:
            self.running[name].wait()
            until(lambda name=name: not self._group(name), 20, 0.02)

    def _group(self, name):
        """The living processes of a node."""
        found = []
        for path in Path("/proc").glob("[0-9]*/stat"):
            with contextlib.suppress(OSError, IndexError):
                fields = path.read_text().rpartition(")")[2].split()
                if int(fields[2]) == self.running[name].pid and fields[0] != "Z":
                    found.append(path.parent)
        return found

    def log_of(self, name):
        return (self.home / f"{name}.log").read_text(errors="replace")

    def is_voting(self, member):
        return "voting" in self.log_of(member).rpartition("--- started")[2]

    def waits(self, job="first"):
        found = {}
        for name in self.nodes:
            with contextlib.suppress(OSError):
                words = (self.state(name, job) / "waiting").read_text(errors="replace")
                found[name] = words.strip()[:200]  # which a fault may have damaged
        return found

    # Commands.

    def _typed_by(self, name):
        return [self.programs.get(name, COMMAND)]

    def call(self, *words, by="operator", killed_after_s=None, within_s=200):
        began = time.time()
        process = subprocess.Popen(
            [*self._typed_by(by), *map(str, words)],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
            process_group=0,
            env=self._environment(by),
        )
        try:
            (out, err), status = (
                process.communicate(timeout=killed_after_s or within_s),
                process.returncode,
            )
        except subprocess.TimeoutExpired:
            os.killpg(process.pid, signal.SIGKILL)
            (out, err), status = process.communicate(), "killed" if killed_after_s else "hung"
        short = [str(word).replace(f"{self.home}/", "") for word in words]
        done = {
            "words": short,
            "by": by,
            "began": began,
            "ended": time.time(),
            "status": status,
            "out": out.replace(f"{self.home}/", ""),
            "err": err[-1500:].replace(f"{self.home}/", ""),
        }
        noted = dict(done)
        if words[0] == "log" and status == 0:
            noted |= {
                "out": "",
                "steps": len(steps := lines(out)),
                "fingerprint": fingerprint(steps),
            }
        self.record["commands"].append(noted)
        return done

    def must(self, *words, by="operator"):
        """For a command that only sets a scenario up."""
        if (done := self.call(*words, by=by))["status"]:
            raise SetUpError(f"`{' '.join(done['words'])}` exits {done['status']}: {done['err']}")
        return done

    def insist(self, *words, by="operator", chance=None):
        """Gives a command until it succeeds.

        With `chance`, it may be killed first, and given twice.
        """
        if chance and chance.random() < 0.5:
            self.call(*words, by=by, killed_after_s=chance.uniform(0.3, 1.5))
        end = time.monotonic() + 180
        for _ in range(2 if chance and chance.random() < 0.3 else 1):
            while (
                (done := self.call(*words, by=by))["status"] == 1
                and time.monotonic() < end
                and "has finished" not in done["err"]
            ):
                time.sleep(1)
            is_fine = done["status"] == 0 or "has finished" in done["err"]
            self.see(
                "P2",
                is_fine,
                f"`{' '.join(done['words'])}` exits {done['status']}: {done['err'][-200:]}",
            )
        return done

    def statuses(self, job="first"):
        done = self.call("status", self.kit("operator", job), "--json")
        return (
            {name: of for name, of in json.loads(done["out"]).items() if of}
            if done["status"] == 0
            else {}
        )

    def snapshot(self, chance=None, wait_s=4):
        """Returns its number if it is complete, and then keeps the digests of its files."""
        done = self.insist("snapshot", self.dir, "--wait-s", wait_s, chance=chance)
        if found := re.match(r"snapshot (\d+), .*: complete", done["out"]):
            files = {
                name: disks.snapshots(self.state(name), self.secret(name)).get(found[1])
                for name in self.hospitals
            }
            self.record["jobs"]["first"]["complete"].append(
                {"snapshot": found[1], "time": time.time(), "files": files}
            )
            return int(found[1])
        return None

    def snapshot_meanwhile(self, chance):
        """The operator goes on after 4 s, while the command waits for a complete snapshot."""
        thread = threading.Thread(target=self.snapshot, args=[chance, STILL_S], daemon=True)
        self._snapshots.append(thread)
        thread.start()
        thread.join(4)

    def complete_snapshot(self):
        """Returns its number. On a paced link, the passes that settle a model take 5 to 15 s."""
        number = self.snapshot(wait_s=STILL_S)
        said = f"{LATE}: no snapshot is complete. Waits: {self.waits()}"
        if not self.see("L4", number is not None, said):
            raise Stuck
        return number

    # The record.

    def see(self, promise, holds, what):
        """Notes something that only the scenario can see, at that moment."""
        self.record["seen"].append(
            {"promise": promise, "holds": bool(holds), "what": what, "time": time.time()}
        )
        return holds

    def see_refusal(self, promise, done, status, reason):
        """The command must have ended with that status, and for that reason."""
        said = done["out"] + done["err"]
        what = f"`{' '.join(done['words'])}` exits {done['status']}, not {status} for `{reason}`"
        self.see(promise, done["status"] == status and reason in said, f"{what}: {said[-600:]}")

    def compare(self, promise, what, said, true, within=0):
        """Notes an answer beside the checker's own. Each is a number, a text or a table of them."""
        said, true = (numpy.array(each).tolist() for each in (said, true))
        self.record["compared"].append(
            {"promise": promise, "what": what, "said": said, "true": true, "within": within}
        )

    def marks(self):
        """Returns the time, the node and the file of each import of a job's code."""
        text = path.read_text() if (path := self.home / "marks").exists() else ""
        return [[float(when), node, file] for when, node, file in map(str.split, text.splitlines())]

    @contextlib.contextmanager
    def noting(self, key, **about):
        self.record[key].append(noted := {**about, "began": time.time(), "ended": 1e18})
        yield noted
        noted["ended"], noted["load"] = time.time(), round(os.getloadavg()[0])

    def _watch(self):
        last, ahead = time.time(), time.time() - time.monotonic()
        for turn in range(1 << 60):
            if self._is_over:
                return
            if (
                jump_s := time.time() - time.monotonic() - ahead
            ) > 0.5:  # as when a virtual machine is suspended
                self.record["jumps"].append([last, time.time(), jump_s])
            last, ahead = time.time(), ahead + jump_s
            self.read()
            self._note_exits()
            for name in self.hospitals if self.machines and turn % 5 == 0 else ():
                with contextlib.suppress(KeyError):
                    self.sockets[name] |= self.machines[name].sockets()
            time.sleep(0.1)

    def _note_exits(self):
        with self._reading:
            for name, process in list(self.running.items()):
                if process.poll() and not process.is_accounted_for and name not in self.dismissed:
                    process.is_accounted_for = True
                    said = self.log_of(name).strip().splitlines()[-1][-300:]
                    self.record["exits"].append(
                        {
                            "node": name,
                            "status": process.returncode,
                            "time": time.time(),
                            "said": said,
                        }
                    )

    def _files(self):
        for job in list(self.record["jobs"]):
            for name in self.hospitals:
                yield (job, name, "history"), self.kit(name, job) / "history" / f"{name}.jsonl"
                yield (job, name, "egress"), self.kit(name, job) / "egress" / f"{name}.log"

    def read(self):
        """Copies the whole lines that are new. Nothing that was copied is ever read again."""
        with self._reading:
            for key, path in self._files():
                with contextlib.suppress(FileNotFoundError):
                    new = disks.record_from(path, len(self.copies[key]))
                    self.copies[key] += (new := new[: new.rfind(b"\n") + 1])
                    if key[2] == "history":
                        self.told[key[:2]] += lines(new)

    @contextlib.contextmanager
    def new_history(self, name, told):
        """Gives a history of the first job that the block sets aside. Only `told` still counts."""
        with self._reading:
            self.read()
            yield bytes(self.copies.pop(("first", name, "history")))
            self.told["first", name] = told

    def saved(self, name=None, job="first", submitted_after=0):
        with self._reading:
            told = [
                line
                for each in ([name] if name else self.hospitals)
                for line in self.told[job, each]
            ]
        fresh = {
            line["step_id"]
            for line in told
            if line["event"] == "submitted" and line["time"] > submitted_after
        }
        return sum(line["event"] == "saved" and line["step_id"] in fresh for line in told)

    def progress(self):
        with self._reading:
            return sum(map(len, self.told.values())), sum(
                copy.count(b" Recompute ") for copy in self.copies.values()
            )

    def weigh_servers(self):
        """Notes each server's memory, with that of its child processes."""
        for name in self.servers:
            kib = 0
            for process in self._group(name):
                with contextlib.suppress(OSError, TypeError):
                    kib += int(
                        re.search(r"Pss_Anon:\s+(\d+)", (process / "smaps_rollup").read_text())[1]
                    )
            self.memory[name].append(kib >> 10)

    def autopsy(self, whole_at=0):
        """What is on the disks while every node is dead or paused.

        A disk that was lost before the job was called whole, at `whole_at`, excuses nothing.
        """
        self.read()
        servers = {}
        for name in self.servers:
            _, entries = disks.log_copy(self.state(name), self.run_of("first"))
            servers[name] = {
                "seals": [each["step"] for each in entries if each["kind"] == "Seal"],
                "blobs": disks.blobs(self.state(name)),
                "length": entries[-1]["at"] if entries else 0,
            }
        hospitals = {name: disks.hospital(self.state(name)) for name in self.hospitals}
        self.record["autopsies"].append(
            {"time": time.time(), "whole_at": whole_at, "servers": servers, "hospitals": hospitals}
        )

    # The end of a scenario.

    def wait_for(self, promise, what, holds, job="first"):
        """Waits as long as anything moves, up to a point."""
        last, moved, began = None, time.monotonic(), time.monotonic()
        while not holds():
            if (now := self.progress()) != last:
                last, moved = now, time.monotonic()
            if self.record["exits"] or time.monotonic() > min(moved + STILL_S, began + 3 * STILL_S):
                why = f"{STOPPED}: {self.record['exits']}" if self.record["exits"] else LATE
                said = f"{why}: waited in vain for {what}. Waits: {self.waits(job)}"
                self.see(promise, False, said)
                raise Stuck
            time.sleep(0.5)
        self.see(promise, True, what)

    def finish(self):
        """Lets the first job end, on healthy nodes and fast links."""
        self.pace(None)
        staying = [name for name in self.hospitals if name not in self.dismissed]
        self.wait_for(
            "L4",
            "the hospitals to finish",
            lambda: all(self.running[name].poll() == 0 for name in staying),
        )
        servers = [name for name in self.servers if name not in self.dismissed]

        def is_settled():
            statuses = self.statuses()
            return all(name in statuses and statuses[name]["settled"] for name in servers)

        self.wait_for("C5", "every server to be settled", is_settled)
        self.wait_for("C6", "every member to vote", lambda: all(map(self.is_voting, MEMBERS)))
        self.record["jobs"]["first"]["is_finished"] = True

    def check_apart(self, job, hospital, is_pruned=False):
        """The checks that the operator and one hospital, if any, can make with their own kits."""
        for name in filter(None, ["operator", hospital]):
            for verb, *more in ["verify"], ["replay", "--workers", 2]:
                done = self.call(verb, self.kit(name, job), *more, by=name)
                is_excused = is_pruned and verb == "replay" and lacks_only_pruned_steps(done)
                self.see(
                    "R3",
                    done["status"] == 0 or is_excused,
                    f"{verb} of {job} at {name} exits {done['status']}: "
                    f"{(done['out'] + done['err'])[-400:]}",
                )
        done = self.call(
            "export", self.kit("operator", job), "--out", out := self.home / f"{job}.safetensors"
        )
        exported = disks.tensors(out.read_bytes()) if done["status"] == 0 else {}
        self.record["jobs"][job]["exported"] = {
            name: disks.digest(data) for name, data in exported.items()
        }

    def gathered(self):
        """The contents of all kits in one folder, as docs/how-to/checking.md describes."""
        folder = self.home / "gathered"
        folder.mkdir()
        for name in "operator", *self.hospitals, *self.servers:
            for part in self.kit(name).iterdir():
                if part.name != "kits":
                    shell(f"cp -a --no-clobber '{part}' '{folder}' || true")
        return folder

    def close(self):
        """Stops every node, and completes the record from their disks."""
        for thread in self._snapshots:
            thread.join()
        self._note_exits()
        self.record["running"] = {name: process.poll() for name, process in self.running.items()}
        self.kill(*self.running)
        self.read()
        self._is_over = True
        self._watcher.join()
        record, folder = self.record, self.gathered()
        record["ended"], record["dismissed"], record["memory"] = (
            time.time(),
            sorted(self.dismissed),
            self.memory,
        )
        record["sockets"] = {name: sorted(found) for name, found in self.sockets.items()}
        record["sent_bytes"] = {
            name: self.machines[name].sent_bytes() for name in self.hospitals if self.machines
        }
        logs = [*self.home.glob("*.log"), *self.dir.glob("logs/*.log")]
        record["tracebacks"] = {
            path.stem: "Traceback" + text.partition("Traceback")[2][:1500]
            for path in logs
            if "Traceback" in (text := path.read_text(errors="replace"))
        }
        record["marks"] = self.marks()
        for job in record["jobs"].values():
            job |= {"told": {}, "egress": {}, "kept": {}}
        for (name, hospital, kind), path in self._files():
            copy, job = bytes(self.copies[name, hospital, kind]), record["jobs"][name]
            job["kept"][f"{hospital} {kind}"] = [
                disks.digest(copy),
                disks.digest(disks.record_from(path)[: len(copy)] if path.exists() else b""),
            ]
            if kind == "history":
                job["told"][hospital] = self.told[name, hospital]
            else:
                job["egress"][hospital] = disks.egress(copy)
        for name, job in record["jobs"].items():
            if (self.kit("operator", name) / "config").exists():
                self._read_disks(name, job, folder if name == "first" else folder / "jobs" / name)
        self._search_core()

    def _read_disks(self, name, job, folder):
        job["run"] = run = self.run_of(name)
        copies = {server: disks.log_copy(self.state(server, name), run) for server in self.servers}
        job["chains"] = {server: chains for server, (chains, _) in copies.items()}
        job["entries"] = max(copies.values(), key=lambda copy: len(copy[0]))[1]
        job["blobs"] = {server: disks.blobs(self.state(server, name)) for server in self.servers}
        job["files"] = {
            node: disks.snapshots(self.state(node, name), self.secret(node))
            for node in self.hospitals + self.servers
        }
        job["settlements"] = {
            node: disks.settlements(self.state(node, name), self.secret(node))
            for node in self.hospitals
        }
        job["log"] = lines(self.call("log", folder, "--json")["out"])
        if not job["log"]:
            return
        job["verify"] = self.call("verify", folder, "--json")
        job["replay"] = self.call(
            "replay", folder, "--json", "--workers", 8 if self.record["stalls"] else 4, within_s=400
        )
        staying = next(server for server in self.servers if server not in self.dismissed)
        last = max(
            self.state(staying, name).glob("snapshots/*.safetensors"),
            key=lambda path: int(path.stem),
            default=None,
        )
        with contextlib.suppress(Exception):
            is_one = job["spec"].get("network", {}).get("one_model")
            tensors = disks.one_model(last) if is_one else disks.tensors(last.read_bytes())
            job["last_trunk"] = {key: disks.digest(data) for key, data in tensors.items()}
        if name == "first" and job.get("is_finished"):
            self._spoil(folder, job)

    def _spoil(self, folder, job):
        """The system's own checks must notice one flipped bit in the gathered copy."""
        name = next(name for name in self.hospitals if name not in self.dismissed)
        done = self.call("egress", self.kit(name) if self.kit(name) != self.dir else folder)
        self.see(
            "B4",
            done["status"] == 0,
            f"egress of {name} exits {done['status']}: {done['err'][-200:]}",
        )
        if self.record["scenario"] != "launcher":
            return
        for path in (
            folder / "nodes" / name / "snapshots/0.safetensors",
            folder / "egress" / f"{name}.log",
        ):
            data = bytearray(path.read_bytes())
            data[len(data) // 2] ^= 1
            path.write_bytes(data)
        for promise, verb in ("R5", "verify"), ("R5", "replay"), ("B4", "egress"):
            status = self.call(verb, folder)["status"]
            self.see(promise, status == 1, f"{verb} exits {status} after a bit was flipped")

    def _search_core(self):
        planted = dict(self.planted)
        for name in self.hospitals:
            planted |= {
                f"{name}'s secret": self.secret(name),
                f"{name}'s secret as text": self.secret(name).hex().encode(),
            }
            for path in sorted(self.state(name).glob("snapshots/*.safetensors"))[-1:]:
                with contextlib.suppress(Exception):
                    weights = max(
                        (
                            data
                            for key, data in disks.tensors(path.read_bytes()).items()
                            if key.startswith("head.")
                        ),
                        key=len,
                    )
                    planted[f"{name}'s head"] = weights[:48]
        core = [*self.servers, *MEMBERS]
        places = [
            self.state(name) if self.kit(name) == self.dir else self.kit(name) for name in core
        ]
        paths = [path for place in places for path in place.rglob("*") if path.suffix != ".tmp"] + [
            self.home / f"{name}.log" for name in core
        ]
        self.record["leaked"] = disks.search(paths, planted)


class Launcher(Rig):
    """The same record, of `splitledger run`, which keeps all nodes in one folder."""

    def kit(self, name, job="first"):
        return self.dir

    def gathered(self):
        return shutil.copytree(
            self.dir, self.home / "gathered", ignore=shutil.ignore_patterns("etcd-*")
        )
