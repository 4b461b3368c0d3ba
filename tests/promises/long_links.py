"""A scenario in which the hospitals are far away, so that their payloads travel in pieces."""

import collections
import multiprocessing
import re
import subprocess

from benchmarks.paths import NetworkPath, carry, new_device
from tests.promises.faults import Faults
from tests.promises.rig import SetUpError, shell, until
from tests.promises.scenarios import ANY, blackout, storm, trains, trains_again

PATH = NetworkPath(mbit_s=200, round_trip_ms=80)
PAYLOAD_BYTES = 2 << 20  # of `build_wide`


def lengthen(machine):
    """Puts the long path between a machine and the hub."""
    bridge, devices = f"far-{machine.port}", []
    shell(f"ip link add name {bridge} up type bridge")
    shell(f"ip link set dev {machine.port} master {bridge}")
    for name, master in (f"out-{machine.port}", bridge), (f"in-{machine.port}", "hub"):
        devices.append(new_device(name, PATH, is_ethernet=True))
        shell(f"ip link set dev {name} master {master} txqueuelen 10000 up")
    for ends in devices, devices[::-1]:
        forks = multiprocessing.get_context("fork")
        forks.Process(target=carry, args=(*ends, PATH), daemon=True).start()


def traffic(machine):
    """Returns the kernel's counts of the bytes that each open connection has sent and received."""
    text = subprocess.check_output([*machine.inside.split(), "ss", "-tinHO"], text=True)
    found = collections.Counter()
    for line in text.splitlines():
        own, peer = line.split()[3:5]
        for way, count in re.findall(r"\bbytes_(acked|received):(\d+)", line):
            found[own, peer, way] = int(count)
    return found


def server_with_lanes(rig, hospital):
    """Returns a server with which the hospital exchanges pieces within a minute, or None.

    Whole payloads go up and down one connection in turn. So a connection is a lane if it carries
    more than a payload in one direction, and next to nothing in the other.
    """
    before = traffic(machine := rig.machines[hospital])

    def found():
        since, lanes = traffic(machine) - before, collections.Counter()
        for (own, peer, way), count in since.items():
            back = since[own, peer, "received" if way == "acked" else "acked"]
            lanes[peer, way] += count > 1.5 * PAYLOAD_BYTES and back < PAYLOAD_BYTES / 32
        for name, address in rig.record["addresses"].items():
            if min(lanes[address, "acked"], lanes[address, "received"]) >= 2:
                return name
        return None

    return until(found, 60, 0.5)


def long_link(rig):
    """Both hospitals have a round trip of 80 ms. Each end fails while pieces are on their way.

    Random faults and a blackout follow.
    """
    rig.write_job("first", [64000] * 2, 3, "lease_s = 10.0", build="build_wide")
    rig.record["jobs"]["first"]["cut_bytes"] = PAYLOAD_BYTES
    if (done := rig.provision())["status"]:
        raise SetUpError(f"provision: {done['err']}")
    for name in rig.hospitals:
        lengthen(rig.machines[name])
    rig.start(*rig.nodes)
    if not trains(rig, rig.hospitals, 0, 180):
        raise SetUpError(f"the alliance does not start: {rig.waits()} {rig.record['exits']}")
    strikes, chance = Faults(rig), rig.chance

    def server_of(hospital, when):
        rig.wait_for("L4", f"{hospital} to train {when}", trains_again(rig, [hospital]))
        server = server_with_lanes(rig, hospital)
        rig.see("L12", server, f"{hospital} uses no lanes {when}")
        return server or rig.servers[0]

    when = "before any fault"
    for kind in "kill", "pause", "cut":
        hospital = chance.choice(rig.hospitals)
        strikes.strike(kind, [server_of(hospital, when)], 3, chance)
        server_of(hospital, f"after `{kind}` of its server")
        strikes.strike(kind, [hospital], 3, chance)
        when = f"after `{kind}` of {hospital}"
    server_of(hospital, when)
    strikes.strike("wipe", [hospital], 0, chance)
    server_of(hospital, "after its rebuild")
    storm(rig, strikes, ANY, 25, orders=("snapshot", "status"))
    blackout(rig, strikes)
    for hospital in rig.hospitals:
        server_of(hospital, "after a blackout")
    rig.insist("stop", rig.dir)
    rig.finish()
