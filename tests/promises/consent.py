"""Scenarios in which consent is withheld, or is taken back while a machine misses the news."""

import shutil
import time

from tests.promises import disks
from tests.promises.faults import Faults
from tests.promises.repairs import wait_until_nothing_is_listed
from tests.promises.rig import MEMBERS, SetUpError, Stuck, until
from tests.promises.scenarios import BESIDE, answer, finish_queue, offer, states, trains_again

THIEF = "operator-two"


def renew(rig, name):
    """The node gets a new key, and the old one is revoked."""
    rig.certify(name)
    rig.insist("certificate", "revoke", rig.dir, name, "--keep-newest")


def steal(rig, strikes, stolen):
    """The thief's commands run side by side, each with a kit that knows of no revocation."""

    def give(promise, verb, *more):
        kit = shutil.copytree(stolen, rig.home / f"stolen-{time.time_ns()}-{verb}")
        status = rig.call(verb, kit, *more, by=THIEF, killed_after_s=12)["status"]
        rig.see(promise, status != 0, f"`{verb}` succeeds with a revoked operator's key")

    strikes.aside(give, "Q6", "remove", "first", "--yes")
    strikes.aside(give, "Q7", "cancel", "b")
    strikes.join()


def revoked_keys(rig):
    """A second operator offers a job that finishes. Its key is revoked while a server is down.

    That server returns alone, and the thief gives orders. While the next job trains, every
    server's key is replaced and revoked. Disks are then lost, and a job starts from an old one.
    """
    rig.others = [THIEF]
    rig.write_job("first", [160, 160], 3)
    rig.launch(BESIDE[:3], verb="serve")
    strikes, chance = Faults(rig), rig.chance
    path = rig.write_job("a", [160, 163], 3)
    rig.insist("submit", rig.kit(THIEF), path, "--name", "a", by=THIEF)
    rig.insist("jobs", rig.dir, "a")  # which gives the first operator the job's folder
    answer(rig, "approve", "a", 0, 1)
    rig.wait_for("L4", "job a to finish", lambda: states(rig).get("a") == "finished", "a")
    offer(rig, "b", [64000, 64000])
    stolen = shutil.copytree(rig.kit(THIEF), rig.home / "stolen")
    late, *others = chance.sample(rig.servers, 3)
    with strikes.holding("kill", [late], chance):
        lists = disks.revocation_lists(rig.kit(late))
        rig.insist("certificate", "revoke", rig.dir, THIEF)
        for file, text in lists.items():  # `revoke` cannot reach the kit on a machine that is off
            file.write_bytes(text)
        rig.kill(*others)
    for _ in range(2):
        time.sleep(4)
        steal(rig, strikes, stolen)
    rig.start(*others)
    steal(rig, strikes, stolen)
    if not rig.see(
        "Q7", states(rig).get("b") != "failed", "a revoked operator has cancelled job b"
    ):
        raise Stuck
    rig.pace(2)
    answer(rig, "approve", "b", 0, 1)
    rig.wait_for("Q7", "job b to train", lambda: rig.saved(job="b") > 20, "b")
    for name in rig.servers:
        renew(rig, name)
    since = time.time()
    rig.wait_for("L4", "training with new keys", lambda: rig.saved(None, "b", since) > 20, "b")
    wait_until_nothing_is_listed(rig)
    strikes.strike("wipe", [*chance.choice(BESIDE[:3]), "hospital-0"], 0, chance)
    strikes.strike("blackout", rig.nodes, 0, chance)
    since = time.time()
    rig.wait_for("C7", "job b to train on", lambda: rig.saved("hospital-0", "b", since), "b")
    rig.insist("stop", rig.kit("operator", "b"))
    offer(rig, "c", [160, 160], '[start]\nrun = "a"')
    answer(rig, "approve", "c", 0, 1)
    finish_queue(rig)
    rig.check_apart("a", "hospital-0")


