"""The scenarios.

Each drives a `Rig`, and judges nothing that `judge.py` can tell from the record.
"""

import contextlib
import json
import random
import shutil
import signal
import socket
import ssl
import time
import tomllib

import numpy

from tests.promises.enrolment import PLANTED, write_scans
from tests.promises.faults import Faults
from tests.promises.rig import COMMAND, MEMBERS, STILL_S, SetUpError, until

ANY = {
    "kill hospital": 3,
    "kill server": 3,
    "kill member": 2,
    "pause hospital": 2,
    "pause server": 3,
    "pause member": 1,
    "cut hospital": 2,
    "cut server": 3,
    "cut member": 2,
    "wipe hospital": 1,
    "rollback hospital": 1,
    "damage hospital": 1,
    "wipe server": 1,
    "rollback server": 1,
    "damage server": 1,
    "wipe member": 1,
    "rollback member": 1,
    "damage member": 1,
}
MACHINES = {
    "kill machine": 4,
    "pause machine": 2,
    "cut machine": 3,
    "wipe machine": 2,
    "rollback machine": 2,
    "damage machine": 2,
    "kill server": 2,
    "kill hospital": 1,
    "pause hospital": 1,
    "damage hospital": 1,
}
BESIDE = [[f"trunk-{n}", f"ledger-{n}"] for n in range(4)]


def operate(rig, seconds, chance, orders=("snapshot", "snapshot", "status", "log", "pause")):
    """The operator gives commands meanwhile. Some are killed, and some are given twice."""
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        match chance.choice(orders):
            case "snapshot":
                rig.snapshot_meanwhile(random.Random(chance.random()))
            case "pause":
                rig.insist("pause", rig.dir, chance=chance)
                with rig.noting("outages", kind="pause"):
                    time.sleep(chance.uniform(1, 4))
                rig.insist("resume", rig.dir, chance=chance)
            case verb:
                rig.call(verb, rig.dir, "--json")
        time.sleep(chance.uniform(0, 2))


def storm(rig, faults, weights, seconds, apart_s=2.5, **orders):
    faults.aside(
        lambda chance: operate(rig, seconds, chance, **orders), random.Random(rig.chance.random())
    )
    faults.play(weights, seconds, apart_s)
    faults.join()


def trains(rig, names, since, within_s):
    """Whether each of these saves a step that it submits after that time, or has finished."""
    return until(
        lambda: all(
            rig.saved(name, submitted_after=since) or rig.running[name].poll() == 0
            for name in names
        ),
        within_s,
        0.3,
    )


def trains_again(rig, names):
    """The condition that they train from now on."""
    since = time.time()
    return lambda: trains(rig, names, since, 0)


def blackout(rig, faults):
    faults.strike("blackout", rig.nodes, 1, rig.chance)
    since = time.time()
    is_back = until(
        lambda: (
            rig.saved(submitted_after=since)
            or all(rig.running[name].poll() == 0 for name in rig.hospitals)
        ),
        90,
        0.5,
    )
    rig.see("C7", is_back, f"training resumes after a blackout. Waits: {rig.waits()}")


def faults(rig):
    """Every kind of fault, on nodes that each have a machine, with the hospitals' own scans.

    A hospital is retired.
    """
    rig.planted, pixels = PLANTED, numpy.random.default_rng(rig.record["seed"])
    for n, count in enumerate(studies := [1600, 1600, 1203, 1600]):
        write_scans(rig.home / "sites" / f"hospital-{n}", count, pixels)
    rig.write_job(
        "first",
        studies,
        4,
        "lease_s = 4.0",
        '[data]\nfindings = ["effusion", "mass"]\n[scans]\nfolder = "sites/{hospital}"',
        epochs=3,
    )
    rig.launch(mbit_s=2)
    strikes, chance = Faults(rig), rig.chance
    for group in rig.servers, MEMBERS, rig.hospitals:
        kind, name = chance.choice(["kill", "pause", "cut"]), chance.choice(group)
        until(lambda: all(map(rig.is_voting, MEMBERS)), 60)
        with strikes.holding(kind, [name], chance):
            others = [each for each in rig.hospitals if each != name]
            rig.see(
                "L3",
                trains(rig, others, time.time(), 15),
                f"the others train during `{kind}` of {name}. Waits: {rig.waits()}",
            )
    strikes.strike("pause", [chance.choice(rig.hospitals)], 5, chance)  # longer than the lease
    storm(rig, strikes, ANY | {"blackout all": 1}, 45)
    blackout(rig, strikes)
    rig.kill(gone := "hospital-3")
    rig.dismissed.add(gone)
    rig.insist("retire", rig.dir, gone, chance=chance)
    rig.start(gone)
    rig.finish()
    rig.check_apart("first", "hospital-2")


