"""The queue of jobs while the network is split in two, and each side has two trunk machines.

Only the side with three members can change the queue. Commands are always typed on the operator's
side, also those of a hospital.
"""

import contextlib
import time

from tests.promises.faults import Faults
from tests.promises.repairs import wait_until_nothing_is_listed
from tests.promises.rig import MEMBERS, shell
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
