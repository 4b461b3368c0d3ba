"""A scenario in which the checker scores the models itself, and sees what they train on."""

import csv
import functools
import itertools
import json
import re
import shutil
import time

import numpy
from PIL import Image

from tests.promises import disks, models
from tests.promises.enrolment import FINDINGS
from tests.promises.mistakes import changed
from tests.promises.rig import COMMAND, SetUpError

PICTURES, EPOCHS = 800, 12
SIGN = [11, 222, 33, 244]  # the first pixels of every picture. The next two give its number.

# It notes each picture that it trains on.
NETWORK = f"""
import os
from torch import nn
from splitledger import SplitNetwork


class Bottom(nn.Linear):
    def forward(self, scans):
        if self.training and not scans.is_meta and type(scans).__name__ == "Tensor":
            rows = ((scans.flatten(1)[:, :6] + 2) * 255 / 4).round().tolist()
            seen = [int(row[4] * 256 + row[5]) for row in rows if row[:4] == {SIGN}]
            with open(os.environ["PROMISES_MARKS"] + ".trained", "a") as marks:
                marks.write("".join(f"{{number}}\\n" for number in seen))
        return super().forward(scans.flatten(1)).relu()


def build(setting):
    return SplitNetwork(bottom=Bottom(256, 16), trunk=nn.Linear(16, 8),
                        head=nn.Linear(8, setting.findings), input_shape=(1, 16, 16))
"""