def old_consent(rig):
    """A hospital approves a job, and declines it while two of four trunk machines are down.

    Those two return when the others fail, and the hospital returns with its kit from before.
    """
    rig.write_job("first", [160, 160], 4)
    rig.launch(verb="serve")
    strikes, chance, site = Faults(rig), rig.chance, "hospital-0"
    rig.wait_for("L4", "the first job to finish", lambda: states(rig).get("first") == "finished")
    offer(rig, "a", [1600, 1600])
    rig.record["jobs"]["a"]["absent"] = [site]
    answer(rig, "approve", "a", 0)
    told = chance.sample(rig.servers, 2)
    untold = [name for name in rig.servers if name not in told]
    records = shutil.ignore_patterns("history", "egress")  # which are on another disk
    with strikes.holding("kill", [*untold, *MEMBERS, *rig.hospitals], chance):
        backup = shutil.copytree(rig.kit(site), rig.home / "backup", ignore=records)
        answer(rig, "decline", "a", 0)
        rig.kill(*told)
        with rig.noting("faults", kind="rollback", nodes=[site]):
            disks.restore(rig.kit(site), backup, ("history", "egress"))
    answer(rig, "approve", "a", 1)
    until(lambda: rig.saved(site, "a"), 45)
    rig.start(*told)
    finish_queue(rig)
    sent = rig.copies["a", site, "egress"].count(b" Activations ")
    rig.see("Q4", not sent, f"{site} has sent {sent} batches to a job that it had declined")


def switch_on(path, key):
    if f"{key} = false" not in (text := path.read_text()):
        raise SetUpError(f"{path} has no `{key} = false`")
    path.write_text(text.replace(f"{key} = false", f"{key} = true"))


def no_consent(rig):
    """A hospital has not accepted unprotected labels. None has a mirror, or accepts pruning.

    They give their consent one after the other, while nodes restart and lose disks.
    """
    rig.write_job("first", [64000, 64000], 3, "", "[training]\nround_steps = 4")
    if (done := rig.provision())["status"]:
        raise SetUpError(f"provision: {done['err']}")
    strikes, chance, site = Faults(rig), rig.chance, "hospital-1"
    (rig.kit(site) / "credentials" / site / "trial").unlink()  # so it is like a real site
    rig.pace(2)
    rig.dismissed.add(site)
    rig.start(*rig.nodes)
    rig.wait_for("L4", "the other hospital to train", trains_again(rig, ["hospital-0"]))
    for _ in range(2):  # a start that was refused must not count as consent
        status = until(rig.running[site].poll, 90)
        said = rig.log_of(site).rpartition("--- started")[2]
        rig.kill(site)
        rig.read()
        egress = rig.copies["first", site, "egress"]
        sent = egress.count(b" Activations ") + egress.count(b" FeatureGradient ")
        is_refused = status and "allow_unprotected_labels" in said and not sent
        rig.see("B10", is_refused, f"{site} sent {sent} tensors, and exits {status}: {said[-200:]}")
        rig.start(site)
    rig.kill(site)
    switch_on(rig.kit(site) / "config" / f"{site}.toml", "allow_unprotected_labels")
    rig.dismissed.remove(site)
    rig.start(site)
    rig.wait_for("B10", "training once it is accepted", trains_again(rig, rig.hospitals))
    number = rig.complete_snapshot()
    for name in rig.hospitals:
        done = rig.call("prune", rig.dir, "--snapshot", number, "--yes")
        strikes.strike("wipe", [name], 0, chance)  # which only the whole history can repair
        rig.wait_for("P11", f"{name} to rebuild", trains_again(rig, [name]))
        logs = [disks.log_copy(rig.state(each), rig.run_of("first"))[1] for each in rig.servers]
        is_pruned = any(entry["kind"] == "Prune" for entries in logs for entry in entries)
        is_refused = done["status"] and name in done["err"] and not is_pruned
        rig.see("P11", is_refused, f"without {name}, `prune` exits {done['status']}: {done['err']}")
        with strikes.holding("kill", [name], chance):
            switch_on(rig.kit(name) / "config" / f"{name}.toml", "allow_pruning_without_mirror")
        rig.wait_for("L4", "training to resume", trains_again(rig, rig.hospitals))
    rig.insist("prune", rig.dir, "--snapshot", number, "--yes")
    rig.wait_for(
        "P11", "the servers to prune", lambda: any(of["pruned"] for of in rig.statuses().values())
    )
    rig.insist("stop", rig.dir)
    rig.finish()
