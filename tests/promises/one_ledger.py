"""Scenarios in which several jobs share the one ledger, and that ledger is down or lost."""

import contextlib
import json
import shutil
import time

from tests.promises.faults import Faults
from tests.promises.repairs import wait_until_nothing_is_listed
from tests.promises.rig import MEMBERS
from tests.promises.scenarios import BESIDE, MACHINES, answer, finish_queue, offer, states

ENDLESS = 64000


def wait_until_finished(rig, job):
    rig.wait_for("L4", f"job {job} to finish", lambda: states(rig).get(job) == "finished", job)


def wait_until_training(rig, promise, *jobs):
    """Waits until each hospital that is still in those jobs has saved five new steps."""
    since = time.time()
    for job in jobs:
        about = rig.record["jobs"][job]
        names = about["spec"]["studies"].keys() - {*about.get("absent", ()), *rig.dismissed}
        assert names, job

        def all_train(job=job, names=names):
            return all(rig.saved(name, job, since) >= 5 for name in names)

        rig.wait_for(promise, f"job {job} to train", all_train, job)


def begin(rig, job, numbers, build="build"):
    """Offers an endless job to those hospitals, and they approve it."""
    studies = {f"hospital-{n}": ENDLESS for n in numbers}
    path = rig.write_job(job, studies, len(rig.servers), build=build)
    rig.insist("submit", rig.dir, path, "--name", job)
    answer(rig, "approve", job, *numbers)


@contextlib.contextmanager
def misbehaving(rig, how):
    """The code of `build_fragile` hangs or crashes at every trunk server."""
    (flag := rig.home / f"marks.{how}").touch()
    yield
    has_struck = flag.read_text()
    flag.unlink()
    rig.see("Q16", has_struck, f"the job's code was never made to {how}, so nothing was measured")


def side_by_side(rig):
    """Two jobs train at once. One stalls, crashes, ends and is followed by a third.

    The other is timed meanwhile. Random faults then strike both.
    """
    rig.write_job("first", [80] * 3, 3)
    rig.launch(BESIDE[:3], verb="serve")
    strikes, chance = Faults(rig), rig.chance
    rig.pace(1)
    begin(rig, "a", [0])
    begin(rig, "b", [1, 2], "build_fragile")
    wait_until_training(rig, "Q15", "b", "a")

    @contextlib.contextmanager
    def timed(kind):
        with rig.noting("stalls", kind="nothing", nodes=[], job="a"):
            time.sleep(6)
        with rig.noting("stalls", kind=kind, nodes=["job b"], promise="Q16", job="a"):
            yield
            time.sleep(4)

    with timed("a pause of the hospitals"):
        strikes.strike("pause", ["hospital-1", "hospital-2"], 8, chance)
    for how in "hang", "crash":
        wait_until_training(rig, "Q15", "a", "b")
        with timed(f"a {how}"), misbehaving(rig, how):
            time.sleep(10)
    if states(rig).get("b") == "failed":
        rig.insist("retry", rig.dir, "b")
    wait_until_training(rig, "Q15", "a", "b")
    with timed("the end"):
        rig.insist("stop", rig.kit("operator", "b"))
        wait_until_finished(rig, "b")
    with timed("the start of a successor"):
        begin(rig, "c", [1, 2])
        wait_until_training(rig, "Q15", "c")
    strikes.play(MACHINES | {"blackout all": 1}, 25, 5)
    strikes.join()
    wait_until_training(rig, "Q15", "a", "c")
    for job in "a", "c":
        rig.insist("stop", rig.kit("operator", job))
    finish_queue(rig)


