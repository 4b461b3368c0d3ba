"""A hospital that is enrolled later joins a later job, once a site that asks has approved it."""

import json
from pathlib import Path

from msgspec.structs import replace

from splitledger.config.files import read_toml, write_toml
from splitledger.config.folder import RunFolder
from splitledger.config.node import NodeConfig
from splitledger.config.policy import Policy
from tests.clusters import splitledger, wait_until
from tests.installation.served import OWN_NETWORK, Served

OLD, NEW = "hospital-0", "hospital-1"


def test_a_newcomer_joins_a_later_job(tmp_path: Path) -> None:
    with Served(tmp_path, "studies = [8]", "trunk_servers = 2", "[data]", "held_out = 8") as kits:
        config = read_toml(path := RunFolder(kits.kit(OLD)).node_file(OLD), NodeConfig)
        policy = replace(config.policy or Policy(), ask_about_newcomers=True)
        write_toml(path, replace(config, policy=policy))
        kits.serve()
        kits.until_queue_answers()
        kits.submit("a", "studies = [64]", "epochs = 100000", OWN_NETWORK, approved_by=(OLD,))
        kits.until_saved("a", 1)
        splitledger("pause", folder := kits.folder("a"))

        assert "is not enrolled" in splitledger("admit", folder, NEW, status=2).stderr
        assert "already, with 64" in splitledger("admit", folder, OLD, status=2).stderr
        approving = "approve", kits.kit(OLD), "a", "--newcomer", NEW
        assert "has not been invited" in splitledger(*approving, status=2).stderr
        kits.provision("--trial", admitted=(96,))
        kits.serve(NEW)
        assert f"approval from {NEW}, {OLD}" in splitledger("admit", folder, NEW).stdout
        assert "about 96 studies" in splitledger("jobs", kits.kit(NEW), "a").stdout
        splitledger("approve", kits.kit(NEW), "a")
        wait_until(lambda: kits.shown("a").get("newcomers") == {NEW: [OLD]})
        wait_until(lambda: f"--newcomer {NEW}" in kits.said_by(OLD))
        kits.kill(OLD)  # so that the log has few steps to replay
        splitledger(*approving)

        splitledger("resume", folder)
        history = RunFolder(kits.folder("a", NEW)).history(NEW)
        wait_until(lambda: history.exists() and '"saved"' in history.read_text())
        splitledger("stop", folder)
        kits.serve(OLD)
        assert kits.until("a", "finished")["hospitals"] == [OLD, NEW]
        kits.check("a", NEW)
        assert json.loads(splitledger("spent", kits.kit(NEW), "--json").stdout)