class Studies:
    """Each patient has two pictures. hospital-1 says which to hold out, and hospital-0 does not."""

    def __init__(self, rig):
        self.pixels = numpy.random.default_rng(rig.record["seed"])
        self.pictures, self.labels, self.rows = {}, {}, {name: [] for name in rig.hospitals}
        self.marked, self.sites = set(), rig.home / "sites"

    def add(self, name, number):
        labels = self.labels[number] = self.pixels.integers(0, 2, len(FINDINGS))
        picture = self.pictures[number] = self.pixels.integers(0, 200, (16, 16), dtype="uint8")
        picture[4:8] += numpy.uint8(20 * labels[0])
        picture[10:14] += numpy.uint8(12 * labels[1])
        picture[0, :6] = *SIGN, *divmod(number, 256)
        (folder := self.sites / name).mkdir(parents=True, exist_ok=True)
        Image.fromarray(picture).save(folder / f"{number:05}.png")
        heading, row = ["file", "patient", *FINDINGS], [f"{number:05}.png", number // 2, *labels]
        if name == "hospital-1":
            self.marked |= {number} if number // 2 % 5 == 0 else set()
            heading, row = [*heading, "Held_Out"], [*row, int(number in self.marked)]
        self.rows[name].append(row)
        with (folder / "labels.csv").open("w") as table:
            csv.writer(table).writerows([heading, *self.rows[name]])

    def chances(self, folder, name, snapshot, numbers):
        """What the snapshot's files give for those pictures."""
        values = numpy.stack([self.pictures[n].ravel() for n in numbers]) / 255 * 4 - 2
        for node, part in (name, "bottom"), ("trunk-0", "trunk"), (name, "head"):
            found = disks.weights(folder / "nodes" / node / f"snapshots/{snapshot}.safetensors")
            bias = found[f"{part}.bias"]
            values = values @ found[f"{part}.weight"].reshape(len(bias), -1).T + bias
            values = values.clip(0) if part == "bottom" else values
        settlement = disks.weights(folder / "nodes" / name / f"snapshots/settlement-{snapshot}")
        return 1 / (1 + numpy.exp(-values - settlement["offsets"]))

    def aurocs(self, folder, name, snapshot, numbers):
        chances = self.chances(folder, name, snapshot, numbers).T
        truths = numpy.stack([self.labels[n] for n in numbers]).T
        return [*map(models.auroc, chances, truths)]


def run(rig, job, folder, killed_at_steps=()):
    for steps in *killed_at_steps, None:
        rig.spawn("run", [COMMAND, "run", job, "--dir", folder])
        rig.wait_for(
            "S11",
            "`run` to go on",
            lambda steps=steps: rig.running["run"].poll() == 0 or (steps and rig.saved() > steps),
        )
        rig.running["run"].is_accounted_for = True
        rig.running["run"].kill()
        time.sleep(1)


def evaluate(rig, folder):
    """Returns the figures, and the numbers of each hospital's held-out pictures."""
    figures, held_out = json.loads(rig.must("evaluate", folder, "--json")["out"]), {}
    for name in rig.hospitals:
        with (folder / "evaluation" / f"{name}.csv").open() as table:
            held_out[name] = [int(row["file"][-9:-4]) for row in csv.DictReader(table)]
    return figures, held_out


def passes(rig):
    """Returns the number of each picture, once for every time that a bottom has trained on it."""
    return [*map(int, (rig.home / "marks.trained").read_text().split())]


def trained_on(rig):
    return {*passes(rig)}


def report_of(folder):
    return json.loads((folder / "report.json").read_text())


def check_sides(rig, studies, held_out, when):
    trained = trained_on(rig)
    scored = {number for numbers in held_out.values() for number in numbers}
    if len(trained) < PICTURES or not scored:
        raise SetUpError(f"{len(trained)} pictures were trained on, and {len(scored)} scored")
    both = {n // 2 for n in trained} & {n // 2 for n in scored | studies.marked}
    rig.see("V3", not both, f"{len(both)} patients are both trained on and held out {when}")


def check_scores(rig, studies, folder, figures, held_out):
    def compare(what, said, true, within=0.0005):
        rig.compare("V2", what, said, true, within)

    report = report_of(folder)
    best, means = report["best"], []
    rig.see("V2", len(report["epochs"]) == EPOCHS, f"the report has {len(report['epochs'])} epochs")
    for snapshot, epoch in enumerate(report["epochs"]):
        true = {
            name: numpy.mean(studies.aurocs(folder, name, snapshot, numbers))
            for name, numbers in held_out.items()
        }
        means.append(numpy.mean([*true.values()]))
        compare(f"the mean of snapshot {snapshot}", epoch["mean"], means[-1])
        for name, auroc in true.items():
            compare(f"{name}'s AUROC of snapshot {snapshot}", epoch["hospitals"].get(name), auroc)
    compare("the last AUROC", report["auroc"]["mean"], means[-1])
    compare("the best AUROC", best["auroc"]["mean"], max(means))
    compare("the AUROC of the chosen snapshot", means[best["snapshot"]], max(means))
    rig.must(
        "export", folder, "--hospital", "hospital-0", "--out", out := rig.home / "m.safetensors"
    )
    trunk = disks.weights(folder / f"nodes/trunk-0/snapshots/{best['snapshot']}.safetensors")
    is_same = any(
        numpy.array_equal(trunk["trunk.weight"], each) for each in disks.weights(out).values()
    )
    rig.see("V1", is_same, "the exported trunk is not the best epoch's")
    for name, numbers in held_out.items():
        said = [figures[name][finding]["auroc"] for finding in FINDINGS]
        true = studies.aurocs(folder, name, best["snapshot"], numbers)
        compare(f"{name}'s AUROC in `evaluate`", said, true)
        files = [studies.sites / name / f"{number:05}.png" for number in numbers[:4]]
        snapshot = rig.chance.randrange(EPOCHS)
        done = rig.must("predict", folder, *files, "--hospital", name, "--snapshot", snapshot)
        said = models.predictions(done)
        true = studies.chances(folder, name, snapshot, numbers[:4])
        compare(f"{name}'s prediction", said, true, 1e-5)


def check_counts(rig, studies, held_out):
    report, scored = report_of(rig.dir), [n for numbers in held_out.values() for n in numbers]
    used = sorted([*trained_on(rig), *scored])
    rig.compare("A34", "what is trained on or scored", used, sorted(studies.pictures))
    rig.read()
    said = [report["saved_steps"], report["activation_bytes"]]
    true = [rig.saved(), len(trained_on(rig)) * EPOCHS * 16 * 4]
    rig.compare("A9", "the count of saved steps and of their bytes", said, true)
    listed = models.rows(rig.insist("held-out", rig.dir, "--hospital", models.SITE)["out"])
    said = sorted(int(row["file"][-9:-4]) for row in listed)
    true = [n for n in sorted(studies.pictures.keys() - trained_on(rig)) if n // 1000 == 1]
    rig.compare("A36", "the list of `held-out`", said, true)


def run_again(rig, job):
    """Neither a check nor a refused `run` changes a finished run. `run` mends a lost hospital."""
    before, best = disks.digests(disks.records(rig.dir)), report_of(rig.dir)["best"]
    with changed(job, lambda text: text.replace("batch_size = 32", "batch_size = 16")):
        rig.see_refusal("A6", rig.call("run", job, "--dir", rig.dir), 2, "batch_size")
    later = functools.partial(re.sub, r"folder_format = \d+", "folder_format = 999")
    with changed(rig.dir / "job.toml", later):
        rig.see_refusal("A5", rig.call("run", job, "--dir", rig.dir), 2, "a later release")
    rig.compare("A5", "each record after a refusal", disks.digests(disks.records(rig.dir)), before)
    rig.insist("verify", rig.dir)
    rig.insist("replay", rig.dir, "--workers", 1)
    rig.compare("A59", "each record after a check", disks.digests(disks.records(rig.dir)), before)

    files = [*rig.state(models.SITE).glob("snapshots/*")]
    before = disks.digests(files)
    with rig.noting("faults", kind="wipe", nodes=[models.SITE]):
        shutil.rmtree(rig.state(models.SITE))
    run(rig, job, rig.dir)
    rig.compare("A7", "each rebuilt snapshot", disks.digests(files), before)
    rig.compare("A7", "the best epoch", json.dumps(report_of(rig.dir)["best"]), json.dumps(best))


def stand_still(rig, tables):
    """A run that learns nothing must run out of patience, with the weights that it started from."""
    rates = "".join(f"{part}_learning_rate = 0.0\n" for part in ("bottom", "trunk", "head"))
    (job := rig.home / "still.toml").write_text(
        f"studies = [640, 640]\ntrunk_servers = 2\nepochs = 200\n{tables}"
        f"[training]\npatience = 2\n{rates}"
    )
    folder, best = rig.home / "still", report_of(rig.dir)["best"]["snapshot"]
    with changed(job, lambda text: text.replace(str(FINDINGS), str(FINDINGS[::-1]))):
        rig.see_refusal("A12", rig.call("run", job, "--dir", folder), 2, "findings")
    run(rig, job, folder)
    report = report_of(folder)
    is_early = report["stopped_early"] and 2 < len(report["epochs"]) < 20
    rig.see("A11", is_early, f"with a patience of 2, a run scored {len(report['epochs'])} epochs")
    last = max(disks.snapshots(folder / "nodes/trunk-0"), key=int)
    for node, part in ("trunk-0", "trunk"), *itertools.product(rig.hospitals, ["bottom", "head"]):
        said, true = (
            disks.weights(place / f"nodes/{node}/snapshots/{number}.safetensors")[f"{part}.weight"]
            for place, number in ((folder, last), (rig.dir, best))
        )
        for promise in "A12", "A19":
            rig.compare(promise, f"{node}'s frozen {part}", said, true)


def scores(rig):
    """`run` keeps the best epoch, while hospitals lose their state folders, and is killed.

    The finished run loses a hospital's state, and its model is used after its code has changed. A
    patient is then added, and two more runs start from the first one's weights.
    """
    tables = (
        '[network]\nbuild = "scored:build"\npath = "."\ncut = "float32"\n'
        f'[data]\nfindings = {FINDINGS}\n[scans]\nfolder = "sites/{{hospital}}"\n'
    )
    events = "".join(
        f'[[event]]\nat = {at}\naction = "{action}"\ntarget = "{target}"\n'
        for at, action, target in (
            (0.3, "kill", "trunk-1"),
            (0.5, rig.chance.choice(["wipe", "damage"]), "hospital-0"),
            (0.98, "wipe", "hospital-1"),
        )
    )
    (rig.home / "scored.py").write_text(NETWORK)
    first = f"{tables}[disks]\nmirror = true\n[training]\nkeep_best = true\n{events}"
    job = rig.write_job("first", [640, 640], 3, "", first, is_small=False, epochs=EPOCHS)
    rig.record["machines"] = {name: name for name in rig.nodes}
    studies = Studies(rig)
    for index, name in enumerate(rig.hospitals, 1):
        for number in range(1000 * index, 1000 * index + PICTURES):
            studies.add(name, number)
    run(rig, job, rig.dir, [rig.chance.randrange(10, 60)])
    noted = rig.record["jobs"]["first"]
    noted["is_finished"], noted["cut_bytes"] = True, 32 * 16 * 4
    for index, name in enumerate(rig.hospitals, 1):  # the job's own counts are estimates
        noted["spec"]["studies"][name] = sum(n // 1000 == index for n in trained_on(rig))
    figures, held_out = evaluate(rig, rig.dir)
    check_sides(rig, studies, held_out, "in the first run")
    check_scores(rig, studies, rig.dir, figures, held_out)
    check_counts(rig, studies, held_out)
    numbers = sorted(held_out[models.SITE])
    true = studies.chances(rig.dir, models.SITE, report_of(rig.dir)["best"]["snapshot"], numbers)
    run_again(rig, job)
    with changed(rig.home / "scored.py", lambda text: text.replace(".relu()", ".tanh()")):
        models.use_model(rig, studies, numbers, true)

    studies.sites = shutil.copytree(studies.sites, rig.home / "more-sites")
    studies.add("hospital-0", 998)
    tables = f'{tables.replace("sites/", "more-sites/")}[start]\nrun = "alliance"\n'
    (job := rig.home / "second.toml").write_text(
        f"studies = [640, 640]\ntrunk_servers = 2\n{tables}"
    )
    before = len(passes(rig))
    run(rig, job, second := rig.home / "second")
    epoch, later = passes(rig)[before:], evaluate(rig, second)[1]
    check_sides(rig, studies, later, "after `[start]`")
    kept = sorted({*later[models.SITE]} - {998})
    rig.compare("A31", "what is held out beside a new patient", kept, numbers)
    wanted = studies.pictures.keys() - {n for each in later.values() for n in each}
    rig.compare("BR4", "what one epoch has trained", sorted({*epoch}), sorted(wanted))
    again, refused = len(epoch) - len(wanted), report_of(second)["refused_steps"]
    rig.see("BR4", again <= 32 * refused, f"{again} studies came again, in {refused} refused steps")
    stand_still(rig, tables)
