"""Scenarios at peak load. No link is paced, so every fault meets payloads, commits and rounds."""

import time

from tests.promises import disks
from tests.promises.faults import Faults
from tests.promises.long_links import PAYLOAD_BYTES, server_with_lanes
from tests.promises.repairs import wait_until_whole
from tests.promises.rig import MEMBERS, SetUpError, until
from tests.promises.scenarios import blackout, storm, trains_again
from tests.promises.slowness import coordinator

TEARS = {
    "tear hospital": 10,
    "tear server": 10,
    "reboot hospital": 1,
    "reboot server": 2,
    "kill hospital": 1,
    "kill server": 1,
    "kill member": 1,
    "pause hospital": 2,
    "pause server": 2,
    "pause member": 1,
    "cut hospital": 2,
    "cut server": 2,
}
FEWEST_GROUPS = 20
SHORT_EPOCHS = 120
_SHARED = "[training]\nround_steps = 32"


def launch(rig, servers, build, top, tables=""):
    rig.write_job("first", [32000, 16000, 12000, 12003], servers, top, tables, build=build)
    rig.record["jobs"]["first"]["cut_bytes"] = PAYLOAD_BYTES
    rig.launch()
    return Faults(rig), rig.chance


def recover(rig, when):
    rig.wait_for("L4", f"every hospital to train {when}", trains_again(rig, rig.hospitals))


def torn(rig):
    """Lanes are reset, and nodes fail, while four hospitals send pieces as fast as they can."""
    strikes, chance = launch(rig, 2, "build_wide", "lease_s = 6.0")
    for name in rig.servers:  # every step needs both, so each hospital meets the one that is back
        strikes.strike("reboot", [name], 0, chance)
        recover(rig, f"after {name} has rebooted")
    storm(rig, strikes, TEARS, 40, apart_s=0.7, orders=("status",))
    recover(rig, "after the storm")
    for name in rig.hospitals:
        rig.see("L12", server_with_lanes(rig, name), f"{name} uses no lanes after the storm")
    blackout(rig, strikes)
    rig.insist("stop", rig.dir)
    rig.finish()


def torn_tiles(rig):
    """The same for the stand-in, whose payloads leave while they are being made.

    Its first layers begin on what has come, in rooms that pass from one hospital to the next.
    """
    rig.write_job("first", [64000, 32000, 32003], 3, "lease_s = 10.0", is_small=False)
    rig.launch()
    strikes = Faults(rig)
    storm(
        rig, strikes, TEARS | {"tear hospital": 25, "tear server": 25}, 50, 0.7, orders=["status"]
    )
    recover(rig, "after the storm")
    if not all(
        b" ActivationsPart " in rig.copies["first", each, "egress"] for each in rig.hospitals
    ):
        raise SetUpError("a hospital's activations have never left in parts")
    blackout(rig, strikes)
    rig.insist("stop", rig.dir)
    rig.finish()


def logged(rig):
    copies = (disks.log_copy(rig.state(name), rig.run_of("first")) for name in rig.servers)
    return max(copies, key=lambda copy: len(copy[0]))[1]


def sealed_groups(rig):
    return {each["at"] for each in logged(rig) if each.get("prepared_at")}


def grouping_server(rig):
    """Returns a server as soon as the log shows a new group of its steps."""
    since = logged(rig)[-1]["at"]

    def found():
        new = (each for each in logged(rig) if each["at"] > since and each.get("group"))
        return next((each["server"] for each in new), None)

    return until(found, 20, 0.05) or rig.chance.choice(rig.servers)


def groups(rig):
    """Steps share sums. Servers fail in mid-group, and the coordinator in mid-round."""
    strikes, chance = launch(
        rig, 3, "build_heavy", "lease_s = 8.0\ntrunk_memory_mib = 1024", _SHARED
    )
    for kind, for_s in ("kill", 1), ("pause", 9), ("wipe", 0), ("cut", 4):
        for choose in grouping_server, coordinator:
            wait_until_whole(rig)  # so any server may lose its disk
            name = choose(rig)
            time.sleep(chance.uniform(0, 0.2))
            strikes.strike(kind, [name], for_s, chance)
            recover(rig, f"after `{kind}` of {name}")
    wait_until_whole(rig)
    hospitals = {kind: weight for kind, weight in TEARS.items() if "hospital" in kind}
    storm(rig, strikes, hospitals | {"pause member": 3}, 15, 1.0, orders=("snapshot",))
    for _ in range(2):
        grouping_server(rig)
        blackout(rig, strikes)
    rig.insist("stop", rig.dir)
    rig.finish()
    if (count := len(sealed_groups(rig))) < FEWEST_GROUPS:
        raise SetUpError(f"only {count} groups were sealed")


def short_epochs(rig):
    """A job keeps its best epoch. Each epoch is one step, so one write to the ledger ends several.

    Slow members make those writes longer. Servers fail, and the hospital loses its disk.
    """
    tables = "[data]\nheld_out = 32\n[training]\nkeep_best = true"
    rig.write_job("first", [8], 3, "lease_s = 10.0", tables, epochs=SHORT_EPOCHS)
    rig.launch(mbit_s=4)
    strikes, chance, site = Faults(rig), rig.chance, rig.hospitals[0]
    for turn, (kind, names) in enumerate(
        [
            ("slow", MEMBERS),
            ("kill", [chance.choice(rig.servers)]),
            ("wipe", [site]),
            ("slow", rig.servers),
            ("wipe", strikes.fragile),
            ("blackout", rig.nodes),
        ],
        1,
    ):
        rig.wait_for("L4", "more epochs", lambda turn=turn: rig.saved() > turn * SHORT_EPOCHS / 8)
        strikes.strike(kind, names, 4 * (kind == "slow"), chance)
    rig.finish()
    entries, epochs = logged(rig), [*range(1, SHORT_EPOCHS + 1)]
    writes = [each["at"] for each in entries if each["kind"] == "Seal"]
    if len({*writes}) == len(writes):
        raise SetUpError("no write has ended two epochs")
    kept = sorted({each["updates"] for each in disks.snapshots(rig.state(site)).values()})
    rig.compare("N9", "the epochs that have a snapshot", kept, epochs)
    scored = sorted({each["epochs"] for each in entries if each["kind"] == "Score"} - {0})
    rig.compare("N9", "the epochs that have a score", scored, epochs)
