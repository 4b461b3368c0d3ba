"""The drill: one enrolled alliance meets, under faults, all that a job of months can meet."""

import datetime
import json
import re
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import numpy

from tests.promises import disks
from tests.promises.enrolment import HELD_OUT, PROTECTED, write_scans
from tests.promises.faults import Faults
from tests.promises.one_ledger import wait_until_finished, wait_until_training
from tests.promises.own_limits import SITE, activations, metered, set_limits
from tests.promises.rig import MEMBERS, until
from tests.promises.scenarios import answer, finish_queue

STEADY, MOVER, LATE = "hospital-0", "hospital-2", "hospital-3"
STUDIES, LATE_STUDIES, EPOCHS = [240, 163, 160], 200, 1000
MBIT_S = 1
EVIDENCE = "history", "egress"
SERVERS = [f"trunk-{n}" for n in range(3)]
# One node of each role is never killed, so that its processes live long enough to be weighed.
AT_MEMBERS = [(kind, name) for kind in ("kill", "pause", "cut") for name in MEMBERS[1:]]
ELSEWHERE = [
    *AT_MEMBERS,
    *((kind, name) for kind in ("pause", "cut") for name in (*SERVERS, STEADY, MEMBERS[0])),
    *2 * [("kill", "trunk-1"), ("kill", "trunk-2"), ("wipe", "trunk-2"), ("damage", "trunk-2")],
]


def saves(rig, promise, name, when, steps=5, job="first"):
    since = time.time()
    rig.wait_for(promise, f"{name} to train {when}", lambda: rig.saved(name, job, since) >= steps)


def waits_for(rig, promise, name, words):
    """The hospital says that it waits for that, and has begun no step since it was started."""
    started = float(last_life(rig, name).split()[1])

    def count_begun():
        """By time, as a start also writes the lines that the killed process had only synced."""
        return sum(line["time"] > started for line in submissions(rig, name))

    rig.wait_for(
        promise,
        f"{name} to wait for `{words}`",
        lambda: words in last_life(rig, name) or count_begun(),
    )
    time.sleep(3)
    begun = count_begun()
    rig.see(promise, not begun, f"{name} has begun {begun} steps, and not waited for `{words}`")


def submissions(rig, name):
    rig.read()
    return [line for line in rig.told["first", name] if line["event"] == "submitted"]


def last_life(rig, name):
    return rig.log_of(name).rpartition("--- started")[2]


def back_up(rig, name):
    """The evidence of what was sent is left out, so that no restore takes any of it back."""
    backup, ignore = rig.home / "backups" / name, shutil.ignore_patterns(*EVIDENCE)
    return shutil.copytree(rig.kit(name), backup, ignore=ignore)


def restore(rig, name, backup):
    """The whole kit goes back, with its scans."""
    rig.kill(name)
    with rig.noting("faults", kind="rollback", nodes=[name]):
        disks.restore(rig.kit(name), backup, EVIDENCE)
    rig.start(name)


def admit_late(rig):
    """One site asks about newcomers, and another is down."""
    rig.enrol_hospital(LATE, LATE_STUDIES)
    rig.pace(MBIT_S, LATE)
    strikes = Faults(rig)
    with strikes.holding("kill", [MOVER], rig.chance), rig.weather(strikes, AT_MEMBERS):
        rig.start(LATE)
        said = rig.insist("admit", rig.dir, LATE, chance=rig.chance)["out"]
        rig.see("M7", f"approval from {STEADY}." in said, f"`admit` says: {said}")
        strikes.strike("kill", ["trunk-1"], 1, rig.chance)
        saves(rig, "M8", SITE, "while a newcomer waits", 40)
        waits_for(rig, "M7", LATE, f"{STEADY} to let this site join")
        sent = rig.sent(LATE)
        rig.see("M7", not sent, f"{LATE} has sent {sent} before {STEADY} has approved it")
        approving = "approve", rig.kit(STEADY), "first", "--newcomer", LATE
        rig.insist(*approving, by=STEADY, chance=rig.chance)
        saves(rig, "M7", LATE, "once it is approved")