def no_ledger(rig):
    """While two members are down, one hospital declines a running job, and another is revoked.

    The power then fails, and a server loses its disk, before the ledger has heard of either.
    """
    rig.write_job("first", [80] * 3, 3)
    rig.launch(verb="serve")
    strikes, chance, (_, leaving, revoked) = Faults(rig), rig.chance, rig.hospitals
    rig.pace(2)
    begin(rig, "a", [0, 1, 2])
    offer(rig, "b", {"hospital-0": 80})
    wait_until_training(rig, "L4", "a")
    wait_until_nothing_is_listed(rig)

    def sent():
        rig.read()
        copy = rig.copies["a", leaving, "egress"]
        return sum(map(copy.count, (b" Ask ", b" Activations ", b" FeatureGradient ", b" Vote ")))

    def is_answered():
        return rig.call("jobs", rig.kit(revoked), by=revoked)["status"] == 0

    down = chance.sample(MEMBERS, 2)
    with strikes.holding("kill", down, chance), rig.noting("outages", kind="two members"):
        done = rig.call("decline", rig.kit(leaving), "a", by=leaving)
        rig.see("Q18", done["status"] == 0, f"`decline` exits {done['status']}: {done['err']}")
        rig.record["jobs"]["a"]["absent"] = [leaving]
        time.sleep(10)
        before = sent()
        rig.see("Q19", is_answered(), "`jobs` fails while the ledger is down")
        rig.dismissed.add(revoked)
        done = rig.call("certificate", "revoke", rig.dir, revoked)
        revoked_at = time.time()
        rig.see("X8", done["status"] == 0, f"`revoke` exits {done['status']}: {done['err']}")
        rig.see("X8", not is_answered(), f"the servers still answer {revoked}")
        done = rig.call("approve", rig.kit("hospital-0"), "b", by="hospital-0")
        rig.see("Q19", done["status"] == 1, f"`approve` exits {done['status']} without the ledger")
        strikes.strike("blackout", [name for name in rig.nodes if name not in down], 0, chance)
        strikes.strike("wipe", [chance.choice(rig.servers)], 0, chance)
    wait_until_training(rig, "C7", "a")
    time.sleep(10)
    answer(rig, "approve", "b", 0)
    rig.insist("leave-out", rig.dir, "a", revoked)
    rig.insist("stop", rig.kit("operator", "a"))
    finish_queue(rig)
    rig.see(
        "Q18", 0 < before == sent(), f"{leaving} sent {sent() - before} messages after `decline`"
    )
    shown = {job["name"]: job for job in json.loads(rig.insist("jobs", rig.dir, "--json")["out"])}
    said = [shown["a"]["state"], *shown["a"]["left_out"]]
    rig.compare("A69", "the job after `leave-out`", said, ["finished", revoked])
    late = rig.saved(revoked, "a", revoked_at)
    rig.see("X8", not late, f"{revoked} has saved {late} steps since it was revoked")


def recover_jobs(rig):
    """Three members lose their disks while two jobs train, one waits and one has finished."""
    rig.write_job("first", [80] * 2, 3)
    rig.launch(verb="serve")
    strikes, chance = Faults(rig), rig.chance
    rig.pace(2)
    begin(rig, "a", [0])
    begin(rig, "b", [1])
    offer(rig, "c", [80, 80], '[start]\nrun = "first"')
    answer(rig, "approve", "c", 0, 1)
    wait_until_training(rig, "Q15", "a", "b")
    strikes.strike("copy", rig.servers, 0, chance)
    wait_until_training(rig, "Q15", "a", "b")
    rig.kill(*MEMBERS)
    with rig.noting("outages", kind="lost ledger"):
        for name in chance.sample(MEMBERS, 3):
            shutil.rmtree(rig.state(name))
        rig.start(*MEMBERS)
        time.sleep(10)
    rig.call("recover", rig.dir, killed_after_s=chance.uniform(0.8, 3))
    rig.insist("recover", rig.dir)
    wait_until_training(rig, "Q20", "a", "b")
    wait_until_nothing_is_listed(rig)
    strikes.strike("rollback", [chance.choice(rig.servers)], 0, chance)  # from before `recover`
    wait_until_training(rig, "Q20", "a", "b")
    for job in "a", "b":
        rig.insist("stop", rig.kit("operator", job), chance=chance)
    finish_queue(rig)