def shared(rig):
    """Five servers on three machines, each beside a member.

    Whole machines fail. Then servers are drained, and a key is revoked.
    """
    rig.write_job("first", [6400, 6400, 4803], 5)
    rig.launch(
        [
            ["trunk-0", "trunk-1", "ledger-0"],
            ["trunk-2", "trunk-3", "ledger-1"],
            ["trunk-4", "ledger-2"],
        ],
        mbit_s=2,
    )
    strikes, chance = Faults(rig), rig.chance
    with (
        strikes.holding("kill", rig.servers[2:], chance),
        rig.noting("outages", kind="one trunk machine"),
    ):
        time.sleep(6)
    storm(rig, strikes, MACHINES | {"blackout all": 1}, 40, 3.5)
    blackout(rig, strikes)
    rig.wait_for(
        "C5",
        "every server to be ready",
        lambda: sum(of["ready"] for of in rig.statuses().values()) == 5,
    )
    for name in "trunk-4", "trunk-2":
        said = rig.insist("drain", rig.dir, name, chance=chance)["out"]
        member = next(each for each in rig.beside(name) if each in MEMBERS)
        is_warned = member in said and "can be turned off" not in said
        rig.see("P13", is_warned, f"`drain` of {name}, beside {member}, says: {said}")
        rig.dismissed.add(name)
    for verb in "drain", "retire":
        status = rig.call(verb, rig.dir, "trunk-3")["status"]
        rig.see(
            "P6",
            status in (1, 2),
            f"`{verb}` of the last server of a second machine exits {status}",
        )
    intrude(rig)
    rig.dismissed.add("hospital-2")
    rig.insist("certificate", "revoke", rig.dir, "hospital-2")
    time.sleep(4)
    rig.insist("retire", rig.dir, "hospital-2")
    rig.finish()


def intrude(rig):
    def version(address, port, holder, newest):
        """That of the connection, or None if it is rejected.

        In TLS 1.3 a caller hears of that only when it reads.
        """
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode, context.maximum_version = (
            False,
            ssl.CERT_NONE,
            newest,
        )
        if holder:
            keys = rig.kit(holder) / "credentials" / holder
            context.load_cert_chain(keys / "certificate.pem", keys / "key.pem")
        with (
            contextlib.suppress(OSError),
            context.wrap_socket(socket.create_connection((address, port), 10)) as channel,
        ):
            channel.settimeout(3)
            channel.sendall(b"GET /version HTTP/1.0\r\n\r\n" if port != 7443 else b"")
            agreed = channel.version()
            with contextlib.suppress(TimeoutError):
                return agreed if channel.recv(100) else None
            return agreed
        return None

    server, member = rig.machines["trunk-0"].address, rig.machines["ledger-3"].address
    old, new = ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3
    rig.wait_for("C6", "every member to vote", lambda: all(map(rig.is_voting, MEMBERS)))
    rig.see(
        "X1", not version(server, 7443, "trunk-1", old), "a trunk server must reject TLS 1.2"
    )  # etcd 3.4.23 cannot be told to
    for address, port in (server, 7443), (member, 7380), (member, 7381):
        rig.see(
            "X1",
            version(address, port, "trunk-1", new) == "TLSv1.3",
            f"port {port} must speak TLS 1.3 with a server's key",
        )
        for newest in old, new:
            rig.see(
                "X1",
                not version(address, port, None, newest),
                f"port {port} must reject a caller without a certificate",
            )
            if port != 7443:
                rig.see(
                    "X2",
                    not version(address, port, "hospital-0", newest),
                    f"the member's port {port} must reject a hospital's certificate",
                )
    forged = rig.home / "forged"
    shutil.copytree(rig.dir, forged, ignore=shutil.ignore_patterns("kits"))
    shutil.copytree(
        rig.kit("hospital-0") / "credentials/hospital-0",
        forged / "credentials/operator",
        dirs_exist_ok=True,
    )
    (file := forged / "config/operator.toml").write_text(
        file.read_text().replace('name = "operator"', 'name = "hospital-0"')
    )
    done = rig.call("pause", forged, killed_after_s=15)
    is_paused = any(of["paused"] for of in rig.statuses().values())
    rig.see(
        "X2",
        done["status"] != 0 and not is_paused,
        f"`pause` with a hospital's key exits {done['status']}: {done['err'][-200:]}",
    )