def renew_certificates(rig):
    """The console has run since the start, and nobody gives a command."""

    def left():
        return [
            name
            for name in rig.first_keys
            if disks.end_of_certificate(rig.credentials(name)) <= rig.certificates_end
        ]

    until(lambda: not left(), rig.certificates_end - time.time(), 1)
    rig.see("MC1", not left(), f"the certificates of {left()} have ended without a renewal")
    for name, first in rig.first_keys.items():
        key = (rig.credentials(name) / "key.pem").read_bytes()
        rig.see("MC2", key != first, f"{name} has been renewed with its old key")
        if name in rig.hospitals:  # which B2 seeks on the servers' and members' disks
            rig.planted = rig.planted | {f"{name}'s new key": key.splitlines()[1]}
            found = disks.search(rig.dir.rglob("*"), {"its key": key.splitlines()[1]})
            rig.see("MC2", not found, f"the operator has of {name}: {found}")


def give_bad_input(rig):
    """In a pause, each kit's keys, lists, scores and orders stay as they are."""
    own, server, nowhere = rig.kit(SITE), rig.kit("trunk-0"), rig.home / "nowhere"
    (binary := rig.home / "ids.bin").write_bytes(b"\xff\xfe\x00planted")
    known = "planted-patient-3"
    slips = [
        ("M6", SITE, "Name the patients", "drop", own),
        ("M6", SITE, "'nobody-7'", "drop", own, known, "nobody-7"),
        ("M6", SITE, "no patient's ID", "drop", own, known, ""),
        ("M6", SITE, "nowhere", "drop", own, known, "--list", nowhere),
        ("M6", SITE, "ids.bin", "drop", own, "--list", binary),
        ("M6", SITE, "--wait-s", "drop", own, known, "--wait-s", -1),
        ("M6", SITE, STEADY, "drop", own, known, "--hospital", STEADY),
        ("M6", "trunk-0", "hospital", "drop", server, known),
        ("M6", "operator", "hospital", "drop", rig.dir, known),
        ("M10", "operator", "hospital-9", "admit", rig.dir, "hospital-9"),
        ("M10", "operator", "../up", "admit", rig.dir, "../up"),
        ("M10", "operator", "trunk-1", "admit", rig.dir, "trunk-1"),
        ("M10", "operator", "--studies", "admit", rig.dir, LATE, "--studies", 0),
        ("M10", "operator", "`admitted`", "admit", rig.dir, LATE, "--studies", 77),
        ("M10", SITE, "operator", "admit", own, LATE),
        ("M10", SITE, "not been invited", "approve", own, "first", "--newcomer", "hospital-9"),
        ("M10", SITE, "no say", "approve", own, "first", "--newcomer", SITE),
        ("M10", SITE, "second", "approve", own, "second", "--newcomer", LATE),
        ("M10", SITE, "is running", "move", own),
        ("M10", "trunk-0", "hospital", "move", server),
        ("M10", SITE, "nowhere", "move", nowhere),
        ("W7", "operator", "no trunk server", "reinstate", rig.dir, SITE),
        ("W7", "operator", "trunk-9", "reinstate", rig.dir, "trunk-9"),
        ("W7", SITE, "operator", "reinstate", own, "trunk-0"),
        ("U10", "operator", "three numbers", "upgrade", rig.dir, "--to", "soon"),
        ("U10", "operator", "0.1.0", "upgrade", rig.dir, "--to", "0.1.0"),
        ("U10", "operator", "99.0.0", "upgrade", rig.dir, "--to", "99.0.0"),
        ("U10", SITE, "operator", "upgrade", own, "--to", "99.0.0"),
        ("MC6", SITE, "operator", "certificate", "renew", own),
        ("MC6", "operator", "nowhere", "certificate", "renew", nowhere),
        ("MC9", SITE, "not a folder", "egress", own, "--archive", binary),
    ]

    def settings():
        folders = [
            rig.kit(name) / part
            for name in ("operator", *rig.hospitals, *rig.servers)
            for part in ("credentials", "config", "authorities")
        ]
        paths = (path for folder in folders for path in folder.rglob("*"))
        files = disks.digests(path for path in paths if not disks.is_a_servers_note(path))
        return [*files, rig.insist("jobs", rig.dir, "--json")["out"]]

    def give(slip):
        promise, by, reason, *words = slip
        rig.see_refusal(promise, rig.call(*words, by=by), 2, reason)

    rig.insist("pause", rig.dir)
    with rig.noting("outages", kind="pause"):
        rig.complete_snapshot()
        come_to_rest(rig)
        before = settings()
        with ThreadPoolExecutor(3) as pool:
            list(pool.map(give, slips))
        changed = sorted({*settings()} ^ {*before})
        for promise in {slip[0] for slip in slips}:
            rig.see(promise, not changed, f"bad input has changed {changed}")
        rig.weigh()
    rig.insist("resume", rig.dir)


