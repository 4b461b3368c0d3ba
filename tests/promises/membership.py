"""Scenarios in which nodes join a run, are replaced, or stay away from it."""

import contextlib
import http.client
import json
import os
import shutil
import signal
import ssl
import time

from tests.promises.faults import Faults
from tests.promises.rig import COMMAND, MEMBERS, SetUpError, shell, until
from tests.promises.scenarios import (
    answer,
    finish_queue,
    offer,
    states,
    trains,
    trains_again,
)

RETIRE_AFTER_S = 30


def etcds(rig, member):
    """Whether each etcd in that member's list has ever run and may vote, by its ID."""
    context, keys = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), rig.kit("trunk-0") / "credentials"
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(keys / "trunk-0/certificate.pem", keys / "trunk-0/key.pem")
    link = http.client.HTTPSConnection(
        rig.machines[member].address, 7380, timeout=5, context=context
    )
    with contextlib.closing(link), contextlib.suppress(OSError, KeyError, ValueError):
        link.request("POST", "/v3/cluster/member/list", "{}")
        listed = json.load(link.getresponse())["members"]
        return {each["ID"]: each.get("name") and not each.get("isLearner") for each in listed}
    return {}


def move(rig, name):
    """Its kit goes to a new machine, which gets its address. Returns the old one's new name."""
    old, machine = f"old-{name}", rig.new_machine()
    shell(f"{rig.machines[name].inside} ip address del {rig.machines[name].address}/32 dev eth0")
    machine.answer_to(rig.machines[name].address)
    rig.machines[old], rig.machines[name] = rig.machines[name], machine
    for each in {*rig.machines.values()}:
        shell(f"{each.inside} ip neighbour flush all")
    shell("ip neighbour flush all")
    rig.running[old] = rig.running.pop(name)
    (rig.home / f"{name}.log").rename(rig.home / f"{old}.log")
    shutil.copytree(rig.kit(name), rig.kit(old), ignore=shutil.ignore_patterns("nodes"))
    # Under `start`, the process that the scenario holds back would be only the member's parent.
    rig.spawn(name, [*machine.inside.split(), COMMAND, "ledger", rig.kit(old)])
    return old


def saves_nothing_on_two(rig, strikes, down, when):
    """Only the old machine's vote could make a majority now."""
    with strikes.holding("kill", down, rig.chance), rig.noting("outages", kind="two members"):
        since = time.time()
        time.sleep(12)
        count = rig.saved(submitted_after=since)
    rig.see("C11", not count, f"{count} steps were saved without {' and '.join(down)}, {when}")


def replaced_member(rig):
    """A member is replaced while its old machine is paused. Two of the others then fail, twice.

    The old machine wakes just as the new one's etcd gets its vote, and is later started again.
    """
    rig.write_job("first", [64000, 64000], 2, "lease_s = 10.0")
    rig.launch(mbit_s=4)
    strikes, (name, kept, *down) = Faults(rig), rig.chance.sample(MEMBERS, 4)
    with strikes.holding("kill", [name], rig.chance):
        rig.machines[name].answer_to(rig.machines[name].address)
    rig.wait_for("C6", "every member to vote", lambda: all(map(rig.is_voting, MEMBERS)))
    if len(before := etcds(rig, kept)) != len(MEMBERS):
        raise SetUpError(f"{kept} lists the etcds {before}")
    rig.signal(signal.SIGSTOP, name)
    old = move(rig, name)
    new = rig.running[name].pid

    def has_vote():
        return any(votes for each, votes in etcds(rig, kept).items() if each not in before)

    def has_vote_after_a_turn():
        """The new member's own process runs only in short turns. Its etcd is not held."""
        os.kill(new, signal.SIGCONT)
        time.sleep(0.002)
        os.kill(new, signal.SIGSTOP)
        time.sleep(0.02)
        return has_vote()

    until(lambda: etcds(rig, kept).keys() - before.keys(), 60, 0.01)
    if not until(has_vote_after_a_turn, 30, 0):  # on a busy machine, such turns can be too short
        os.kill(new, signal.SIGCONT)
    rig.see("C6", until(has_vote, 120, 0), f"{name} gets a vote on its new machine")
    os.kill(new, signal.SIGSTOP)
    rig.signal(signal.SIGCONT, old)
    time.sleep(7)  # in which its etcd gives up its broken connections, and dials again
    saves_nothing_on_two(rig, strikes, down, "after the old machine had woken")
    os.kill(new, signal.SIGCONT)
    rig.wait_for("C6", "every member to vote", lambda: all(map(rig.is_voting, MEMBERS)))
    rig.wait_for("L4", "training to resume", trains_again(rig, rig.hospitals))
    rig.kill(old)
    rig.spawn(old, [*rig.machines[old].inside.split(), COMMAND, "start", rig.kit(name)])
    time.sleep(8)
    saves_nothing_on_two(rig, strikes, down, "after the old machine had started again")
    rig.wait_for("L4", "training to resume", trains_again(rig, rig.hospitals))
    rig.see("C11", not rig.is_voting(old), f"the old machine of {name} says that it votes")
    rig.insist("stop", rig.dir)
    rig.finish()


