"""A scenario in which an alliance of release 0.2.0 is upgraded in the middle of its job."""

import os
import time

from tests.promises.faults import Faults
from tests.promises.rig import MEMBERS, SetUpError
from tests.promises.scenarios import ANY, blackout, storm, trains_again


def upgrade(rig):
    """The servers and members are killed and upgraded together, and then each hospital.

    The last hospital keeps its old program for longer than `retire_after_s`. Faults follow. A
    fourth hospital has trained all its steps by then, or no absence would count.
    """
    if not (earlier := os.environ.get("PROMISES_EARLIER")):
        raise SetUpError("set PROMISES_EARLIER to the `splitledger` command of release 0.2.0")
    rig.write_job("first", [64000] * 3 + [400], 3, "retire_after_s = 45.0")
    rig.record["jobs"]["first"]["is_of_earlier_release"] = True
    rig.programs = dict.fromkeys(["operator", *rig.nodes], earlier)
    rig.launch(mbit_s=2)
    strikes, chance, (*early, last, small) = Faults(rig), rig.chance, rig.hospitals
    rig.wait_for("L4", f"{small} to train all its steps", lambda: rig.saved(small) == 50)
    rig.complete_snapshot()
    strikes.strike("copy", rig.nodes, 0, chance)  # so that a disk of 0.2.0 can come back later
    for names in [*rig.servers, *MEMBERS], *([name] for name in (*early, small)):
        with strikes.holding("kill", names, chance):
            for name in "operator", *names:
                rig.programs.pop(name, None)
    rig.wait_for("U2", "the upgraded hospitals to train", trains_again(rig, early))
    since = time.time()
    time.sleep(55)
    statuses = rig.statuses().values()
    is_kept = statuses and not any(last in of["retired"] for of in statuses)
    rig.see("U3", is_kept, f"{last} is retired while its old program runs")
    rig.see("U3", not rig.saved(last, submitted_after=since), f"{last} trains on another wire")
    with strikes.holding("kill", [last], chance):
        rig.programs.pop(last)
    rig.wait_for("U2", "every hospital to train", trains_again(rig, [*early, last]))
    storm(rig, strikes, ANY, 25, orders=("snapshot", "status"))
    blackout(rig, strikes)
    rig.insist("stop", rig.dir)
    rig.finish()
    rig.check_apart("first", last)