def add_scans(rig):
    """The new rows come first in the table. Returns the new pictures."""
    folder, new = rig.scans(SITE), rig.home / "new"
    write_scans(new, 24, numpy.random.default_rng([rig.record["seed"], 1]))
    for path in new.glob("*.png"):
        shutil.copy(path, folder / f"new-{path.name}")
    heading, *rows = (folder / "labels.csv").read_text().splitlines()
    added = (new / "labels.csv").read_text().replace("planted", "new-planted").splitlines()[1:]
    (folder / "labels.csv").write_text("\n".join([heading, *added, *rows]))
    return {rig.mark_of(path) for path in new.glob("*.png")}


class Patients:
    """Some of a hospital's patients, of whom the last is held out."""

    def __init__(self, rig, name, numbers=()):
        count = rig.record["jobs"]["first"]["spec"]["studies"][name]
        numbers = numbers or [
            *rig.chance.sample(range(count), 3),
            count + rig.chance.randrange(HELD_OUT),
        ]
        self.rig, self.name = rig, name
        self.ids = [f"planted-patient-{n}" for n in numbers]
        self.files = [rig.scans(name) / f"planted-file-{n}.png" for n in numbers]
        self.marks = {*map(rig.mark_of, self.files)}
        self.dropped_at = None

    def drop(self):
        rig, name = self.rig, self.name
        rig.wait_for("BR4", "their studies to be used", lambda: self.marks <= rig.computed_on())
        said = rig.insist("drop", rig.kit(name), *self.ids, by=name, chance=rig.chance)["out"]
        self.dropped_at = time.time()
        is_right = "3 of their studies to train on, and 1 held out" in said
        rig.see("M2", is_right and "may now delete" in said, f"`drop` says: {said}")
        rig.record["jobs"]["first"].setdefault("dropped", []).append(name)

    def delete(self):
        table = self.rig.scans(self.name) / "labels.csv"
        rows = [row for row in table.read_text().splitlines() if row.split(",")[1] not in self.ids]
        table.write_text("\n".join(rows))
        for path in self.files:
            path.unlink()

    def are_left_out(self, promise, when):
        used = self.marks & self.rig.computed_on(self.dropped_at)
        self.rig.see(promise, not used, f"{self.name} has used {len(used)} dropped studies {when}")


