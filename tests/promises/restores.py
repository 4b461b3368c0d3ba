"""The runbook's backup and restore of all servers, and the routine commands after it."""

import json
import shutil
import time

from tests.promises import disks
from tests.promises.enrolment import EPSILON, FINDINGS, PROTECTED
from tests.promises.faults import Faults
from tests.promises.one_ledger import wait_until_finished, wait_until_training
from tests.promises.repairs import wait_until_nothing_is_listed
from tests.promises.rig import MEMBERS, shell
from tests.promises.scenarios import answer, finish_queue, offer, states

STUDIES = [400, 403]
SECOND = "operator-two"


def back_up(rig):
    """Returns the number of the backup's snapshot, and what each hospital had been told."""
    core = [*rig.servers, *MEMBERS]
    rig.insist("pause", rig.dir)
    number = rig.complete_snapshot()
    rig.halt(*core)
    (rig.home / "backup").mkdir()
    for name in core:
        shell(f"cp -a --sparse=always '{rig.kit(name)}' '{rig.home}/backup/'")
    rig.read()
    told = {name: list(rig.told["first", name]) for name in rig.hospitals}
    rig.start(*core)
    rig.insist("resume", rig.dir)
    return number, told


def restore_kits(rig, since):
    """What the servers have said since the backup is lost with them, and binds them no longer."""
    core, job = [*rig.servers, *MEMBERS], rig.record["jobs"]["first"]
    with rig.noting("faults", kind="restore", nodes=core):
        rig.kill(*core)
        for name in core:
            shutil.rmtree(rig.kit(name))
            (rig.home / "backup" / name).rename(rig.kit(name))
    job["complete"] = [each for each in job["complete"] if each["time"] < since]
    job["undone"] = [since, time.time()]
    rig.start(*core)


def rewind(rig, name, number, told):
    """From here on, the hospital is held to its steps in the backup and to its new history."""
    rig.halt(name)
    before = disks.digests(rig.state(name).glob("snapshots/*"))
    with rig.new_history(name, told) as old:
        rig.insist("rewind", rig.kit(name), "--snapshot", number, by=name, chance=rig.chance)
    kept = [path.read_bytes() for path in rig.kit(name).glob(f"**/rewound-*/**/{name}.jsonl")]
    rig.see("U6", any(each.startswith(old) for each in kept), f"`rewind` lost {name}'s history")
    after = disks.digests(rig.state(name).glob("**/snapshots/*"))
    rig.compare("A71", "what `rewind` keeps", [each for each in before if each in after], before)
    rig.start(name)


def restore(rig):
    """All servers go back to a backup, and the hospitals rewind. The routine commands follow.

    Between the backup and the restore, the job trains, and a hospital declines another job.
    """
    rig.others = [SECOND]
    rig.write_job("first", STUDIES, 4, "", f"{PROTECTED}[training]\nround_steps = 4", epochs=200)
    rig.launch(mirrors=True, mbit_s=4, verb="serve")
    rig.certify(SECOND)
    strikes, chance, jobs = Faults(rig), rig.chance, rig.record["jobs"]
    offer(rig, "b", STUDIES, PROTECTED)
    answer(rig, "approve", "b", 1)
    number, told = back_up(rig)
    since = time.time()
    wait_until_training(rig, "L4", "first")
    rig.complete_snapshot()  # whose number is used again
    answer(rig, "decline", "b", 1)
    jobs["b"]["absent"] = ["hospital-1"]

    restore_kits(rig, since)
    rig.wait_for("U6", "the job to fail", lambda: states(rig).get("first") == "failed")
    for name in rig.hospitals:
        rig.see("U6", "a log that differs" in rig.log_of(name), f"{name} says nothing of the loss")
        rewind(rig, name, number, told[name])
    rig.insist("retry", rig.dir, "first")
    rig.insist("resume", rig.dir)
    wait_until_training(rig, "U6", "first")

    rig.insist("certificate", "revoke", rig.dir, SECOND)
    status = rig.call("pause", rig.kit(SECOND), by=SECOND, killed_after_s=15)["status"]
    rig.see("X9", status != 0, "`pause` succeeds with a revoked operator's key")
    wait_until_training(rig, "U6", "first")
    with rig.noting("faults", kind="wipe", nodes=(lost := chance.sample(MEMBERS, 3))):
        rig.kill(*lost)
        for name in lost:
            shutil.rmtree(rig.state(name))
        rig.start(*lost)
    time.sleep(10)  # `recover` changes nothing until a node has reported the loss
    rig.insist("recover", rig.dir)
    wait_until_training(rig, "C9", "first")
    rig.insist("prune", rig.dir, "--snapshot", rig.complete_snapshot(), "--yes")
    strikes.strike("wipe", [chance.choice(rig.hospitals)], 0, chance)
    wait_until_training(rig, "C3", "first")
    rig.insist("drain", rig.dir, drained := chance.choice(rig.servers[2:]))
    rig.dismissed.add(drained)
    rig.insist("stop", rig.dir)
    rig.pace(None)
    wait_until_finished(rig, "first")

    path = rig.write_job("a", STUDIES, 3, "", f'{PROTECTED}[start]\nrun = "first"')
    rig.insist("submit", rig.dir, path, "--name", "a")
    answer(rig, "approve", "b", 0)
    answer(rig, "approve", "a", 0, 1)
    wait_until_finished(rig, "b")
    wait_until_finished(rig, "a")
    sent = rig.sent("hospital-1", "b")
    rig.see("Q4", not sent, f"hospital-1 sent {sent} in a job that it declined after the backup")
    for name, count in ("hospital-0", 3), ("hospital-1", 2):
        spent = json.loads(rig.must("spent", rig.kit(name), "--json", by=name)["out"])
        is_true = spent == dict.fromkeys(FINDINGS, count * EPSILON)
        rig.see("A53", is_true, f"{name} has trained in {count} jobs, and `spent` says {spent}")
    wait_until_nothing_is_listed(rig)

    def files_of_b():
        return [files for name in rig.servers if (files := disks.snapshots(rig.state(name, "b")))]

    before = files_of_b()
    rig.call("remove", rig.dir, "b")
    rig.see("A67", before and files_of_b() == before, "`remove` deletes files without `--yes`")
    rig.insist("remove", rig.dir, "b", "--yes")
    jobs["b"]["is_removed"] = True
    rig.wait_for("A67", "the servers to delete job b", lambda: not files_of_b())
    finish_queue(rig)
    done = rig.call("verify", rig.kit("hospital-1"), "--history-lost", by="hospital-1")
    rig.see("U6", done["status"] == 3, f"`verify` exits {done['status']}: {done['out']}")
    rig.check_apart("first", None, is_pruned=True)
    rig.check_apart("a", "hospital-0")
