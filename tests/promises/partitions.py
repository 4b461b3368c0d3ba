"""The queue of jobs while the network is split in two, and each side has two trunk machines.

Only the side with three members can change the queue. Commands are always typed on the operator's
side, also those of a hospital.
"""

import contextlib
import json
import time

from tests.promises.faults import Faults
from tests.promises.one_ledger import begin, wait_until_finished, wait_until_training
from tests.promises.repairs import wait_until_nothing_is_listed
from tests.promises.rig import MEMBERS, shell, until
from tests.promises.scenarios import answer, finish_queue, offer, states

STUDIES = [960, 963]
STEPS = 241


@contextlib.contextmanager
def split(rig, far):
    """These machines reach only each other. Every packet between the two sides is dropped."""

    def plug_into(bridge):
        ports = (rig.machines[name].port for name in far)
        shell(" && ".join(f"ip link set dev {port} master {bridge}" for port in ports))

    with rig.noting("faults", kind="cut", nodes=far):
        plug_into("far")
        yield
        plug_into("hub")


def partitions(rig):
    """The network splits during `submit`, `cancel`, a job's end and the next job's start."""
    rig.write_job("first", STUDIES, 4)
    rig.launch(mbit_s=1, verb="serve")
    shell("ip link add name far type bridge && ip link set dev far up")
    strikes, chance = Faults(rig), rig.chance
    near = chance.sample(rig.servers, 2)
    far = [name for name in rig.servers if name not in near]
    far += [*chance.sample(MEMBERS, 3), *rig.hospitals]
    strikes.strike("copy", near[:1], 0, chance)

    def approved(job, tables=""):
        offer(rig, job, STUDIES, tables, chance)
        answer(rig, "approve", job, 0, 1)

    def in_vain(*words):
        status = rig.call(*words)["status"]
        rig.see("Q19", status == 1, f"`{words[0]}` exits {status} on the side without the ledger")

    def until_saved(job, steps):
        rig.wait_for("L4", f"{steps} steps of {job}", lambda: rig.saved(job=job) >= steps, job)

    def until_it_trains(job):
        rig.pace(0.5)
        until_saved(job, 10)

    def until_trained(job):
        rig.pace(None)
        until_saved(job, STEPS)

    # One side is offered a job, while the other finishes the running one.
    with split(rig, far):
        in_vain("submit", rig.dir, path := rig.write_job("a", STUDIES, 4), "--name", "a")
        until_trained("first")
    rig.insist("submit", rig.dir, path, "--name", "a", chance=chance)
    answer(rig, "approve", "a", 0, 1)
    until_it_trains("a")

    # One side tries to cancel the running job. The other finishes that job, and begins the next.
    approved("b")
    with split(rig, far):
        in_vain("cancel", rig.dir, "a")
        until_trained("a")
        rig.pace(0.5)
        until_it_trains("b")

    # One side tries to cancel a job that waits, while the other trains it. An old disk comes back.
    approved("c", '[start]\nrun = "first"')
    with split(rig, far):
        until_trained("b")
        until_it_trains("c")
        in_vain("cancel", rig.dir, "c")
        strikes.strike("rollback", near[:1], 0, chance)
        time.sleep(10)

    # The operator's side has the ledger, and cancels a job. An old disk comes back there.
    offer(rig, "d", STUDIES, "", chance)
    wait_until_nothing_is_listed(rig)
    with split(rig, [*far[:3], *rig.hospitals]):
        rig.insist("cancel", rig.dir, "d")
        strikes.strike("rollback", near[:1], 0, chance)
        time.sleep(10)
    rig.wait_for("Q5", "job d to be cancelled", lambda: states(rig).get("d") == "failed", "d")
    wait_until_nothing_is_listed(rig)
    rig.insist("retry", rig.dir, "d", chance=chance)
    answer(rig, "approve", "d", 0, 1)

    # The network splits anywhere, again and again, while one job ends and the next begins.
    approved("e")
    rig.pace(None)
    until_saved("d", STEPS - 20)
    for _ in range(8):
        with split(rig, chance.sample(rig.nodes, chance.randint(2, 7))):
            time.sleep(chance.uniform(1, 6))
    finish_queue(rig)
    rig.check_apart("c", "hospital-0")


