"""Trunk servers that share a host lose their disks together, and the run must survive that."""

import os
import shutil
import signal
from pathlib import Path

import pytest

from splitledger.config.folder import RunFolder
from splitledger.config.job import MEMBERS
from tests.alliance.kits import Kits
from tests.clusters import signal_group, splitledger, wait_until
from tests.repository import ROOT

LIGHT = ("[network]", 'build = "small:build"', f'path = "{ROOT}/examples/networks"')
SITE = "hospital-0"


def start_the_servers(kits: Kits) -> None:
    def ready() -> int:
        return splitledger("status", kits.root, status=None).stdout.count(": ready,")

    kits.start(*kits.job.members, *kits.job.servers)
    wait_until(lambda: ready() == kits.job.trunk_servers)


def wipe(kits: Kits, *names: str) -> None:
    for name in names:
        os.killpg(kits.processes[name].pid, signal.SIGKILL)
    for name in names:
        signal_group(kits.processes[name].pid, signal.SIGKILL)
        kits.processes[name].wait()
        shutil.rmtree(RunFolder(kits.kit(name)).state(name))


def test_a_hospital_rebuilds_after_the_host_of_three_of_six_servers_is_wiped(
    tmp_path: Path,
) -> None:
    job = ("studies = [1280]", "trunk_servers = 6", "in_flight = 1", *LIGHT)
    with Kits(tmp_path, *job, "[training]", "round_steps = 1") as kits:
        crowded = kits.job.servers[:3]
        kits.hosts |= dict.fromkeys(crowded, kits.hosts["trunk-0"])
        kits.provision("--trial")
        start_the_servers(kits)
        kits.start(SITE)
        kits.until_more_saved(SITE, 20)
        wipe(kits, SITE, *crowded)
        kits.start(SITE, *crowded)
        assert kits.processes[SITE].wait(200) == 0
        wait_until(lambda: all(each and each["settled"] for each in kits.status().values()))
        splitledger("verify", kits.root)
        splitledger("replay", kits.kit(SITE))

        # Three disks of one machine are not three replicas.
        [whole, *_] = kits.home.glob("machines/*/nodes/*/blobs/sum.1.*")
        content = whole.read_bytes()
        root = kits.gather()
    for name in kits.job.servers:
        (path := root.state(name) / "blobs" / whole.name).unlink(missing_ok=True)
        if name in crowded:
            path.write_bytes(content)
    said = splitledger("verify", root.root, status=None).stdout
    assert "the sum of round 1 is on fewer than 3 machines" in said


def test_no_order_leaves_the_servers_on_one_machine(tmp_path: Path) -> None:
    with Kits(tmp_path, "studies = [32]", "trunk_servers = 3", *LIGHT) as kits:
        kits.hosts["trunk-1"] = kits.hosts["trunk-0"]
        kits.provision()
        start_the_servers(kits)
        for order in "drain", "retire":
            refusal = splitledger(order, kits.root, "trunk-2", status=2).stderr
            assert "would be on one machine" in refusal and "`splitledger add-server`" in refusal
        wipe(kits, "trunk-2")
        kits.hosts["trunk-3"] = kits.hosts["ledger-0"]
        kits.provision()
        splitledger("add-server", kits.root, "trunk-3")
        kits.start("trunk-3")
        wait_until(lambda: "trunk-3: ready" in splitledger("status", kits.root).stdout)
        splitledger("retire", kits.root, "trunk-2")


@pytest.mark.parametrize(
    ("servers", "shared", "words"),
    [
        (1, (), "Raise `trunk_servers`"),
        (3, ("trunk-0", "trunk-1", "trunk-2"), "Give `hosts.trunk-2` another host"),
        (3, (MEMBERS[0], MEMBERS[-1]), f"`hosts.{MEMBERS[0]}` and `hosts.{MEMBERS[-1]}` are both"),
    ],
)
def test_only_a_trial_may_depend_on_one_machine(
    tmp_path: Path, servers: int, shared: tuple[str, ...], words: str
) -> None:
    kits = Kits(tmp_path, "studies = [32]", f"trunk_servers = {servers}")
    kits.hosts |= dict(zip(shared, ["big.example", "Big.Example", "big.example"], strict=False))
    with pytest.raises(AssertionError, match=words):
        kits.provision()
    assert not kits.root.exists()
    splitledger("provision", kits.file, "--dir", kits.root, status=2)
    kits.provision("--trial")


@pytest.mark.drill
def test_status_and_the_hospital_say_which_of_two_machines_is_missing(tmp_path: Path) -> None:
    with Kits(tmp_path, "studies = [32000]", "trunk_servers = 2", *LIGHT) as kits:
        kits.provision("--trial")
        start_the_servers(kits)
        kits.start(SITE)
        kits.until_more_saved(SITE)
        wipe(kits, "trunk-0")
        command = "`splitledger retire DIR trunk-0`"
        wait_until(lambda: command in kits.waiting(SITE))
        said = splitledger("status", kits.root, status=None).stdout
        assert "trunk-1: waiting for a trunk server on the machine" in said and command in said
        splitledger("retire", kits.root, "trunk-0")
        kits.until_more_saved(SITE)
