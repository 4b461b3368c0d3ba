"""A scenario in which a job's history is too large for the servers' disks."""

from tests.promises.faults import Faults
from tests.promises.rig import MEMBERS, SetUpError, until
from tests.promises.scenarios import blackout, trains_again


def prune_to_fit(rig):
    """A hospital comes without a mirror, and then with one. The servers must keep to the limit.

    A hospital then loses its state disk, a server has its disk damaged, and the power fails.
    """
    top, tables = "trunk_memory_mib = 1024", "[training]\nround_steps = 1"
    tables += "\n[disks]\nhistory_mib = 1024"
    rig.write_job("first", [64000] * 2, 2, top, tables, build="build_large")
    if (done := rig.provision(mirrors=True))["status"]:
        raise SetUpError(f"provision: {done['err']}")
    for name in rig.servers:
        rig.give_disk(name, 1800)
    strikes, chance = Faults(rig), rig.chance
    name = chance.choice(rig.hospitals)
    text = (path := rig.kit(name) / "config" / f"{name}.toml").read_text()
    path.write_text(text.replace(f'mirror = "{rig.mirror(name)}"', ""))
    rig.dismissed.add(name)  # as it is meant to stop
    rig.start(*MEMBERS, *rig.servers, name)
    until(lambda: rig.running[name].poll() is not None or rig.saved(name), 180, 0.5)
    said = rig.log_of(name)
    is_turned_down = rig.running[name].poll() and "This job needs up to" in said
    rig.see("C14", is_turned_down and not rig.saved(name), f"without a mirror: {said[-300:]}")
    rig.kill(name)
    rig.dismissed.remove(name)
    path.write_text(text)
    rig.start(*rig.hospitals)
    rig.wait_for(
        "C13", "the servers to prune", lambda: any(of["pruned"] for of in rig.statuses().values())
    )
    for kind, names in ("wipe", rig.hospitals), ("damage", rig.servers):
        strikes.strike(kind, [chance.choice(names)], 0, chance)
        rig.wait_for("C3", "every hospital to train", trains_again(rig, rig.hospitals))
    blackout(rig, strikes)
    rig.insist("stop", rig.dir)
    rig.finish()
