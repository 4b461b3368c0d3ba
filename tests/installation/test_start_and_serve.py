"""`start` is `serve` for the first job, so an alliance can change from the one to the other."""

from pathlib import Path

from splitledger.config.folder import RunFolder
from splitledger.jobs.commands import open_copy
from splitledger.operations import orders
from tests.clusters import splitledger, wait_until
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


def test_a_drain_that_was_interrupted_can_be_run_again(tmp_path: Path) -> None:
    """The server has drained and exited meanwhile, and the queue has not been told."""
    with Served(tmp_path, "studies = [64]", "trunk_servers = 3") as kits:
        kits.start(*kits.job.members, *kits.job.servers)
        kits.until("first", "running")
        wait_until(
            lambda: splitledger("status", kits.root, status=None).stdout.count(": ready") > 2
        )
        orders.give(RunFolder(kits.root), orders.drain, "trunk-0")
        assert kits.processes["trunk-0"].wait(120) == 0
        assert "trunk-0 has left" in splitledger("drain", kits.root, "trunk-0").stdout
        assert "trunk-0" in open_copy(kits.root).queue.gone
