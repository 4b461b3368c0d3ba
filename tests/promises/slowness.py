"""Scenarios that time the hospitals while a server or a member is slow, or the coordinator dies."""

import contextlib
import itertools
import time

import numpy

from tests.promises import disks
from tests.promises.faults import Faults
from tests.promises.repairs import wait_until_whole
from tests.promises.rig import MEMBERS, SetUpError, until
from tests.promises.scenarios import trains_again


def coordinator(rig):
    def named():
        return {of["coordinator"] for of in rig.statuses().values()}

    if not (found := until(lambda: len(names := named()) == 1 and names.pop(), 60, 0.5)):
        raise SetUpError(f"the servers name no one coordinator: {named()}")
    return found


def timed(rig, strikes, promise, kind, names, for_s):
    """Strikes those nodes. The gaps are timed from the fault's start, and 6 s beyond its end."""
    with rig.noting("stalls", kind=kind, nodes=names, promise=promise):
        strikes.strike(kind, names, for_s, rig.chance)
        time.sleep(6)
    rig.wait_for("L4", "every hospital to train", trains_again(rig, rig.hospitals))


def slow_nodes(rig):
    """One node after another is slow, or has a thin link. Then several are slow at once."""
    rig.write_job("first", [64000] * 3, 4)
    rig.launch(mbit_s=2)
    strikes, chance = Faults(rig), rig.chance
    rig.wait_for("C6", "every member to vote", lambda: all(map(rig.is_voting, MEMBERS)))
    for kind in "slow", "thin":
        timed(rig, strikes, "L9", kind, [coordinator(rig)], 12)
        others = sorted({*rig.servers} - {coordinator(rig)})
        timed(rig, strikes, "L9", kind, [chance.choice(others)], 12)
    for name in MEMBERS:  # so one of them is the leader
        timed(rig, strikes, "L9", "slow", [name], 6)
    timed(rig, strikes, "L1", "slow", [chance.choice(rig.hospitals)], 8)
    several = [*chance.sample(rig.servers, 2), *chance.sample(MEMBERS, 2), "hospital-0"]
    with strikes.holding("slow", several, chance):
        rig.snapshot()
        strikes.strike("pause", [name for name in rig.servers if name not in several], 3, chance)
    rig.insist("stop", rig.dir)
    rig.finish()


@contextlib.contextmanager
def cut_between(rig, ones, others, is_one_way=False):
    """Only the links between those two groups of nodes lose their packets."""
    pairs = [
        *itertools.product(ones, others),
        *itertools.product(others, () if is_one_way else ones),
    ]
    with rig.noting("faults", kind="partial cut", nodes=[*ones, *others]):
        for sender, receiver in pairs:
            rig.machines[sender].lose_packets_to(rig.machines[receiver], True)
        yield
        for sender, receiver in pairs:
            rig.machines[sender].lose_packets_to(rig.machines[receiver], False)


def partial_cuts(rig):
    """Single links are cut, and then servers are slow. Each fault is compared with a calm time."""
    rig.write_job("first", [64000] * 3, 4)
    rig.launch(mbit_s=2)
    strikes, chance = Faults(rig), rig.chance
    rig.wait_for("C6", "every member to vote", lambda: all(map(rig.is_voting, MEMBERS)))

    def roles():
        head = coordinator(rig)
        return [head, *chance.sample(sorted({*rig.servers} - {head}), 3)]

    @contextlib.contextmanager
    def compared(promise, kind, names, fault):
        with rig.noting("stalls", kind="nothing", nodes=[]):
            time.sleep(8)
        with rig.noting("stalls", kind=kind, nodes=names, promise=promise) as noted:
            with fault:
                time.sleep(15)
                noted["healed"] = time.time()
                yield
            time.sleep(6)
        rig.wait_for("L4", "every hospital to train", trains_again(rig, rig.hospitals))

    def cut(kind, ones, others, is_one_way=False):
        with compared("L17", kind, [*ones, *others], cut_between(rig, ones, others, is_one_way)):
            pass

    cut("a cut beside the coordinator", (names := roles())[:1], names[1:2])
    cut("a one-way cut to the coordinator", (names := roles())[1:2], names[:1], is_one_way=True)
    cut("a split into two pairs", (names := roles())[:2], names[2:])
    cut("a cut from the ledger", roles()[:1], MEMBERS)
    for n in 0, 2:  # so one of them is the leader
        cut("a cut between members", [MEMBERS[n]], [MEMBERS[n + 1]])
    for n in 0, 1:
        names = [name := roles()[n]]
        with compared("L9", "slow", names, strikes.holding("slow", names, chance)):
            said = rig.call("status", rig.dir)["out"]
            rig.see("L19", f"{name} is slow" in said, f"`status` does not name {name}: {said}")
    rig.insist("stop", rig.dir)
    rig.finish()


def standby(rig):
    """A large trunk has a frozen layer. Its coordinator is killed, destroyed and paused."""
    rig.write_job(
        "first",
        [64000] * 2,
        4,
        "trunk_memory_mib = 1024",
        "[training]\nround_steps = 4",
        build="build_large",
    )
    rig.launch(mbit_s=0.5)
    strikes = Faults(rig)
    for kind in "kill", "destroy", "pause":
        time.sleep(8)  # for more than 32 MiB of sums
        rig.snapshot()
        wait_until_whole(rig)
        timed(rig, strikes, "L10", kind, [coordinator(rig)], 8)
    rig.insist("stop", rig.dir)
    rig.finish()
    for name in rig.servers:
        for path in rig.state(name).glob("snapshots/*.safetensors"):
            frozen = disks.weights(path).get("trunk.frozen.weight")
            is_kept = numpy.array_equal(frozen, numpy.eye(512).ravel())
            rig.see("N7", is_kept, f"{name}'s {path.name} lacks the frozen layer as it was built")