def cancels(rig):
    """A job is offered, and later cancelled as it trains, while its hospitals are cut off.

    In between, a hospital declines the job while no server runs. The job is tried again, for its
    snapshot. Another starts from it, and is removed while a server with an old disk is away.
    """
    rig.write_job("first", [80] * 3, 4)
    rig.launch(verb="serve")
    shell("ip link add name far type bridge && ip link set dev far up")
    strikes, chance, leaving = Faults(rig), rig.chance, "hospital-2"
    near, _, *far = chance.sample(rig.servers, 4)
    far += [chance.choice(MEMBERS), *rig.hospitals]

    def shown(job):
        done = rig.call("jobs", rig.dir, "--json")
        listed = json.loads(done["out"]) if done["status"] == 0 else []
        return next((each for each in listed if each["name"] == job), {})

    def exits(promise, wanted, *words, by="operator"):
        done = rig.call(*words, by=by)
        said = f"`{' '.join(done['words'])}` exits {done['status']}: {done['err']}"
        rig.see(promise, done["status"] == wanted, said)

    wait_until_finished(rig, "first")
    wait_until_nothing_is_listed(rig)
    exits("Q24", 1, "snapshot", rig.dir)
    rig.pace(2)
    with split(rig, far):
        begin(rig, "a", [0, 1, 2])
    wait_until_training(rig, "Q5", "a")
    exits("Q10", 2, "remove", rig.dir, "a", "--yes")

    with strikes.holding("kill", [near, *sorted({*rig.servers} - {near})], chance):  # copies `near`
        exits("Q22", 1, "decline", rig.kit(leaving), "a", by=leaving)
        declined_at = time.time()
    rig.record["jobs"]["a"] |= {"absent": [leaving], "is_cancelled": True}
    rig.wait_for("Q22", "the withdrawal", lambda: leaving in shown("a").get("declined", ()), "a")
    wait_until_training(rig, "L4", "a")
    late = rig.saved(leaving, "a", declined_at)
    rig.see("Q22", not late, f"{leaving} has saved {late} steps since `decline`")

    wait_until_nothing_is_listed(rig)
    with split(rig, far):
        rig.insist("cancel", rig.dir, "a", chance=chance)
        strikes.strike("rollback", [near], 0, chance)
        time.sleep(10)
    rig.wait_for("Q5", "job a to be cancelled", lambda: shown("a").get("state") == "failed", "a")
    wait_until_nothing_is_listed(rig)
    rig.insist("retry", rig.dir, "a")
    rig.pace(None)
    rig.wait_for("Q21", "job a to end again", lambda: shown("a").get("state") == "failed", "a")
    failure = shown("a").get("failure")
    rig.see("Q21", "cancel" in str(failure), f"job a has ended because {failure}")

    offer(rig, "b", [80, 80], '[start]\nrun = "a"')
    answer(rig, "approve", "b", 0, 1)
    wait_until_finished(rig, "b")
    exits("Q10", 2, "remove", rig.dir, "a", "--yes")
    wait_until_nothing_is_listed(rig)

    def holders():
        return [name for name in rig.servers if [*rig.state(name, "b").glob("**/*.safetensors")]]

    before, again = holders(), Faults(rig)
    again.strike("copy", [near], 0, chance)
    with again.holding("rollback", [near], chance):
        rig.insist("remove", rig.dir, "b", "--yes", chance=chance)
    is_gone = near in before and until(lambda: not holders(), 120, 1)
    rig.see("Q23", is_gone, f"{before} had job b's files, and {holders()} still have")
    rig.see("Q23", shown("b").get("removed"), "`jobs` does not show job b as removed")
    exits("Q23", 2, "retry", rig.dir, "b")
    rig.record["jobs"]["b"]["is_removed"] = True
    finish_queue(rig)
    rig.record["jobs"]["a"]["is_finished"] = True  # so its final snapshot is judged like any other
