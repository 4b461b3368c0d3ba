"""Scenarios in which a fault meets a repair. Each is shaped like a bug that random faults missed.

A disk is lost as soon as the system says that it can bear that.
"""

import contextlib
import shutil
import signal
import time

from tests.promises import disks
from tests.promises.faults import Faults
from tests.promises.rig import MEMBERS, STILL_S, SetUpError, until
from tests.promises.scenarios import (
    BESIDE,
    answer,
    finish_queue,
    offer,
    states,
    trains,
    trains_again,
)


def wait_until_whole(rig):
    rig.wait_for(
        "C5", "the job to be whole", lambda: any(of["whole"] for of in rig.statuses().values())
    )


def wait_until_nothing_is_listed(rig):
    def is_clear():
        """Every server answers, and nothing waits, but for a job that lacks an answer."""
        done = rig.call("jobs", rig.dir)
        return done["status"] == 0 and not done["err"] and ": waiting for" not in done["out"]

    rig.wait_for("Q8", "`jobs` to list no repair", is_clear)


def new_servers(rig):
    """Two jobs finish on two servers. Two more are enrolled, and one of the old ones is drained.

    The other then loses its disk. When the last job has finished, a new server loses its own.
    """
    rig.write_job("first", [320, 320], 2)
    rig.launch(BESIDE[:1], verb="serve")
    offer(rig, "a", [320, 163])
    answer(rig, "approve", "a", 0, 1)
    rig.wait_for("L4", "job a to finish", lambda: states(rig).get("a") == "finished", "a")
    rig.enrol(2)
    strikes, chance, running = Faults(rig), rig.chance, rig.kit("operator", "b")
    rig.pace(2)
    offer(rig, "b", [64000, 64000])
    answer(rig, "approve", "b", 0, 1)
    rig.wait_for("L4", "job b to train", lambda: rig.saved(job="b") > 20, "b")
    if rig.insist("drain", running, "trunk-1", chance=chance)["status"] == 0:
        rig.dismissed.add("trunk-1")
        rig.kill("trunk-1")
        for folder in "nodes", "jobs":
            shutil.rmtree(rig.kit("trunk-1") / folder)
    wait_until_nothing_is_listed(rig)
    strikes.strike("wipe", BESIDE[0], 0, chance)
    since = time.time()
    rig.wait_for("L4", "job b to train on", lambda: rig.saved(None, "b", since) > 20, "b")
    rig.insist("stop", running)
    rig.wait_for("L4", "job b to finish", lambda: states(rig).get("b") == "finished", "b")
    wait_until_nothing_is_listed(rig)
    strikes.strike("wipe", [chance.choice(rig.servers[2:])], 0, chance)
    wait_until_nothing_is_listed(rig)
    finish_queue(rig)
    rig.check_apart("a", "hospital-0")


def full_disks(rig):
    """Two machines have two servers each. One server's disk is full while its neighbour repairs.

    The other machine then loses its disks. Later a hospital's disk is full, and a member's.
    """
    rig.write_job("first", [64000, 64000], 4, "lease_s = 10.0", "[training]\nround_steps = 2")
    machines = [["trunk-0", "trunk-1"], ["trunk-2", "trunk-3"]]
    rig.launch(machines, mbit_s=2, small_disks=["trunk-2", "hospital-1", "ledger-3"])
    strikes, chance = Faults(rig), rig.chance
    with strikes.holding("fill", ["trunk-2"], chance):
        since = time.time()
        rig.wait_for(
            "C10", "training beside a full disk", lambda: rig.saved(None, "first", since) > 80
        )
        strikes.strike("wipe", ["trunk-3"], 0, chance)
        wait_until_whole(rig)
        strikes.strike("wipe", machines[0], 0, chance)
    rig.wait_for("C10", "training once there is room", trains_again(rig, rig.hospitals))
    for name in "hospital-1", "ledger-3":
        with strikes.holding("fill", [name], chance):
            time.sleep(8)
            is_training = trains(rig, ["hospital-0"], time.time(), 15)
            rig.see("L3", is_training, f"hospital-0 trains while {name} is full: {rig.waits()}")
        rig.wait_for("C10", f"training once {name} has room", trains_again(rig, rig.hospitals))
    rig.insist("stop", rig.dir)
    rig.finish()


