"""A hospital's refusals, crossed with every command that can send something of its studies."""

import contextlib
import itertools
import shutil
import time

from tests.promises.enrolment import EPSILON, PROTECTED
from tests.promises.faults import Faults
from tests.promises.judge import recorded_bytes
from tests.promises.one_ledger import wait_until_finished, wait_until_training
from tests.promises.rig import STILL_S, until
from tests.promises.scenarios import answer, finish_queue

STUDIES = [160] * 3
CUT_BYTES = 2 << 20  # of `build_wide`: far more than all control messages and handshakes together
STEADY, DECLINING, STRICT = (f"hospital-{n}" for n in range(3))
SHARING = {"share_scores": True, "share_evaluation": True}
FAULTS = {
    "kill hospital": 2,
    "kill server": 2,
    "kill member": 1,
    "pause hospital": 1,
    "pause server": 1,
    "cut hospital": 2,
    "cut server": 2,
    "wipe server": 1,
}


@contextlib.contextmanager
def silent(rig, promise, name, job, doing):
    """Neither the egress record nor the link may show a tensor or a score meanwhile."""
    machine = rig.machines[name]
    lines, carried = rig.sent(name, job), machine.sent_bytes()
    yield
    lines, carried = rig.sent(name, job) - lines, machine.sent_bytes() - carried
    rig.see(
        promise,
        not lines and carried < CUT_BYTES / 2,
        f"{name} refuses job {job}, and under `{doing}` it recorded {dict(lines)}, and its link "
        f"carried {carried:,} bytes",
    )


def give(rig, name, job, verb):
    more = {"predict": sorted(rig.scans(name).glob("*.png"))[:16], "replay": ["--workers", 1]}.get(
        verb, []
    )
    return rig.call(verb, rig.kit(name, job), *more, by=name)


def try_commands(rig, promise, name, job):
    for verb in "replay", "predict", "evaluate":
        with silent(rig, promise, name, job, verb):
            done = give(rig, name, job, verb)
        reason = "declined" if name == DECLINING else "max_label_epsilon"
        is_refused = done["status"] and reason in done["err"]
        if verb != "evaluate":  # which may print the scores that the hospital has recorded
            rig.see(promise, is_refused, f"`{verb}` exits {done['status']}: {done['err']}")


def try_everything(rig, promise, name, job):
    """The programs start on an empty state disk, so they have a reason to send every step again."""
    time.sleep(10)  # as in Q4
    with silent(rig, promise, name, job, "serve"):
        time.sleep(5)
    try_commands(rig, promise, name, job)
    rig.kill(name)
    with rig.noting("faults", kind="wipe", nodes=[name]):
        shutil.rmtree(rig.state(name, job))
    programs = {("serve", "first"), *itertools.product(["start", "hospital"], ["first", job])}
    for verb, kit in sorted(programs):
        with silent(rig, promise, name, job, f"{verb} of {kit}"):
            rig.spawn(name, [*rig.on_machine(name), verb, rig.kit(name, kit)], may_fail=True)
            until(lambda: rig.running[name].poll() is not None, 20)
            rig.kill(name)
    rig.start(name)


def refuse(rig, strikes, job):
    """The job trains under faults. One hospital then declines it, and one tightens its policy."""
    about, folder = rig.record["jobs"][job], rig.kit("operator", job)
    about |= {"cut_bytes": CUT_BYTES, "sharing": [DECLINING, STRICT]}
    wait_until_training(rig, "L4", job)
    strikes.play(FAULTS, 20)
    strikes.join()
    wait_until_training(rig, "L4", job)
    rig.insist("pause", folder)
    rig.insist("snapshot", folder, "--wait-s", STILL_S)
    before = rig.sent(DECLINING, job), rig.machines[DECLINING].sent_bytes()
    rig.wait_for("L4", "`predict`", lambda: give(rig, DECLINING, job, "predict")["status"] == 0)
    carried = rig.machines[DECLINING].sent_bytes() - before[1]
    is_seen = (rig.sent(DECLINING, job) - before[0])["Activations"] and carried > CUT_BYTES
    rig.see("B3", is_seen, "with consent, `predict` shows in neither the record nor the link")
    rig.insist("resume", folder)
    rig.set_policy(STRICT, max_label_epsilon=EPSILON / 2, **SHARING)
    rig.insist("decline", rig.kit(DECLINING), job, by=DECLINING)
    about["absent"] = [DECLINING]
    strikes.aside(try_everything, rig, "B16", DECLINING, job)
    strikes.aside(try_everything, rig, "B17", STRICT, job)
    rig.pace(10, STEADY)  # which keeps the job open, and leaves the processors to the others
    strikes.join()
    rig.pace(100)
    rig.set_policy(STRICT, **SHARING)
    wait_until_training(rig, "C2", job)
    rig.insist("stop", folder)
    wait_until_finished(rig, job)


def compare_links(rig):
    """The links carry what the records have, with a tenth for headers and lost packets.

    A fault may keep a message from leaving, so the records may have more.
    """
    for name in rig.hospitals:
        carried = rig.machines[name].sent_bytes()
        recorded = sum(recorded_bytes(rig.egress(name, job)) for job in rig.record["jobs"])
        said = f"{name}'s link carried {carried:,} bytes, and its record has {recorded:,}"
        rig.see("B3", carried <= 1.1 * recorded, said)


def refusals(rig):
    """Hospitals refuse the first job and a later one, each of which protects its labels."""
    rig.write_job("first", STUDIES, 3, "", PROTECTED, epochs=500, build="build_wide")
    rig.launch(mbit_s=100, verb="serve")
    strikes = Faults(rig)
    for name in DECLINING, STRICT:
        rig.set_policy(name, **SHARING)
    refuse(rig, strikes, "first")

    path = rig.write_job("a", STUDIES, 3, "", PROTECTED, epochs=500, build="build_wide")
    rig.insist("submit", rig.dir, path, "--name", "a")
    for promise, total, options in ("Q11", 1.5, []), ("A54", 2, ["--code", "0" * 32]):
        rig.set_policy(STEADY, max_total_label_epsilon=total * EPSILON)
        done = rig.call("approve", *options, rig.kit(STEADY), "a", by=STEADY)
        rig.see(promise, done["status"] == 2, f"`approve` exits {done['status']}: {done['err']}")
    answer(rig, "approve", "a", 0, 1, 2)
    refuse(rig, strikes, "a")
    finish_queue(rig)

    rig.set_policy(STRICT, max_label_epsilon=EPSILON / 2, **SHARING)
    for job in "first", "a":  # which have finished
        try_commands(rig, "B17", STRICT, job)
    rig.set_policy(STRICT, **SHARING)
    compare_links(rig)