def prune(rig):
    """Automatic pruning, many snapshots, and hospitals that lose their state folders or mirrors."""
    best = rig.chance.choice(["", "keep_best = true"])
    rig.write_job(
        "first",
        [1200, 1200, 805],
        3,
        "",
        f"[disks]\nhistory_mib = 8\n[training]\nround_steps = 2\n{best}",
        epochs=4,
    )
    rig.launch(mirrors=True, mbit_s=2)
    strikes = Faults(rig)
    strikes.strike("unmirror", [rig.chance.choice(rig.hospitals)], 0, rig.chance)
    weights = {
        "wipe hospital": 3,
        "damage hospital": 5,
        "rollback hospital": 3,
        "stranded hospital": 3,
        "unmirror hospital": 1,
        "kill hospital": 2,
        "kill server": 1,
        "damage server": 1,
        "cut hospital": 1,
    }
    storm(rig, strikes, weights, 55, 4, orders=("snapshot", "snapshot", "status"))
    rig.pace(None)
    total = sum(
        -(-count // 8) * 4 for count in rig.record["jobs"]["first"]["spec"]["studies"].values()
    )
    for moment in (
        lambda: rig.saved() == total,
        lambda: all(rig.running[name].poll() == 0 for name in rig.hospitals),
    ):
        rig.wait_for(
            "L4", "the end of the job", moment
        )  # when little is left that could repair a loss
        for name in rig.hospitals:
            strikes.aside(
                strikes.strike,
                rig.chance.choice(["wipe", "damage", "rollback", "stranded"]),
                [name],
                0,
                random.Random(rig.chance.random()),
            )
        strikes.join()
    rig.finish()
    rig.see(
        "C12",
        max(of["pruned"] for of in rig.statuses().values()),
        "the servers have pruned their history",
    )
    rig.check_apart("first", "hospital-0", is_pruned=True)


def lost_part(rig):
    """The servers prune by themselves.

    A snapshot is taken while a mirror is out of reach, and that hospital's disk is then damaged in
    a few bytes.
    """
    rig.write_job(
        "first", [64000, 64000], 3, "", "[disks]\nhistory_mib = 8\n[training]\nround_steps = 2"
    )
    rig.launch(mirrors=True, mbit_s=8)
    strikes, name = Faults(rig), rig.chance.choice(rig.hospitals)
    rig.wait_for(
        "C12", "the servers to prune", lambda: any(of["pruned"] for of in rig.statuses().values())
    )
    with strikes.holding("unmount", [name], rig.chance):
        rig.complete_snapshot()
        since = time.time()
        rig.wait_for(
            "C4",
            "training without the mirror",
            lambda: rig.saved(name, submitted_after=since) > 40,
        )
        rig.kill(name)
    strikes.strike("scratch", [name], 0, rig.chance)
    rig.wait_for("C3", "the hospital to train", trains_again(rig, [name]))
    rig.insist("stop", rig.dir)
    rig.finish()


def prune_by_hand(rig):
    """The operator prunes as the runbook says.

    A hospital with a working mirror then loses its state folder, at the worst moment.
    """
    rig.write_job("first", [64000] * 3, 3, "", "[training]\nround_steps = 4")
    rig.launch(mirrors=True, mbit_s=4)
    strikes = Faults(rig)
    rig.wait_for(
        "C4",
        "every mirror to be written",
        lambda: all([*rig.mirror(name).glob("*/checkpoint-*")] for name in rig.hospitals),
    )
    rig.complete_snapshot()
    rig.call("prune", rig.dir)
    for _ in range(10):  # until a mirror happens to be older than the snapshot, if one ever is
        time.sleep(rig.chance.uniform(0, 3))
        number = rig.complete_snapshot()
        if rig.insist("prune", rig.dir, "--snapshot", number, "--yes")["status"] == 0:
            rig.signal(signal.SIGSTOP, *rig.hospitals)
            if behind := [
                name
                for name in rig.hospitals
                if not [*rig.mirror(name).glob(f"*/snapshot-{number}")]
            ]:
                break
            rig.signal(signal.SIGCONT, *rig.hospitals)
    else:
        behind = rig.hospitals
    strikes.strike("wipe", [rig.chance.choice(behind)], 0, rig.chance)
    rig.signal(signal.SIGCONT, *rig.hospitals)
    rig.wait_for(
        "C3",
        "every hospital to train",
        trains_again(rig, rig.hospitals),
    )
    rig.insist("stop", rig.dir)
    rig.finish()


def recover(rig):
    """Two members are down.

    Later three lose their disks, which is beyond the fault model, and `recover` repairs that.
    `stop` ends the job.
    """
    rig.write_job("first", [64000, 64000], 3)
    rig.launch(mbit_s=8)
    strikes, chance = Faults(rig), rig.chance
    with (
        strikes.holding("kill", chance.sample(MEMBERS, 2), chance),
        rig.noting("outages", kind="two members"),
    ):
        time.sleep(20)
        rig.see(
            "L5",
            (waits := rig.waits()).keys() >= {*rig.hospitals, *rig.servers},
            f"every party says what it waits for: {waits}",
        )
    rig.wait_for("L4", "training to resume", trains_again(rig, rig.hospitals))
    is_clear = until(lambda: not rig.waits(), STILL_S)
    rig.see("A83", is_clear, f"nodes that train say that they wait: {rig.waits()}")
    rig.call("recover", rig.dir)
    rig.see(
        "C9",
        not any(of["generation"]["ends"] for of in rig.statuses().values()),
        "`recover` leaves a sound ledger alone",
    )
    rig.insist("pause", rig.dir, chance=chance)
    with rig.noting("outages", kind="pause"):
        strikes.strike("blackout", rig.nodes, 0, chance)
        time.sleep(15)
    rig.insist("resume", rig.dir, chance=chance)
    rig.wait_for("C7", "training to resume", trains_again(rig, rig.hospitals))
    rig.kill(*MEMBERS)
    with rig.noting("outages", kind="lost ledger"):
        for name in chance.sample(MEMBERS, 3):
            shutil.rmtree(rig.state(name))
        rig.start(*MEMBERS)
        time.sleep(10)
    rig.call("recover", rig.dir, killed_after_s=chance.uniform(0.8, 3))
    rig.insist("recover", rig.dir)
    rig.wait_for(
        "C9",
        "training to resume after `recover`",
        trains_again(rig, rig.hospitals),
    )
    rig.insist("stop", rig.dir, chance=chance)
    rig.finish()
    rig.check_apart("first", "hospital-1")


def launcher(rig):
    """`run` plays its own drill, in a job that keeps its best epoch, and is killed twice."""
    path = rig.write_job(
        "first",
        [800, 800, 403],
        3,
        "",
        "[disks]\nhistory_mib = 8\nmirror = true\n[training]\nkeep_best = true",
        epochs=4,
    )
    drill, again = (rig.home / f"{name}.toml" for name in ("drill", "again"))
    for out in drill, again:
        rig.must("drill", path, "--out", out, "--seed", rig.record["seed"], "--faults", 8)
    said, true = ([*map(str, tomllib.loads(each.read_text())["event"])] for each in (again, drill))
    rig.compare("A8", "the second drill of a seed", said, true)
    rig.record["machines"] = {name: name for name in rig.nodes}
    for steps in *sorted(rig.chance.sample(range(50, 800), 2)), None:
        rig.spawn("run", [COMMAND, "run", drill, "--dir", rig.dir])
        rig.wait_for(
            "S11",
            "`run` to go on",
            lambda steps=steps: rig.running["run"].poll() == 0 or (steps and rig.saved() > steps),
        )
        rig.running["run"].is_accounted_for = True
        rig.running["run"].kill()
    rig.dismissed |= set(json.loads((rig.dir / "report.json").read_text())["retired"])
    rig.record["jobs"]["first"]["is_finished"] = True


# The queue of jobs.


def states(rig):
    done = rig.call("jobs", rig.dir, "--json")
    return (
        {job["name"]: job["state"] for job in json.loads(done["out"])}
        if done["status"] == 0
        else {}
    )


def offer(rig, name, studies, tables="", chance=None):
    rig.insist(
        "submit",
        rig.dir,
        rig.write_job(name, studies, len(rig.servers), "", tables),
        "--name",
        name,
        chance=chance,
    )


def answer(rig, verb, job, *numbers, chance=None):
    for name in (f"hospital-{n}" for n in numbers):
        rig.insist(verb, rig.kit(name), job, by=name, chance=chance)


def finish_queue(rig):
    rig.pace(None)
    jobs = rig.record["jobs"]
    rig.wait_for(
        "L4",
        "every job to end",
        lambda: {*states(rig).values()} <= {"finished", "failed"} and len(states(rig)) == len(jobs),
    )

    def is_repaired():
        """Each hospital has as many snapshots as the servers, and no server is repairing."""
        for job in jobs:
            count = max(len([*rig.state(name, job).glob("snapshots/*")]) for name in rig.servers)
            parties = [
                name
                for name in rig.hospitals + rig.servers
                if name not in {*jobs[job].get("absent", ()), *rig.dismissed}
            ]
            if any(
                len([*rig.state(name, job).glob("snapshots/*.safetensors")]) < count
                for name in parties
            ):
                return False
        done = rig.call("jobs", rig.dir)
        return (
            done["status"] == 0
            and "repair" not in done["out"]
            and not any(map(still_repairs, rig.hospitals))
        )

    def still_repairs(name):
        said = [
            line
            for line in rig.log_of(name).rpartition("--- started")[2].splitlines()
            if "repaired" in line or "no longer waiting" in line
        ]
        return bool(said) and "repaired" in said[-1]

    rig.wait_for("Q8", "every node to have its data of all jobs", is_repaired)
    for name, state in states(rig).items():
        jobs[name]["is_finished"] = state == "finished"


def queue(rig):
    """Four jobs under `serve`, with faults.

    A hospital declines, another withdraws, and a cancelled job is tried again.
    """
    rig.write_job("first", [1600, 1600, 803], 3)
    rig.launch(BESIDE[:3], mbit_s=2, verb="serve")
    strikes, chance = Faults(rig), random.Random(rig.chance.random())

    def orders():
        offer(rig, "a", [800, 800, 400], chance=chance)
        rig.insist("cancel", rig.dir, "a", chance=chance)
        rig.insist("retry", rig.dir, "a", chance=chance)
        offer(rig, "b", [800, 803, 400], chance=chance)
        answer(rig, "approve", "b", 0, 1, chance=chance)
        answer(rig, "decline", "b", 2, chance=chance)
        answer(rig, "approve", "a", 0, 1, 2, chance=chance)
        rig.wait_for(
            "L4",
            "job a to finish",
            lambda: rig.saved(job="a") == 250 and states(rig).get("a") == "finished",
        )
        offer(rig, "c", [800, 3200, 400], '[start]\nrun = "a"', chance=chance)
        answer(rig, "approve", "c", 0, 1, 2, chance=chance)
        rig.wait_for("L4", "job c to train", lambda: rig.saved("hospital-1", "c"))
        answer(rig, "decline", "c", 1)

    strikes.aside(orders)
    strikes.play(MACHINES | {"wipe hospital": 1, "rollback hospital": 1, "blackout all": 1}, 110, 7)
    rig.pace(None)
    strikes.join()
    rig.record["jobs"]["b"]["absent"], rig.record["jobs"]["c"]["absent"] = (
        ["hospital-2"],
        ["hospital-1"],
    )
    (changed := rig.home / "changed.toml").write_text(
        (rig.home / "b.toml").read_text().replace("epochs = 1", "epochs = 2")
    )
    rig.wait_for("L4", "the servers to answer", lambda: states(rig))
    rig.see(
        "Q9",
        (status := rig.call("submit", rig.dir, changed, "--name", "b")["status"]) == 2,
        f"`submit` of a changed job exits {status}",
    )
    status = rig.call("approve", rig.kit("hospital-2"), "b", by="hospital-2")["status"]
    rig.see("Q4", status == 2, f"`approve` after `decline` exits {status}")
    finish_queue(rig)
    rig.check_apart("a", "hospital-0")


def old_queue(rig, asleep=()):
    """One machine returns with an old copy of the queue while the others are down.

    A job runs, and another waits for its second try.
    """
    rig.write_job("first", [160, 160, 160], 4)
    rig.launch(BESIDE, verb="serve")
    strikes, chance = Faults(rig), rig.chance
    rig.wait_for("L4", "the first job to finish", lambda: states(rig).get("first") == "finished")
    offer(rig, "a", [160, 160, 160])
    rig.insist("cancel", rig.dir, "a")
    rig.insist("retry", rig.dir, "a")
    answer(rig, "approve", "a", 1, 2)
    offer(rig, "b", [1600, 1600, 1600])
    old = chance.choice(BESIDE[:2])
    asleep = [name for group in BESIDE[:2] for name in group if name not in old] if asleep else []
    strikes.strike("copy", old, 0, chance)
    rig.kill(*asleep)
    rig.pace(2)
    answer(rig, "approve", "b", 0, 1, 2)
    rig.wait_for("L4", "job b to train", lambda: rig.saved(job="b") > 20, "b")
    answer(rig, "approve", "a", 0)
    down = [name for group in BESIDE for name in group if name not in old + asleep] + ["hospital-2"]
    with strikes.holding("kill", down, chance):
        strikes.strike("rewind", old, 0, chance)
        rig.start(*asleep)
        time.sleep(12)
    time.sleep(5)
    finish_queue(rig)


def old_queues(rig):
    """As `old-queue`, but a machine that was off before the running job began returns too."""
    old_queue(rig, asleep=True)


# A stalled hospital, with the built-in network and its 16 MiB of activations.


def stall(rig, servers, memory_mib, kinds):
    rig.write_job(
        "first",
        [64000] * 4,
        servers,
        f"trunk_memory_mib = {memory_mib}",
        "[data]\nheld_out = 64",
        is_small=False,
    )
    if (done := rig.provision())["status"]:
        raise SetUpError(f"provision: {done['err']}")
    rig.start(*MEMBERS, *rig.servers)
    until(
        lambda: (
            rig.record["exits"] or sum(of["ready"] for of in rig.statuses().values()) == servers
        ),
        120,
        1,
    )
    if rig.record["exits"]:
        raise SetUpError(f"the servers do not start: {rig.record['exits']}")
    rig.weigh_servers()
    rig.start(*rig.hospitals)
    if not trains(rig, rig.hospitals, 0, 180):
        raise SetUpError(f"the alliance does not start: {rig.waits()} {rig.record['exits']}")
    for kind, for_s in ("nothing", 6), *kinds:
        name = rig.chance.choice(rig.hospitals)
        names = sorted({*rig.hospitals} - {name}) if kind == "slow links" else [name]
        with rig.noting("stalls", kind=kind, nodes=names):
            rig.pace(10 if kind.startswith("slow") else None, *names)
            rig.signal(signal.SIGSTOP if kind == "pause" else 0, name)
            until(rig.weigh_servers, for_s, 0.5)
            rig.statuses()
        rig.signal(signal.SIGCONT, name)
        rig.pace(None, *names)
        trains(rig, rig.hospitals, time.time(), 60)
    rig.insist("stop", rig.dir)
    rig.finish()


def stall_one_step(rig):
    """Two servers with memory for one step each, and a hospital on a link of 10 Mbit/s."""
    stall(rig, 2, 48, [("slow link", 25)])


def stall_two_steps(rig):
    """Two servers with memory for two steps each.

    A hospital is paused for 30 s, and later one has a link of 10 Mbit/s.
    """
    stall(rig, 2, 144, [("pause", 30), ("slow link", 15)])


def stall_several(rig):
    """Two servers with memory for two steps each, and three hospitals of four on 10 Mbit/s."""
    stall(rig, 2, 144, [("slow links", 40)])
