"""`start` is `serve` for the first job, so an alliance can change from the one to the other."""

from pathlib import Path

from splitledger.installation.commands import open_copy
from tests.clusters import splitledger
from tests.installation.served import Served

SITE = "hospital-0"


def test_a_server_that_was_drained_under_start_has_left_the_queue_too(tmp_path: Path) -> None:
    with Served(tmp_path, "studies = [64]", "trunk_servers = 3") as kits:
        kits.start(*kits.job.members, *kits.job.servers)
        kits.until("first", "running")
        kits.submit("second", "studies = [32]", approved_by=(SITE,))
        splitledger("drain", kits.root, "trunk-0")
        assert kits.processes["trunk-0"].wait(120) == 0
        kits.start(SITE)
        assert kits.processes[SITE].wait(300) == 0
        assert "trunk-0" not in open_copy(kits.kit(SITE)).servers
        assert kits.until("first", "finished")["saved_steps"] == 2
        assert kits.shown("second")["state"] == "waiting"

        kits.kill(*(staying := [*kits.job.members, *kits.job.servers[1:]]))
        kits.serve(*staying, SITE)
        kits.until("second", "finished")
        kits.check("first", SITE)
