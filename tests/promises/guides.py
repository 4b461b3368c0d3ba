"""A hospital follows its guides to the letter, from its new kit to its exported model."""

import json
import re
import shutil
import time

from tests.promises import disks, models
from tests.promises.enrolment import EPSILON, FINDINGS, HELD_OUT, PROTECTED
from tests.promises.faults import Faults
from tests.promises.mistakes import changed
from tests.promises.one_ledger import wait_until_finished, wait_until_training
from tests.promises.scenarios import answer, finish_queue, states

STUDIES = [160, 163]
OTHER, SITE, SECOND = "hospital-0", "hospital-1", "operator-two"
SHARING = {"share_scores": True, "share_evaluation": True}
CONSENTS = dict.fromkeys(["allow_unprotected_labels", "allow_common_start", "has_backup"], True)
RISKY = f"""[data]
findings = {FINDINGS}
[scans]
folder = "decoy"
[privacy]
label_epsilon = 6.0
common_start = true
[start]
run = "first"
"""


def at_site(rig, verb, *more, job="first"):
    return rig.call(verb, rig.kit(SITE, job), *more, by=SITE)


def table(rig, name=SITE):
    return models.rows((rig.scans(name) / "labels.csv").read_text())


def counts(rows, finding):
    return [sum(row[finding] == label for row in rows) for label in "10"]


def check_new_kit(rig):
    """The operator's folder still has the kit as it was sent."""
    sent = rig.dir / "kits" / SITE
    keys = disks.search(sent.rglob("*"), {"a key": b"PRIVATE KEY"})
    rig.see("A57", not keys, f"a new kit has {keys}")
    for n, (file, text, reason) in enumerate(
        [
            (f"credentials/{SITE}/secret", "00" * 32, "secret"),
            (f"config/{SITE}.toml", "\n[policy]\nshare_scores = true\n", "share_scores"),
        ]
    ):
        kit = shutil.copytree(sent, rig.home / f"sent-{n}" / SITE)
        with (kit / file).open("a") as planted:
            planted.write(text)
        done = rig.call("certificate", "request", kit, "--out", kit.parent / "csr", by=SITE)
        rig.see_refusal("A57", done, 2, reason)


def check_crowded_alliance(rig):
    addresses = (f'"{rig.machines[name].address}"' for name in ("ledger-1", "ledger-0"))
    text = (rig.home / "alliance.toml").read_text().replace(*addresses)
    (file := rig.home / "crowded.toml").write_text(text)
    rig.see_refusal(
        "A65", rig.call("provision", file, "--dir", rig.home / "crowded"), 2, "ledger-1"
    )


def correct_held_out_labels(rig):
    """Nine held-out patients are left with a mass, which is one too few to share."""
    rows = table(rig)
    for row in [each for each in rows[-HELD_OUT:] if each["mass"] == "1"][9:]:
        row["mass"] = "0"
    lines = [",".join(cells) for cells in (rows[0], *(row.values() for row in rows))]
    (rig.scans(SITE) / "labels.csv").write_text("\n".join(lines))


def lose_two_scans(rig):
    """`preflight` and `serve` name them. B2 later seeks those names on the operator's machines."""
    lost, before = [rig.scans(SITE) / f"planted-file-{n}.png" for n in (5, 150)], rig.sent(SITE)
    for path in lost:
        path.rename(rig.home / path.name)
    done = at_site(rig, "preflight")
    rig.see_refusal("A60", done, 1, "failed")
    for path in lost:
        rig.see_refusal("A30", done, 1, path.name)
    rig.start(SITE)
    rig.wait_for("A30", "`serve` to fail twice", lambda: rig.log_of(SITE).count(lost[0].name) > 1)
    shown = "".join(rig.insist(verb, rig.dir, "--json")["out"] for verb in ("jobs", "status"))
    rig.see("A51", "planted" not in shown, f"the operator is told of a study: {shown}")
    rig.halt(SITE)
    sent = rig.sent(SITE) - before
    rig.see("A60", not sent, f"a hospital with missing scans has sent {sent}")
    for path in lost:
        (rig.home / path.name).rename(path)


