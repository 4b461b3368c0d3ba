"""Scenarios in which a whole zone is destroyed while the hospitals train.

A zone has two trunk machines, so replicas that were only counted by machine could be lost with it.
"""

import contextlib
import signal
import time

from tests.promises.faults import Faults
from tests.promises.repairs import wait_until_whole
from tests.promises.rig import MEMBERS, until
from tests.promises.scenarios import trains_again
from tests.promises.slowness import coordinator

FOUR = {
    "north": ["trunk-0", "trunk-1", "ledger-0"],
    "south": ["trunk-2", "trunk-3", "ledger-1"],
    "west": ["trunk-4", "trunk-5", "ledger-2"],
    "office": ["ledger-3"],
}
THREE = {"north": [*FOUR["north"], "ledger-3"], "south": FOUR["south"], "west": FOUR["west"]}


def launch(rig, zones):
    rig.zones = zones
    rig.write_job("first", [64000] * 3, 6)
    rig.launch(mbit_s=2)
    rig.wait_for("C6", "every member to vote", lambda: all(map(rig.is_voting, MEMBERS)))
    rig.complete_snapshot()
    return Faults(rig)


def examine(rig, whole_at=0):
    """Reads every disk at one moment, while the nodes are paused."""
    with rig.noting("faults", kind="pause", nodes=rig.nodes):
        rig.signal(signal.SIGSTOP, *rig.nodes)
        rig.autopsy(whole_at)
        rig.signal(signal.SIGCONT, *rig.nodes)


def examine_once_whole(rig):
    wait_until_whole(rig)
    examine(rig, time.time())
    train_on(rig, "L4")


def train_on(rig, promise):
    since = time.time()
    rig.wait_for(
        promise,
        "every hospital to save ten steps",
        lambda: all(rig.saved(name, submitted_after=since) >= 10 for name in rig.hospitals),
    )


def lost_zone(rig):
    """The coordinator's zone is destroyed, and rebuilt. Another is then destroyed for good."""
    strikes = launch(rig, FOUR)
    examine_once_whole(rig)
    first = rig.record["zones"][coordinator(rig)]
    second = rig.chance.choice([zone for zone in THREE if zone != first])
    for zone in first, second:
        with contextlib.ExitStack() as fault:
            with rig.noting("stalls", kind="destroy", nodes=FOUR[zone], promise="Z3"):
                fault.enter_context(strikes.holding("destroy", FOUR[zone], rig.chance))
                time.sleep(20)
            examine(rig)
            train_on(rig, "Z2")
            rig.complete_snapshot()
            servers = [name for name in FOUR[zone] if name in rig.servers]
            for name in servers if zone == second else ():
                rig.insist("retire", rig.dir, name, chance=rig.chance)
                rig.dismissed.add(name)
        examine_once_whole(rig)
    spare, last = FOUR[first][:2]
    rig.insist("drain", rig.dir, spare)
    rig.dismissed.add(spare)
    for verb in "drain", "retire":  # two machines would remain, but only one zone
        status = rig.call(verb, rig.dir, last)["status"]
        rig.see("Z6", status in (1, 2), f"`{verb}` of a second zone's last server exits {status}")
    rig.insist("stop", rig.dir)
    rig.finish()
    rig.check_apart("first", "hospital-0")


def two_members(rig):
    """A zone with two members is destroyed, twice. The second time, the others lose power too.

    One of their members then returns late, so the ledger could start from two empty disks and one.
    """
    strikes, chance, north = launch(rig, THREE), rig.chance, THREE["north"]
    examine_once_whole(rig)
    with strikes.holding("destroy", north, chance), rig.noting("outages", kind="two members"):
        time.sleep(8)
        examine(rig)
    train_on(rig, "Z2")
    rig.snapshot()
    examine_once_whole(rig)
    behind, late = chance.sample(["ledger-1", "ledger-2"], 2)
    rig.signal(signal.SIGSTOP, behind)  # so only `late` will have the end of the log
    train_on(rig, "L3")
    others = [name for name in rig.nodes if name not in north]

    def return_late():
        until(trains_again(rig, rig.hospitals), 20, 0.3)
        rig.start(late)

    with strikes.holding("destroy", north, chance):
        with rig.noting("faults", kind="blackout", nodes=others):
            rig.kill(*others)
            rig.autopsy()
        rig.start(*(name for name in others if name != late))
        strikes.aside(return_late)
    strikes.join()
    train_on(rig, "Z2")
    rig.insist("stop", rig.dir)
    rig.finish()
    rig.check_apart("first", "hospital-1")


def late_zones(rig):
    """Zones are named during a job. One is destroyed as soon as the job is called whole."""
    strikes = launch(rig, {})
    train_on(rig, "L4")
    rig.name_zones(FOUR)
    for name in rig.chance.sample([*rig.servers, *MEMBERS], len(rig.servers) + len(MEMBERS)):
        strikes.strike("kill", [name], 0, rig.chance)
        rig.wait_for(
            "Z5",
            f"{name} to return with the zones",
            lambda name=name: (
                rig.is_voting(name)
                if name in MEMBERS
                else rig.statuses().get(name, {}).get("ready")
            ),
        )
    examine_once_whole(rig)
    with strikes.holding("destroy", FOUR[rig.chance.choice([*THREE])], rig.chance):
        train_on(rig, "Z5")
        examine(rig)
    rig.insist("stop", rig.dir)
    rig.finish()