def two_epochs(rig, promise, name, when):
    studies = rig.record["jobs"]["first"]["spec"]["studies"][name]
    saves(rig, promise, name, when, 2 * -(-studies // 8))


def change_the_data(rig, strikes):
    """A hospital without a mirror gets new scans, drops patients, and keeps losing its disks."""
    with rig.weather(strikes, ELSEWHERE):
        new = add_scans(rig)
        strikes.strike("wipe", [SITE], 0, rig.chance)
        saves(rig, "M1", SITE, "with new scans in its folder, and without its state")
        with strikes.holding("pause", [SITE], rig.chance):
            backup = back_up(rig, SITE)
        (patients := Patients(rig, SITE)).drop()
        two_epochs(rig, "M2", SITE, "after the drop")
        patients.are_left_out("M2", "since `drop`")
        restore(rig, SITE, backup)
        waits_for(rig, "M11", SITE, "splitledger drop")
        patients.drop()
        patients.delete()
        saves(rig, "M11", SITE, "once the drop has been given again")
        strikes.strike("wipe", [SITE], 0, rig.chance)
        two_epochs(rig, "M2", SITE, "without their files, and without its state")
    return new, patients


def move(rig, strikes):
    """A hospital with a mirror moves and drops patients while a server is down, and is restored."""
    with strikes.holding("kill", ["trunk-1"], rig.chance):
        rig.halt(MOVER)
        rig.insist("move", rig.kit(MOVER), by=MOVER, chance=rig.chance)
        backup, old = back_up(rig, MOVER), rig.kit(MOVER).rename(rig.home / "old-machine")
        rig.machines[f"old-{MOVER}"], rig.machines[MOVER] = rig.machines[MOVER], rig.new_machine()
        rig.pace(MBIT_S, MOVER)
        shutil.copytree(old, rig.kit(MOVER))
        rig.start(MOVER)
        saves(rig, "M9", MOVER, "on its new machine, while a server is down")
        (patients := Patients(rig, MOVER)).drop()
        saves(rig, "M2", MOVER, "after the drop")
        restore(rig, MOVER, backup)
        waits_for(rig, "M9", MOVER, "before its kit was restored")
    two_epochs(rig, "M4", MOVER, "with its mirror, and a kit from before the drop")
    patients.are_left_out("M4", "with its mirror, and a kit from before the drop")
    patients.delete()
    return patients


def keep_to_limits(rig, strikes):
    rig.machines[SITE].shape(None)
    set_limits(rig, SITE, "mbit_s = 1.5")
    with metered(rig, "H1", 1.5, "as a server and the hospital are killed"):
        strikes.strike("kill", ["trunk-2", SITE], 1, rig.chance)
        two_epochs(rig, "H2", SITE, "within its limit")
    rig.pace(MBIT_S, SITE)
    back = datetime.datetime.now(datetime.UTC) + datetime.timedelta(hours=3)
    hours = f'hours = ["{back:%H:%M}-{back + datetime.timedelta(hours=1):%H:%M}"]'
    set_limits(rig, SITE, hours, 'time_zone = "UTC"')
    shown = f"outside its hours until {back.astimezone():%a %-d %b %H:%M}"
    rig.wait_for("H4", f"`status` to say `{shown}`", lambda: shown in status(rig))
    before = activations(rig), len(submissions(rig, SITE))
    with rig.weather(strikes, ELSEWHERE):
        strikes.strike("kill", [SITE], 0, rig.chance)
        saves(rig, "H5", STEADY, f"while {SITE} rests", 60)
    now = activations(rig), len(submissions(rig, SITE))
    rig.see("H3", now == before, f"its messages and steps went from {before} to {now} at rest")
    set_limits(rig, SITE)
    saves(rig, "H3", SITE, "once its hours allow")


def status(rig, job="first"):
    return rig.call("status", rig.kit("operator", job))["out"]


def outvoted(rig, job):
    return re.findall(r"(?m)^(trunk-\d+) has computed .* and is outvoted", status(rig, job))


def compute_wrongly(rig, strikes, job):
    """The server that has been sent a hospital's last step errs, until it is mended."""
    rig.wait_for("C5", "every server to be ready", lambda: ready(rig, job) == len(SERVERS), job)
    wait_until_training(rig, "L4", job)
    rig.read()
    lines = disks.egress(bytes(rig.copies[job, STEADY, "egress"]))
    server = next(line[1] for line in reversed(lines) if line[2] == "Vote")
    with rig.erring(server, job) as noted, rig.weather(strikes, AT_MEMBERS):
        rig.wait_for("W1", f"`status` to name {server}", lambda: outvoted(rig, job), job)
        noted["named"] = time.time()
        if server != "trunk-0":
            strikes.strike("kill", [server], 0, rig.chance)
        saves(rig, "W2", STEADY, f"without {server}", 40, job)
        rig.compare("W3", "who is outvoted", outvoted(rig, job), [server])
    rig.insist("reinstate", rig.kit("operator", job), server, chance=rig.chance)
    wait_until_training(rig, "W2", job)
    rig.see("W2", not outvoted(rig, job), f"`reinstate` has left {outvoted(rig, job)} outvoted")


def ready(rig, job):
    return sum(of["ready"] for of in rig.statuses(job).values())


def come_to_rest(rig):
    """In a pause, the hospitals still score the epochs that they have trained."""

    def is_still():
        before = [*map(rig.sent, rig.hospitals)]
        time.sleep(5)
        return before == [*map(rig.sent, rig.hospitals)]

    rig.wait_for("P3", "the hospitals to send no more activations", is_still)


def weigh_again(rig):
    rig.insist("pause", rig.dir)
    with rig.noting("outages", kind="pause"):
        come_to_rest(rig)
        rig.weigh()
    rig.insist("resume", rig.dir)


def upgrade(rig, strikes):
    """A member is down during the order, and one hospital has not installed the release."""
    prompt, down = [name for name in rig.nodes if name != LATE], MEMBERS[3]
    rig.install_next_release("operator", *(name for name in prompt if name != "trunk-2"))
    order = "upgrade", rig.dir, "--to", rig.next_release

    def unready():
        nodes = json.loads(rig.call("upgrade", rig.dir, "--json")["out"] or '{"nodes": {}}')[
            "nodes"
        ]
        return {name for name in rig.nodes if not nodes.get(name, {}).get("ready_for")}

    rig.wait_for("U10", "`upgrade` to show who is ready", lambda: unready() == {LATE, "trunk-2"})
    rig.see_refusal("U10", rig.call(*order), 1, "trunk-2")
    rig.install_next_release("trunk-2")
    rig.wait_for("U10", "the last server to be ready", lambda: unready() == {LATE})
    early = [name for name in rig.nodes if rig.has_switched(name)]
    rig.see("U9", not early, f"{early} have switched without an order")
    with (
        strikes.holding("kill", [down], rig.chance),
        rig.noting("stalls", kind="the switch", nodes=[LATE], promise="U11", job="first"),
    ):
        rig.insist(*order, chance=rig.chance)
        running = [name for name in prompt if name != down]
        rig.wait_for("U11", "the nodes to switch", lambda: all(map(rig.has_switched, running)))
        for name in STEADY, SITE, MOVER:
            saves(rig, "U11", name, "on the next wire")
    rig.wait_for("U12", f"{down} to switch", lambda: rig.has_switched(down))
    rig.kill("operator")
    rig.start_console()


def archive(rig, strikes):
    """Segments are moved away while the hospital trains and is killed. One copy is then damaged."""
    folder, own = rig.home / "archive", rig.kit(MOVER)
    folder.mkdir()

    def sealed():
        return sorted((own / "egress" / "sealed").glob(f"{MOVER}.log.*"))

    def check(*options):
        return rig.call("egress", own, *options, by=MOVER)

    with rig.weather(strikes, ELSEWHERE):
        for _ in range(2):
            rig.wait_for("MC7", "a segment to be sealed", sealed)
            strikes.strike("kill", [MOVER], 0, rig.chance)
            rig.read()
            for path in sealed():
                shutil.move(path, folder)
            saves(rig, "MC7", MOVER, "without its segments")
    rig.see("U12", rig.has_switched(MOVER), f"{MOVER} has returned with its first release")
    first, *_, last = sorted(folder.iterdir())
    rig.see_refusal("MC9", check(), 3, first.name)
    done = check("--archive", folder)
    rig.see("MC7", done["status"] == 0, f"`egress --archive` says: {done['out']} {done['err']}")
    damaged = shutil.copytree(folder, rig.home / "damaged") / last.name
    (data := bytearray(damaged.read_bytes()))[rig.chance.randrange(len(data))] ^= 1
    damaged.write_bytes(data)
    damaged.with_name(first.name).unlink()
    rig.see_refusal("MC8", check("--archive", damaged.parent), 1, last.name)
    for path in folder.iterdir():
        shutil.move(path, own / "egress" / "sealed")


def end_without_the_late_site(rig):
    """The others take their models. The late hospital then installs the release, and finishes."""
    saved = rig.saved(LATE, submitted_after=rig.record["stalls"][-1]["ended"])
    rig.see("U9", not (saved or rig.has_switched(LATE)), f"{LATE} trains without the release")
    rig.insist("stop", rig.dir)
    rig.wait_for("U13", "a snapshot", lambda: "snapshot 1" in status(rig))
    trunk, model = rig.home / "trunk.safetensors", rig.home / "model.pt2"
    rig.insist("export", rig.dir, "--snapshot", 1, "--hospital", SITE, "--out", trunk)
    options = "--snapshot", 1, "--trunk", trunk, "--out", model
    done = rig.insist("export", rig.kit(SITE), *options, by=SITE)
    rig.see("U13", model.exists(), f"{SITE} cannot take its model: {done['err']}")
    rig.install_next_release(LATE)
    rig.wait_for("U12", f"{LATE} to switch", lambda: rig.has_switched(LATE))
    wait_until_finished(rig, "first")


def later_job(rig, strikes, new):
    """It checks only a sample, so steps are saved wrongly, and a hospital rebuilds past them."""
    sites = {STEADY: STUDIES[0], SITE: STUDIES[1] - 3 + 24}
    path = rig.write_job("a", sites, 3, "", PROTECTED, epochs=EPOCHS, build="build_watched")
    rig.insist("submit", rig.dir, path, "--name", "a")
    since = time.time()
    answer(rig, "approve", "a", 0, 1)
    compute_wrongly(rig, strikes, "a")
    rig.wait_for("M1", "job a to use the new scans", lambda: new <= rig.computed_on(since), "a")
    with rig.noting("faults", kind="wipe", nodes=[STEADY]):
        rig.kill(STEADY)
        shutil.rmtree(rig.state(STEADY, "a"))
        rig.start(STEADY)
    saves(rig, "W6", STEADY, "after it has lost its state", 20, "a")
    rig.insist("stop", rig.kit("operator", "a"))


def months(rig):
    checked = f"{PROTECTED}[training]\ncheck_every_pass = true"
    rig.write_job("first", STUDIES, 3, "", checked, epochs=EPOCHS, build="build_watched")
    rig.launch(mirrors=[MOVER], mbit_s=MBIT_S, verb="serve")
    rig.set_policy(STEADY, ask_about_newcomers=True)
    rig.start_console()
    admit_late(rig)
    strikes = Faults(rig)
    with rig.weather(strikes, AT_MEMBERS):
        renew_certificates(rig)
    give_bad_input(rig)
    new, at_site = change_the_data(rig, strikes)
    at_mover = move(rig, strikes)
    keep_to_limits(rig, strikes)
    compute_wrongly(rig, strikes, "first")
    weigh_again(rig)
    upgrade(rig, strikes)
    archive(rig, strikes)
    time.sleep(max(0, rig.certificates_end - time.time()))
    strikes.strike("blackout", rig.nodes, 1, rig.chance)
    for name in STEADY, SITE, MOVER:
        saves(rig, "MC1", name, "after a blackout, once the first certificates have ended")
    end_without_the_late_site(rig)
    used = new & rig.computed_on()
    rig.see("M1", not used, f"the first job has used {len(used)} scans that came after its start")
    later_job(rig, strikes, new)
    finish_queue(rig)
    done = rig.call("replay", rig.kit(SITE), "--workers", 2, by=SITE)
    rig.see_refusal("M5", done, 3, "has since dropped patients")
    rig.insist("evaluate", rig.kit(SITE), by=SITE)
    for patients in at_site, at_mover:
        patients.are_left_out("M2", "in a job or a command")


def restored_drop(rig):
    """Faults strike a kit from before a drop while it waits, and it is given half of the IDs.

    Opt-outs keep coming. So a second such kit is first told to drop those patients and others at
    once, and a third to drop as many others.
    """
    rig.write_job("first", [48, 51, 48], 3, "", PROTECTED, epochs=EPOCHS, build="build_watched")
    rig.launch(mbit_s=MBIT_S, verb="serve")
    rig.start_console()
    strikes, chance, words = Faults(rig), rig.chance, "splitledger drop"

    def go_back(patients):
        with strikes.holding("pause", [name := patients.name], chance):
            backup = back_up(rig, name)
        patients.drop()
        two_epochs(rig, "M2", name, "after the drop")
        restore(rig, name, backup)
        waits_for(rig, "M11", name, words)

    def give_again(patients):
        patients.drop()
        two_epochs(rig, "M11", patients.name, "once the drop has been given again")
        patients.are_left_out("M11", "since the drop was given again")

    with rig.weather(strikes, ELSEWHERE):
        go_back(patients := Patients(rig, SITE))
        for kind, names in ("wipe", [SITE]), ("kill", [SITE]), ("blackout", rig.nodes):
            strikes.strike(kind, names, 0, chance)
            waits_for(rig, "M11", SITE, words)
        rig.call("drop", rig.kit(SITE), *patients.ids[:2], "--wait-s", 0, by=SITE)
        strikes.strike("kill", [SITE], 0, chance)
        waits_for(rig, "M11", SITE, words)
        give_again(patients)
    go_back(patients := Patients(rig, MOVER, [0, 1, 2, 48]))
    others = Patients(rig, MOVER, [3, 4, 5, 49])
    rig.call("drop", rig.kit(MOVER), *patients.ids, *others.ids, "--wait-s", 30, by=MOVER)
    give_again(patients)
    others.dropped_at = patients.dropped_at
    others.are_left_out("M2", "since they were dropped together with the earlier ones")
    go_back(patients := Patients(rig, STEADY, [0, 1, 2, 48]))
    others, begun = Patients(rig, STEADY, [3, 4, 5, 49]), len(submissions(rig, STEADY))
    rig.call("drop", rig.kit(STEADY), *others.ids, "--wait-s", 30, by=STEADY)
    since = time.time()
    time.sleep(30)
    begun = len(submissions(rig, STEADY)) - begun
    used = len(patients.marks & rig.computed_on(since)) if begun else 0
    what = f"after a drop of others, {STEADY} has begun {begun} steps, with {used} dropped studies"
    rig.see("M11", not begun, what)
    give_again(patients)
    rig.insist("stop", rig.dir)
    finish_queue(rig)
