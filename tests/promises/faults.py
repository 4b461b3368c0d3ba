"""Faults, drawn from the seed and kept within the fault model of docs/explanation/protocol.md.

Only one trunk machine of a run ever loses its disks. A member loses its disk only once the last
that did has voted again. A hospital never lacks its state folder and its mirror together.
"""

import contextlib
import random
import shutil
import signal
import threading
import time

from tests.promises import disks
from tests.promises.rig import MEMBERS, shell, until

LOSSES = ("wipe", "rollback", "damage")


class Faults:
    def __init__(self, rig):
        self.rig = rig
        self.fragile = rig.beside(rig.chance.choice(rig.servers))
        self._locks = {name: threading.Lock() for name in rig.nodes}
        self._member_lost = threading.Lock()
        self._old = {name: [] for name in rig.nodes}
        self._lost_at = dict.fromkeys(rig.hospitals, 0.0)
        self._threads, self._errors = [], []

    def aside(self, work, *arguments):
        def run():
            try:
                work(*arguments)
            except Exception as error:
                self._errors.append(error)

        self._threads.append(thread := threading.Thread(target=run, daemon=True))
        thread.start()

    def join(self):
        while self._threads:
            self._threads.pop().join()
        if self._errors:
            raise self._errors[0]

    def play(self, weights, seconds, apart_s=2.5):
        """Draws all faults first, so that a seed always gives the same list. They overlap."""
        rig, chance, plan, at = self.rig, self.rig.chance, [], 0
        while (at := at + chance.expovariate(1 / apart_s)) < seconds:
            kind, role = chance.choices(list(weights), list(weights.values()))[0].split()
            name = chance.choice(
                {"hospital": rig.hospitals, "member": MEMBERS}.get(role, rig.servers)
            )
            if kind in LOSSES and role in ("server", "machine"):
                name = chance.choice([each for each in self.fragile if each in rig.servers])
            elif (
                kind in LOSSES and role == "member" and rig.verb == "serve"
            ):  # nothing says when a closed job's ledger is repaired
                name = next((each for each in self.fragile if each in MEMBERS), MEMBERS[-1])
            names = (
                rig.nodes if role == "all" else rig.beside(name) if role == "machine" else [name]
            )
            plan.append(
                (
                    at,
                    kind,
                    names,
                    chance.choice([0, 0.3, 1, 2, 3, 6]),
                    random.Random(chance.random()),
                )
            )
        self.strike("copy", rig.nodes, 0, chance)
        began = time.monotonic()
        for at, *fault in plan:
            time.sleep(max(0, began + at - time.monotonic()))
            self.aside(self.strike, *fault)

    def strike(self, kind, names, for_s, chance):
        with self.holding(kind, names, chance):
            time.sleep(for_s)

    @contextlib.contextmanager
    def holding(self, kind, names, chance):
        """The fault lasts as long as the block."""
        rig = self.rig
        members = [name for name in names if name in MEMBERS and kind in (*LOSSES, "destroy")]
        with self._member_lost if members else contextlib.nullcontext():
            with contextlib.ExitStack() as stack:
                for name in sorted(names):
                    stack.enter_context(self._locks[name])
                names = [name for name in names if name not in rig.dismissed]
                with rig.noting("faults", kind=kind, nodes=names):
                    yield from getattr(self, f"_{kind}", self._lose)(names, chance, kind)
            for name in members:
                rig.see(
                    "C6",
                    until(lambda name=name: rig.is_voting(name), 120, 0.5),
                    f"{name} votes again after `{kind}`",
                )

    def _kill(self, names, chance, kind):
        self.rig.kill(*names)
        self._keep_old(names[:1])
        yield
        self.rig.start(*names)

    def _pause(self, names, chance, kind):
        self.rig.signal(signal.SIGSTOP, *names)
        yield
        self.rig.signal(signal.SIGCONT, *names)

    def _slow(self, names, chance, kind):
        """Each runs for only 50 ms in every 500 ms."""
        is_over = threading.Event()

        def hold_back():
            while not is_over.wait(0.05):
                self.rig.signal(signal.SIGSTOP, *names)
                is_over.wait(0.45)
                self.rig.signal(signal.SIGCONT, *names)

        (thread := threading.Thread(target=hold_back, daemon=True)).start()
        yield
        is_over.set()
        thread.join()

    def _thin(self, names, chance, kind):
        """The links of servers or members carry only 1 Mbit/s."""
        for name in names:
            self.rig.machines[name].shape(1)
        yield
        for name in names:
            self.rig.machines[name].shape(None)

    def _destroy(self, names, chance, kind):
        """The machines fall silent without closing a connection. They return with empty disks."""
        machines = {self.rig.machines[name] for name in names}
        self.rig.signal(signal.SIGSTOP, *names)
        for machine in machines:
            machine.shape(mute=1, deafen=1)
        for _ in self._lose(names, chance, "wipe"):
            yield
            for machine in machines:
                machine.shape(mute=-1, deafen=-1)

    def _reboot(self, names, chance, kind):
        """The machines lose power, and with it their connections. No peer is told of that."""
        machines = {self.rig.machines[name] for name in names}
        for machine in machines:
            machine.shape(mute=1, deafen=1)
        self.rig.signal(signal.SIGSTOP, *names)
        for machine in machines:
            shell(f"{machine.inside} ss --kill --tcp state connected")
        self.rig.kill(*names)
        yield
        for machine in machines:
            machine.shape(mute=-1, deafen=-1)
        self.rig.start(*names)

    def _tear(self, names, chance, kind):
        """A few of their machines' connections are reset, among which are lanes in mid-payload."""
        for machine in {self.rig.machines[name] for name in names}:
            found = machine.busy_connections()
            for own, peer in chance.sample(found, min(len(found), chance.randint(1, 3))):
                shell(f"{machine.inside} ss --kill --tcp src {own} dst {peer}")
        yield

    def _copy(self, names, chance, kind):
        """Each is paused while its disk is copied, for a later `rollback`."""
        for name in names:
            self.rig.signal(signal.SIGSTOP, name)
            self._keep_old([name])
            self.rig.signal(signal.SIGCONT, name)
        yield

    def _cut(self, names, chance, kind):
        mute, deafen = chance.choice([(1, 1), (1, 1), (1, 0), (0, 1)])
        for machine in (machines := {self.rig.machines[name] for name in names}):
            machine.shape(mute=mute, deafen=deafen)
        yield
        for machine in machines:
            machine.shape(mute=-mute, deafen=-deafen)

    def _blackout(self, names, chance, kind):
        rig = self.rig
        rig.signal(signal.SIGSTOP, *names)
        rig.kill(*names)
        if rig.verb == "start":
            rig.autopsy()
        yield
        for name in chance.sample(names, len(names)):
            rig.start(name)
            time.sleep(chance.uniform(0, 0.2))

    def _lose(self, names, chance, kind):
        rig = self.rig
        rig.kill(*names)
        for name in names:
            old = chance.choice(self._old[name]) if kind == "rollback" else None
            for folder in self._disk(name, rig.kit(name)):
                disks.damage(folder, chance) if kind == "damage" else shutil.rmtree(folder)
            for folder in self._disk(name, old) if old else ():
                shell(
                    f"cd '{old}' && cp -a --sparse=always --parents "
                    f"'{folder.relative_to(old)}' '{rig.kit(name)}'"
                )
            if name in rig.hospitals:
                self._lost_at[name] = time.time()
                self._hurry(name)
        yield
        rig.start(*(name for name in names if name not in rig.dismissed))

    def _rewind(self, names, chance, kind):
        """A `rollback` that does not wait for a member to vote, as the others are down."""
        yield from self._lose(names, chance, "rollback")

    def _stranded(self, names, chance, kind):
        """A hospital loses its state disk while its mirror cannot be reached, but is whole."""
        for _ in self._unmount(names, chance, kind):
            yield from self._lose(names, chance, chance.choice(LOSSES))
            time.sleep(chance.uniform(3, 9))

    def _unmount(self, names, chance, kind):
        for name in names:
            self.rig.mirror(name).rename(self.rig.mirror(name).with_suffix(".away"))
        yield
        for name in names:
            self.rig.mirror(name).with_suffix(".away").rename(self.rig.mirror(name))

    def _scratch(self, names, chance, kind):
        """Flips one bit wherever a hospital's state folder has the weights of its last snapshot."""
        self.rig.kill(*names)
        for name in names:
            disks.scratch(self.rig.state(name))
        yield
        self.rig.start(*names)

    def _fill(self, names, chance, kind):
        """Only for the `small_disks` of `Rig.launch`. Room that a node frees is taken again."""
        fillers = [self.rig.state(name).with_name("filler") for name in names]
        is_over = threading.Event()

        def keep_full():
            while not is_over.wait(0.05):
                for filler in fillers:
                    disks.fill(filler)

        for filler in fillers:
            disks.fill(filler)
        (thread := threading.Thread(target=keep_full, daemon=True)).start()
        yield
        is_over.set()
        thread.join()
        for filler in fillers:
            filler.unlink()

    def _unmirror(self, names, chance, kind):
        """A hospital whose state folder is whole loses its mirror."""
        for name in names:
            self._empty_mirror(name)
        yield

    def _empty_mirror(self, name):
        rig = self.rig

        def has_ended():
            return rig.running[name].poll() is not None

        until(lambda: has_ended() or rig.saved(name, submitted_after=self._lost_at[name]), 30, 0.5)
        if not has_ended() and rig.saved(name, submitted_after=self._lost_at[name]):
            rig.signal(signal.SIGSTOP, name)
            for folder in rig.mirror(name).iterdir():
                shutil.rmtree(folder)
            rig.signal(signal.SIGCONT, name)
            is_back = until(
                lambda: [
                    path for path in rig.mirror(name).glob("*/checkpoint-*") if not path.suffix
                ],
                40,
            )
            rig.see("C4", is_back, f"{name} writes its mirror again")
            if not is_back:  # to lose its state folder now would be beyond the fault model
                rig.dismissed.add(name)

    def _hurry(self, name):
        """A rebuild gets a fast link, or it would take as long as the training did."""
        machine, since = self.rig.machines[name], time.time()

        def restore(mbit_s):
            until(
                lambda: any(
                    self.rig.saved(name, job, since) for job in list(self.rig.record["jobs"])
                ),
                25,
                0.5,
            )
            if self.rig.is_paced:
                machine.shape(mbit_s)

        if machine.mbit_s:
            threading.Thread(target=restore, args=(machine.mbit_s,), daemon=True).start()
            machine.shape(None)

    def _disk(self, name, kit):
        """The folders on a node's state disk.

        A hospital keeps its records and its answers elsewhere.
        """
        patterns = ["nodes", "jobs/*/nodes"] if name in self.rig.hospitals else ["nodes", "jobs"]
        return [folder for pattern in patterns for folder in kit.glob(pattern)]

    def _keep_old(self, names):
        for name in names:
            if len(self._old[name]) < 3:
                kit, old = self.rig.kit(name), self.rig.home / "old" / f"{name}.{time.time_ns()}"
                old.mkdir(parents=True)
                for folder in self._disk(name, kit):
                    shell(
                        f"cd '{kit}' && cp -a --sparse=always --parents "
                        f"'{folder.relative_to(kit)}' '{old}' || true"
                    )
                self._old[name].append(old)