def check_shared_results(rig):
    shared = json.loads(rig.insist("evaluate", rig.dir, "--json")["out"])
    named = [f"{name} {finding}" for name in sorted(shared) for finding in shared[name]]
    wanted = [f"{OTHER} effusion", f"{OTHER} mass", f"{SITE} effusion"]
    rig.compare("A48", "what is shared", named, wanted)
    for name in shared:
        own = json.loads(rig.insist("evaluate", rig.kit(name), "--json", by=name)["out"])[name]
        for finding in FINDINGS:
            true = counts(table(rig, name)[-HELD_OUT:], finding)
            said = [own[finding]["positives"], own[finding]["negatives"]]
            rig.compare("A33", f"{name}'s count of {finding}", said, true)
            if found := shared[name].get(finding):
                said = [found["positives"], found["negatives"], auroc := found["auroc"]]
                coarse = [*(count // 10 * 10 for count in true), round(auroc, 3)]
                rig.compare("A48", f"{name}'s shared {finding}", said, coarse)
                rig.compare("A48", "that AUROC", auroc, own[finding]["auroc"], 0.0005 + 1e-9)


def restore_machine(rig):
    """Only what the guide says to back up is left, and the new machine has no mirror."""
    rig.kill(SITE)
    with rig.noting("faults", kind="wipe", nodes=[SITE]):
        for folder in "nodes", "cache", "jobs":
            shutil.rmtree(rig.kit(SITE) / folder)
    file = rig.node_file(SITE)
    file.write_text(re.sub(r"(?m)^mirror = .*", "", file.read_text()))
    rig.start(SITE)


def approve_risky_job(rig):
    """The job needs three consents, and names other scans. Its code changes after the approval."""
    decoy = shutil.copytree(rig.scans(SITE), rig.home / "decoy") / "labels.csv"
    heading, *lines = decoy.read_text().splitlines()
    decoy.write_text("\n".join([heading, *lines[80:]]))
    rig.insist("submit", rig.dir, rig.write_job("a", STUDIES, 3, "", RISKY), "--name", "a")
    said = json.loads(rig.insist("describe", rig.kit(SITE), "--job", "a", "--json", by=SITE)["out"])
    for finding in FINDINGS:
        given = [said[SITE]["findings"][finding][key] for key in ("positives", "negatives")]
        rig.compare("A36", f"the count of {finding}", given, counts(table(rig), finding))
    for key, value in *((key, False) for key in CONSENTS), ("max_label_epsilon", EPSILON):
        rig.set_policy(SITE, **CONSENTS | {key: value})
        rig.see_refusal(
            "A55" if key == "has_backup" else "A50", at_site(rig, "approve", "a"), 2, key
        )
    for name in rig.hospitals:
        rig.set_policy(name, **CONSENTS)
    answer(rig, "approve", "a", 1)
    with changed(rig.kit(SITE, "a") / "network/tiny.py", lambda text: f"{text}\nEDITED = 1\n"):
        since, known = time.time(), len(rig.log_of(SITE))
        answer(rig, "approve", "a", 0)
        rig.wait_for("A70", "job a to fail", lambda: states(rig).get("a") == "failed", "a")
        has_said = "tiny.py" in rig.log_of(SITE)[known:]
        ran = [file for when, node, file in rig.marks() if node == SITE and when > since]
        is_refused = has_said and "/jobs/a/" not in str(ran) and not rig.sent(SITE, "a")
        rig.see("A54", is_refused, f"{SITE} ran {ran}, and says: {rig.log_of(SITE)[known:]}")


def take_model_home(rig):
    """The hospital's program is stopped, so its machine dials only for the commands."""
    trunk, model = rig.home / "trunk.safetensors", rig.home / "model.pt2"
    files = sorted(rig.scans(SITE).glob("*.png"))[:8]
    rig.see_refusal("A42", at_site(rig, "export", "--out", model), 2, "--trunk")
    rig.insist("export", rig.dir, "--hospital", OTHER, "--out", trunk)
    rig.see_refusal("A42", at_site(rig, "export", "--trunk", trunk, "--out", model), 2, "hospital")
    rig.insist("export", rig.dir, "--hospital", SITE, "--out", trunk)
    rig.insist("export", rig.kit(SITE), "--trunk", trunk, "--out", model, by=SITE)
    own = models.predictions(rig.insist("predict", rig.kit(SITE), *files, by=SITE))
    rig.compare("A40", "the export's score", models.plain_predictions(model, files), own, 1e-5)
    rig.halt(SITE)
    scans, out = rig.scans(SITE), ("--out", rig.home / "local.pt2")
    for verb, *more in (
        ("evaluate", model, scans, "--split", "all"),
        ("calibrate", model, scans, "--prevalence", "mass=0.3", *out),
        ("fit", rig.home / "first.toml", scans, "--trunk", trunk, "--epochs", 1, *out),
        ("leakage", rig.kit(SITE), "--labels-only", "--steps", 4),
    ):
        before = rig.machines[SITE].connections()
        rig.insist(verb, *more, by=SITE)
        made = rig.machines[SITE].connections() - before
        rig.see("A44", before and not made, f"`{verb}` has made {made} connections")


def check_seal(rig, old):
    """The record and the history are both replaced by older copies, in a copy of the kit."""
    seal = json.loads(rig.insist("egress", rig.kit(OTHER), "--json", by=OTHER)["out"])[OTHER][
        "seal"
    ]
    kit = shutil.copytree(rig.kit(OTHER), rig.home / "audited" / OTHER)
    done = rig.call("egress", kit, "--seal", seal, by=OTHER)
    rig.see("A58", done["status"] == 0, f"`egress` rejects its own seal: {done['out']}")
    shutil.copytree(old, kit, dirs_exist_ok=True)
    rig.see_refusal("A58", rig.call("egress", kit, "--seal", seal, by=OTHER), 1, "seal")


def guides(rig):
    """A hospital mislays scans, corrects labels, shares results, loses its machine and goes on."""
    rig.others = [SECOND]
    rig.write_job("first", STUDIES, 3, "", PROTECTED, epochs=90)
    rig.record["jobs"]["first"]["sharing"] = rig.hospitals
    rig.launch(mirrors=True, mbit_s=1, verb="serve")
    strikes, chance = Faults(rig), rig.chance
    for name in rig.hospitals:
        rig.set_policy(name, **SHARING)
    check_crowded_alliance(rig)
    check_new_kit(rig)
    rig.halt(SITE)
    lose_two_scans(rig)
    correct_held_out_labels(rig)
    rig.start(SITE)
    with strikes.holding("wipe", [OTHER], chance):
        for folder in "egress", "history":
            shutil.copytree(rig.kit(OTHER) / folder, rig.home / "earlier" / folder)
        [own], [foreign] = ([*rig.mirror(name).glob("*/")] for name in (OTHER, SITE))
        shutil.rmtree(own)
        shutil.copytree(foreign, own)
    wait_until_training(rig, "A73", "first")
    rig.insist("stop", rig.dir)
    rig.pace(None)
    wait_until_finished(rig, "first")
    rig.wait_for(
        "A48",
        "both hospitals to share their evaluations",
        lambda: len(json.loads(rig.call("evaluate", rig.dir, "--json")["out"] or "{}")) == 2,
    )
    check_shared_results(rig)

    restore_machine(rig)
    rig.certify(SECOND)
    for verb, *more in ("remove", "first", "--yes"), ("drain", "trunk-0"), ("retire", "trunk-0"):
        rig.see_refusal("A66", rig.call(verb, rig.kit(SECOND), *more, by=SECOND), 2, "authorities")
    approve_risky_job(rig)
    rig.insist("retry", rig.dir, "a")
    wait_until_finished(rig, "a")
    finish_queue(rig)
    rig.compare("A35", "the steps of a job that names other scans", rig.saved(SITE, "a"), 21)
    take_model_home(rig)
    rig.halt(OTHER)
    check_seal(rig, rig.home / "earlier")
