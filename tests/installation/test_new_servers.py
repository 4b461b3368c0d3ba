"""Trunk servers that are enrolled after a job was offered, on real processes."""

import json
import shutil
from pathlib import Path

from tests.clusters import splitledger, wait_until
from tests.installation.served import OWN_NETWORK, Served

SITE, STUDIES = "hospital-0", "studies = [64]"
ENDLESS = STUDIES, "epochs = 100000", OWN_NETWORK


def told(kits: Served, job: str) -> int:
    history = kits.folder(job, SITE) / "history" / f"{SITE}.jsonl"
    return history.read_text().count('"saved"') if history.exists() else 0


def until_it_trains(kits: Served, job: str) -> None:
    goal = told(kits, job) + 10
    wait_until(lambda: told(kits, job) >= goal)


def test_a_later_job_outlives_one_of_its_two_machines_and_no_job_counts_on_that_one_again(
    tmp_path: Path,
) -> None:
    with Served(tmp_path, STUDIES, "trunk_servers = 2", OWN_NETWORK) as kits:
        kits.serve()
        kits.until("first", "finished")
        kits.submit("long", *ENDLESS, approved_by=(SITE,))
        until_it_trains(kits, "long")
        kits.kill("trunk-1")
        kits.enrol_servers("trunk-2")
        splitledger("add-server", kits.folder("long"), "trunk-2")
        until_it_trains(kits, "long")
        splitledger("retire", kits.root, "trunk-1")

        before = len(kits.said_by("ledger-1"))
        kits.replace_disk("ledger-1")
        wait_until(lambda: "voting" in kits.said_by("ledger-1")[before:])
        assert "did not answer" not in splitledger("jobs", kits.kit(SITE)).stderr
        splitledger("remove", kits.root, "first", "--yes")

        kits.submit("next", *ENDLESS, approved_by=(SITE,))
        splitledger("cancel", kits.root, "long")
        until_it_trains(kits, "next")
        status = "status", kits.folder("next"), "--json"
        wait_until(lambda: json.loads(splitledger(*status).stdout)["trunk-0"]["retired"])


def test_a_finished_and_a_failed_job_outlive_all_the_servers_that_they_ran_on(
    tmp_path: Path,
) -> None:
    with Served(tmp_path, STUDIES, "trunk_servers = 2", OWN_NETWORK) as kits:
        kits.serve()
        kits.until("first", "finished")
        kits.submit("long", *ENDLESS, approved_by=(SITE,))
        until_it_trains(kits, "long")
        kits.kill(*kits.job.servers)
        for server in kits.job.servers:
            (kits.folder("long", server) / "broken").touch()
        kits.serve(*kits.job.servers)
        kits.until("long", "failed")
        assert "on one machine" in splitledger("drain", kits.root, "trunk-0", status=2).stderr

        kits.enrol_servers("trunk-2", "trunk-3")
        for server in kits.job.servers:
            wait_until(lambda: not splitledger("drain", kits.root, server, status=None).returncode)  # noqa: B023
            kits.kill(server)
            shutil.rmtree(kits.kit(server))
        kits.replace_disk("trunk-2")
        wait_until(lambda: not splitledger("retry", kits.root, "long", status=None).returncode)
        until_it_trains(kits, "long")
        assert "has a final snapshot" in splitledger("cancel", kits.root, "long").stdout
        kits.shown("long")  # which brings the job's folder up to date
        splitledger("export", kits.root, "--out", tmp_path / "trunk.safetensors")
        splitledger("replay", kits.folder("long"))
        wait_until(lambda: "the job is whole" in splitledger("status", kits.root).stdout)
        splitledger("verify", kits.root)