def retired(rig):
    return {name for of in rig.statuses().values() for name in of["retired"]}


def retires_nobody(rig, when):
    time.sleep(RETIRE_AFTER_S + 10)
    gone = retired(rig)
    rig.see("L7", not gone, f"{sorted(gone)} were retired {when}")
    rig.dismissed |= gone


def absences(rig):
    """A hospital is down in a pause. Two lose their state folders, and one its way to its mirror.

    Only then does one stay away, while the ledger fails for a moment again and again. A fourth
    hospital has trained all its steps before any of this, or no absence would count.
    """
    top = f"lease_s = 10.0\nretire_after_s = {RETIRE_AFTER_S}"
    tables = "[disks]\nhistory_mib = 8\n[training]\nround_steps = 2"
    rig.write_job("first", [64000] * 3 + [400], 2, top, tables)
    rig.launch(mirrors=True, mbit_s=4)
    strikes, chance = Faults(rig), rig.chance
    absent = rig.hospitals[2]  # the forgeries need hospital-0 to stay
    stranded, slow = chance.sample(rig.hospitals[:2], 2)

    def all_train():
        staying = [name for name in rig.hospitals[:3] if name not in rig.dismissed]
        rig.wait_for("L4", "every hospital to train", trains_again(rig, staying))

    rig.wait_for("L4", "hospital-3 to train all its steps", lambda: rig.saved("hospital-3") == 50)
    rig.insist("pause", rig.dir)
    with strikes.holding("kill", [absent], chance), rig.noting("outages", kind="pause"):
        retires_nobody(rig, "in a pause")
    rig.insist("resume", rig.dir)
    all_train()
    rig.wait_for(
        "C12", "the servers to prune", lambda: any(of["pruned"] for of in rig.statuses().values())
    )
    with Faults(rig).holding("unmount", [stranded], chance):  # `strikes` has one fault at a node
        rig.pace(None, stranded, slow)  # or the rebuilds would be hurried
        with strikes.holding("wipe", [stranded, slow], chance):
            rig.pace(0.5, stranded, slow)
        retires_nobody(rig, "while they rebuilt their weights or waited for a mirror")
    rig.pace(4)
    all_train()
    rig.kill(absent)
    rig.dismissed.add(absent)
    since, outages = time.monotonic(), 0
    while outages < 5 and not until(lambda: absent in retired(rig), 16, 2):
        strikes.strike("pause", chance.sample(MEMBERS, 2), 4, chance)
        outages += 1
    took_s = time.monotonic() - since
    rig.see(
        "L7",
        outages < 5 and took_s > RETIRE_AFTER_S - 2,  # it was last heard a moment before the kill
        f"{absent} is {'' if outages < 5 else 'not '}retired after {took_s:.0f} s of absence, "
        f"with {outages} outages of 4 s",
    )
    if absent not in retired(rig):
        rig.insist("retire", rig.dir, absent)
    rig.insist("stop", rig.dir)
    rig.finish()


def takes_steps(rig, server, job):
    def has_saved():
        done = rig.call("log", rig.kit("operator", job), "--json")
        steps = map(json.loads, done["out"].splitlines())
        return any(step["outcome"] == "saved" and step["server"] == server for step in steps)

    done = rig.insist("add-server", rig.kit("operator", job), server, chance=rig.chance)
    rig.see(
        "P9",
        done["status"] == 0 and until(has_saved, 90, 2),
        f"{server} takes no step of job {job}. `add-server` exits {done['status']}: "
        f"{done['err'][-200:]} Waits: {rig.waits(job)}",
    )


def newcomers(rig):
    """A hospital is admitted while another is down, and a server is added to each of two jobs.

    The hospital is named like one of a server's tables. The second job is down to one machine.
    """
    rig.write_job("first", [1600, 1600], 2, "lease_s = 10.0", epochs=2)
    rig.launch(mbit_s=1, verb="serve")
    strikes, chance = Faults(rig), rig.chance
    rig.enrol_hospital(late := chance.choice(["log", "rounds", "owner"]), 403)
    with strikes.holding("kill", ["hospital-1"], chance):
        rig.insist("admit", rig.dir, late, chance=chance)
        rig.start(late)
        rig.see("P9", trains(rig, [late], 0, 90), f"{late} does not train. Waits: {rig.waits()}")
    rig.enrol(1)
    takes_steps(rig, "trunk-2", "first")
    strikes.strike("kill", ["trunk-0"], 0, chance)
    rig.pace(None)
    rig.wait_for("P9", "the first job to finish", lambda: states(rig).get("first") == "finished")
    rig.see("P9", rig.saved(late) == 2 * 51, f"{late} has saved {rig.saved(late)} of 102 steps")
    rig.pace(2)
    offer(rig, "a", [64000, 64000])
    rig.record["jobs"]["a"]["absent"] = [late]
    answer(rig, "approve", "a", 0, 1)
    rig.wait_for("L4", "job a to train", lambda: rig.saved(job="a") > 20, "a")
    with Faults(rig).holding("kill", rig.servers[1:], chance):
        rig.enrol(1)
        takes_steps(rig, "trunk-3", "a")
    rig.insist("stop", rig.kit("operator", "a"))
    finish_queue(rig)
