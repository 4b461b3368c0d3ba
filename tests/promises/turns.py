"""A scenario in which a job waits for an absent hospital, and another starts from its models."""

import time

from tests.promises import disks
from tests.promises.faults import Faults
from tests.promises.rig import until
from tests.promises.scenarios import BESIDE, answer, finish_queue, offer, states


def giving_way(rig):
    """A hospital stays away until its job has given way to another, and the power has failed.

    A third job starts from the first. In it, a hospital loses its state disk and the sealed models
    in its kit, so that only its mirror has them.
    """
    rig.write_job("first", [160, 1600], 2)
    rig.launch(BESIDE[:2], mirrors=True, mbit_s=1, verb="serve")
    strikes, chance, absent = Faults(rig), rig.chance, "hospital-1"
    with strikes.holding("kill", [absent], chance):
        offer(rig, "a", [800])
        rig.record["jobs"]["a"]["absent"] = [absent]
        answer(rig, "approve", "a", 0)
        rig.wait_for("Q12", "the first job to give way", lambda: rig.saved(job="a"))
        rig.record["jobs"]["first"]["gave_way_at"] = time.time()
        shown = states(rig)
        rig.see("Q12", shown.get("first") == "waiting", f"`jobs` shows {shown} as job a trains")
        strikes.strike("blackout", [name for name in rig.nodes if name != absent], 1, chance)
    rig.pace(4)
    rig.wait_for("Q12", "the first job to finish", lambda: states(rig).get("first") == "finished")
    rig.see("L13", rig.saved(absent) == 200, f"{absent} has saved {rig.saved(absent)} of 200 steps")

    def has_both_copies(name):
        own, mirrored = disks.sealed_models(rig.kit(name), rig.mirror(name), rig.run_of("first"))
        return own and own == mirrored

    for name in rig.hospitals:
        has_both = until(lambda name=name: has_both_copies(name), 60, 0.5)
        rig.see("Q13", has_both, f"{name}'s kit and mirror do not have the same sealed model")
    rig.pace(2)
    offer(rig, "b", [1600, 1600], '[start]\nrun = "first"')
    answer(rig, "approve", "b", 0, 1)
    name = chance.choice(rig.hospitals)
    rig.wait_for("L4", "job b to train", lambda: rig.saved(name, "b") > 20, "b")
    with strikes.holding("wipe", [name], chance):
        disks.lose_models(rig.kit(name))
    rig.wait_for("Q13", f"{name} to finish job b", lambda: rig.saved(name, "b") == 200, "b")
    finish_queue(rig)
