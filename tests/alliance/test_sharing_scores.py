"""A job that keeps its best epoch does not train on in silence while no hospital shares a score."""

from pathlib import Path

from tests.alliance.kits import Kits
from tests.clusters import splitledger, wait_until

SITE = "hospital-0"


def test_a_run_without_scores_pauses_and_goes_on_once_they_are_shared(tmp_path: Path) -> None:
    job = "studies = [8]", "trunk_servers = 2", "batch_size = 2", "epochs = 2000"
    tables = "training.patience = 1", "privacy.label_epsilon = 2"
    with Kits(tmp_path, *job, *tables) as kits:

        def status() -> str:
            return splitledger("status", kits.root, status=None).stdout

        kits.provision()
        assert "share_scores" in splitledger("provision", kits.file, "--dir", kits.root).stderr
        kits.enrol(SITE)
        kits.start(*kits.job.members, *kits.job.servers)
        wait_until(lambda: "have no score yet" in status())
        kits.start(SITE)
        wait_until(lambda: ", paused" in status(), within_s=120)
        assert "no hospital shares its scores" in status()

        kits.processes[SITE].kill()
        kits.processes[SITE].wait()
        with (kits.kit(SITE) / "config" / f"{SITE}.toml").open("a") as node_file:
            node_file.write("\n[policy]\nshare_scores = true\n")
        kits.start(SITE)
        wait_until(lambda: "no hospital shares" not in status(), within_s=120)
        splitledger("resume", kits.root)
        assert kits.processes[SITE].wait(200) == 0
        assert "and the best" in status()
        splitledger("verify", kits.kit(SITE))