@contextlib.contextmanager
def blackout_that_damages(rig, member, late):
    """The block damages that member's disk, and the server with the longer log loses its own.

    A sound member returns `late`, so the bad disk is read.
    """
    with rig.noting("faults", kind="blackout", nodes=rig.nodes):
        rig.signal(signal.SIGSTOP, *rig.nodes)
        rig.kill(*rig.nodes)
        rig.autopsy()
    logs = rig.record["autopsies"][-1]["servers"]
    ahead = max(logs, key=lambda name: logs[name]["length"])
    with rig.noting("faults", kind="damage", nodes=[member, ahead]):
        yield
        shutil.rmtree(rig.state(ahead))
    rig.start(*(name for name in rig.nodes if name != late))
    until(trains_again(rig, rig.hospitals), 20, 0.3)
    rig.start(late)
    rig.wait_for("C7", "training to resume", trains_again(rig, rig.hospitals))


def flipped_bit(rig):
    """In each of six blackouts, one bit of a member's log flips, and a server loses its disk.

    The last two flips are early in a long log.
    """
    rig.write_job("first", [64000, 64000], 2, "lease_s = 10.0")
    rig.launch(mbit_s=8)
    for is_early in [False] * 4 + [True] * 2:
        rig.wait_for("C6", "every member to vote", lambda: all(map(rig.is_voting, MEMBERS)))
        time.sleep(10 * is_early)
        wait_until_whole(rig)
        flipped, late = rig.chance.sample(MEMBERS, 2)
        with blackout_that_damages(rig, flipped, late):
            disks.flip_kind(rig.state(flipped), rig.chance, is_early)
    rig.insist("stop", rig.dir)
    rig.finish()


def checkpoints(rig):
    """As `flipped-bit`, but every member has a checkpoint of its log, and has logged more since.

    A bit flips before it, or behind it. A log goes back to before it. Then the logs stay whole,
    and the members that return first have a damaged checkpoint, another's, and an earlier etcd's.
    """
    rig.write_job("first", [64000, 64000], 2, "lease_s = 10.0")
    rig.launch(mbit_s=2)
    chance, earlier = rig.chance, b""

    def found():
        return {name: disks.checkpoint(rig.state(name)) for name in MEMBERS}

    for how in "early bit", "late bit", "old log", "bad checkpoints":
        rig.wait_for("C6", "every member to vote", lambda: all(map(rig.is_voting, MEMBERS)))
        struck, second, third, late = chance.sample(MEMBERS, 4)
        old_log = (log := disks.raft_log(rig.state(struck))).read_bytes()
        if not until(lambda: all(found().values()), STILL_S, 0.5):
            raise SetUpError(f"the members have only the checkpoints {found()}")
        wait_until_whole(rig)
        rig.wait_for("L4", "steps behind the checkpoints", trains_again(rig, rig.hospitals))
        with blackout_that_damages(rig, struck, late):
            paths = found()
            if how == "old log":
                log.write_bytes(old_log)
            elif how == "bad checkpoints":
                (data := bytearray(paths[struck].read_bytes()))[chance.randrange(len(data))] ^= 1
                paths[struck].write_bytes(data)
                shutil.copy(paths[late], paths[second])
                paths[third].write_bytes(earlier)
            else:
                disks.flip_kind(rig.state(struck), chance, how == "early bit")
            earlier = paths[late].read_bytes()
    rig.insist("stop", rig.dir)
    rig.finish()


@contextlib.contextmanager
def stale_job_file(rig, name):
    """Meanwhile the node is expected to stop with an error."""
    right = (path := rig.kit(name) / "job.toml").read_text()
    if "epochs = 3" not in right:
        raise SetUpError(f"{path} does not give the epochs")
    path.write_text(right.replace("epochs = 3", "epochs = 1"))
    rig.dismissed.add(name)
    yield
    rig.dismissed.remove(name)
    path.write_text(right)


def stale_job(rig):
    """Servers and a hospital start with a job of fewer epochs, and then with the right one."""
    rig.write_job("first", [2400, 2400], 3, "lease_s = 10.0", epochs=3)
    rig.launch(mbit_s=1)
    strikes = Faults(rig)
    for kind, name, starts in (
        ("wipe", "trunk-2", 3),
        ("kill", "trunk-1", 1),
        ("wipe", "hospital-1", 1),
    ):
        with strikes.holding(kind, [name], rig.chance), stale_job_file(rig, name):
            for _ in range(starts):  # what it writes races with its exit
                rig.start(name)
                status = until(rig.running[name].poll, 90)
                said = rig.log_of(name).rpartition("--- started")[2]
                is_refused = status and "a different job" in said
                rig.see("R6", is_refused, f"{name} exits {status} with another job: {said[-200:]}")
                rig.kill(name)
        rig.wait_for("L4", "training with the right file", trains_again(rig, rig.hospitals))
    rig.finish()
