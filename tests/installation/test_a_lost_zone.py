"""An alliance at work names its zones, and then loses the one with half of its ledger."""

import shutil
from pathlib import Path

from tests.clusters import splitledger, wait_until
from tests.installation.served import OWN_NETWORK, Served

SITE = "hospital-0"
NORTH = ["trunk-0", "trunk-1", "trunk-2", "ledger-0", "ledger-1"]
SMALL_ROUNDS = "[training]\nround_steps = 1"


def test_zones_that_are_named_later_protect_the_finished_job_and_the_running_one(
    tmp_path: Path,
) -> None:
    job = "studies = [640]", "trunk_servers = 5", OWN_NETWORK, SMALL_ROUNDS
    with Served(tmp_path, *job) as kits:
        kits.serve()
        kits.until("first", "finished")
        kits.submit("second", "studies = [960000]", *job[1:], approved_by=(SITE,))
        kits.until_saved("second", 20)

        kits.zones = {"north": NORTH, "south": ["trunk-3", "ledger-2"]}
        kits.zones["west"] = ["trunk-4", "ledger-3"]
        said = kits.provision("--trial")
        assert "training waits for its ledger members" in said and "zones have changed" in said
        assert "are not in force" in splitledger("jobs", kits.root).stdout
        assert "are not in force" in splitledger("drain", kits.root, "trunk-4", status=1).stderr
        for name in "trunk-4", *kits.job.members:  # the other servers hear of them
            kits.kill(name)
            kits.renew_node_file(name)
            kits.serve(name)
        # A server checks the finished job only once it has heard of the zones.
        wait_until(lambda: "zone north" in splitledger("status", kits.folder("second")).stdout)
        wait_until(lambda: "waiting for" not in splitledger("jobs", kits.root).stdout, within_s=300)

        kits.kill(*NORTH)
        for name in NORTH:
            shutil.rmtree(kits.kit(name))
            shutil.copytree(kits.root / "kits" / name, kits.kit(name))
            kits.renew_node_file(name)
        saved = kits.shown("second")["saved_steps"]
        kits.serve(*NORTH)
        kits.until_saved("second", saved + 20)
        splitledger("stop", kits.folder("second"))
        kits.until("second", "finished")
        wait_until(lambda: "waiting for" not in splitledger("jobs", kits.root).stdout, within_s=300)
        for name in "first", "second":
            kits.check(name, SITE)
