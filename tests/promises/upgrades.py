"""Scenarios in which an alliance of an earlier release is upgraded in the middle of a job."""

import re
import shlex
import shutil
import time

from tests.promises import disks
from tests.promises.faults import Faults
from tests.promises.one_ledger import begin, wait_until_training
from tests.promises.repairs import wait_until_nothing_is_listed
from tests.promises.rig import MEMBERS
from tests.promises.scenarios import (
    ANY,
    BESIDE,
    answer,
    blackout,
    finish_queue,
    offer,
    states,
    storm,
    trains_again,
)
from tests.stored import releases

# All that each tells a server on another wire.
LABELS = {"0.2.0": "0.2.0", "0.3.0": "wire 15", "0.4.0": "wire 16"}


def begin_with(rig, release):
    """Builds that release from the repository's history, and gives it to every party."""
    words = releases.program_in(releases.install(releases.COMMITS[release], rig.home / "release"))
    (program := rig.home / "earlier").write_text(f'#!/bin/sh\nexec {shlex.join(words)} "$@"\n')
    program.chmod(0o755)
    rig.programs = dict.fromkeys(["operator", *rig.nodes], str(program))


def upgrade(rig, release):
    """The servers and members are killed and upgraded together, and then each hospital.

    The last hospital keeps its old program for longer than `retire_after_s`. Faults follow. A
    fourth hospital has trained all its steps by then, or no absence would count.
    """
    rig.write_job("first", [64000] * 3 + [400], 3, "retire_after_s = 45.0")
    rig.record["jobs"]["first"]["release"] = release
    begin_with(rig, release)
    rig.launch(mbit_s=2)
    strikes, chance, (*early, last, small) = Faults(rig), rig.chance, rig.hospitals
    rig.wait_for("L4", f"{small} to train all its steps", lambda: rig.saved(small) == 50)
    rig.complete_snapshot()
    strikes.strike("copy", rig.nodes, 0, chance)  # so that a disk of that release can come back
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
    said = rig.call("status", rig.dir)["out"]
    label = LABELS[release]
    is_named = re.search(f"{label}.* cannot work with the servers' release: {last}$", said, re.M)
    rig.see("U8", is_named, f"`status` does not name {last} alone under {release}: {said}")
    with strikes.holding("kill", [last], chance):
        rig.programs.pop(last)
    rig.wait_for("U2", "every hospital to train", trains_again(rig, [*early, last]))
    storm(rig, strikes, ANY, 25, orders=("snapshot", "status"))
    blackout(rig, strikes)
    rig.insist("stop", rig.dir)
    rig.finish()
    rig.check_apart("first", last)


def upgrade_queue(rig, release):
    """The power fails while a later job trains, and another waits for an answer.

    The server with the longest log loses its disk, and all nodes return upgraded. The power fails
    twice more as they convert their kits. Later, that server's machine gets back its old disks.
    """
    rig.write_job("first", [80] * 3, 3)
    begin_with(rig, release)
    rig.launch(BESIDE[:3], verb="serve")
    strikes, chance, jobs = Faults(rig), rig.chance, rig.record["jobs"]
    rig.pace(2)
    begin(rig, "a", [0, 1, 2])
    offer(rig, "b", [80] * 3)
    answer(rig, "approve", "b", 0)
    answer(rig, "decline", "b", 2)
    jobs["b"]["absent"] = ["hospital-2"]
    for job in jobs.values():
        job["release"] = release
    wait_until_training(rig, "L4", "a")
    strikes.strike("copy", rig.nodes, 0, chance)
    wait_until_nothing_is_listed(rig)
    wait_until_training(rig, "L4", "a")

    def log_length(name):
        return len(disks.log_copy(rig.state(name, "a"), rig.run_of("a"))[0])

    with strikes.holding("blackout", rig.nodes, chance):
        rig.programs = {}
        for name in rig.hospitals if release == "0.2.0" else ():  # as the changelog asks
            text = (file := rig.node_file(name)).read_text()
            file.write_text(
                text.replace("[policy]\n", "[policy]\nallow_unprotected_labels = true\n")
            )
        with rig.noting("faults", kind="wipe", nodes=[lost := max(rig.servers, key=log_length)]):
            for folder in "nodes", "jobs":
                shutil.rmtree(rig.kit(lost) / folder)
    for _ in range(2):
        time.sleep(chance.uniform(3, 15))
        strikes.strike("blackout", [*rig.servers, *MEMBERS], 0, chance)
    wait_until_training(rig, "U7", "a")
    shown, wanted = states(rig), {"first": "finished", "a": "running", "b": "waiting"}
    rig.see("U7", shown == wanted, f"after the upgrade, `jobs` shows {shown}")
    wait_until_nothing_is_listed(rig)
    strikes.strike("rollback", rig.beside(lost), 0, chance)
    wait_until_training(rig, "U7", "a")
    answer(rig, "approve", "b", 1)
    rig.insist("stop", rig.kit("operator", "a"))
    finish_queue(rig)
    rig.check_apart("a", "hospital-0")
