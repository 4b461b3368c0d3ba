"""A console that stays open goes on seeing, whichever job runs and wherever its servers listen."""

import base64
import gzip
import json
import re
import subprocess
import time
from pathlib import Path
from typing import Any

from splitledger.config.folder import RunFolder
from splitledger.console.web.store import Store
from tests.clusters import SPLITLEDGER, Run, splitledger, wait_until, write_job
from tests.console.test_live import LIGHT, get, serving, values
from tests.installation.served import OWN_NETWORK, Served

SITE = "hospital-0"


def shown(link: str) -> dict[str, Any]:
    return json.loads(get(link, "overview")[1] or '{"phase": "", "saved": 0, "notices": []}')


def said(link: str) -> str:
    return "\n".join(notice["words"] for notice in shown(link)["notices"])


def test_the_console_is_not_green_while_a_later_job_is_dead(tmp_path: Path) -> None:
    with (
        Served(tmp_path, "studies = [32]", "trunk_servers = 2") as kits,
        serving("console", kits.root, "--listen", "127.0.0.1:0") as (link, _),
    ):
        kits.serve()
        kits.until("first", "finished")
        kits.submit("two", f"studies = {{{SITE} = 640000}}", OWN_NETWORK)
        wait_until(lambda: f"Job two is waiting for an answer from {SITE}" in said(link))
        kits.kill(*kits.job.servers)
        needs = "splitledger_queue_needs_operator"
        wait_until(lambda: values(get(link, "metrics")[1], needs) == [1])

        kits.serve(*kits.job.servers)
        wait_until(
            lambda: splitledger("approve", kits.kit(SITE), "two", status=None).returncode == 0
        )
        wait_until(lambda: shown(link)["phase"] == "training")
        kits.kill(*kits.job.servers, SITE)
        wait_until(lambda: "No trunk server answers" in said(link))
        assert (shown(link)["job"], shown(link)["phase"]) == ("two", "training")
        assert values(get(link, "metrics")[1], "splitledger_trunk_ready") == [0, 0]
        splitledger("console", kits.root, "--html", page := tmp_path / "page.html")
        packed = re.findall(r'id="record/overview">([^<]+)', page.read_text())[0]
        saved = json.loads(gzip.decompress(base64.b64decode(packed)))
        assert saved["job"] == "two" and any(each["is_urgent"] for each in saved["notices"])


def test_each_job_that_runs_side_by_side_has_its_metrics(tmp_path: Path) -> None:
    with (
        Served(tmp_path, "studies = [32, 32]", "trunk_servers = 1", OWN_NETWORK) as kits,
        serving("console", kits.root, "--listen", "127.0.0.1:0") as (link, _),
    ):

        def gauge(name: str) -> list[float]:
            return values(get(link, "metrics")[1], f"splitledger_{name}")

        kits.serve()
        kits.until_queue_answers()
        for name, site in zip(("two", "three"), kits.job.hospitals, strict=True):
            job = f"studies = {{{site} = 640}}", "epochs = 9000", OWN_NETWORK
            kits.submit(name, *job, approved_by=(site,))
            kits.until_saved(name, 1)
        kits.kill("hospital-1")
        wait_until(lambda: gauge("hospital_not_saving") == [0, 1])
        assert len(gauge("trunk_failing")) == 1


def test_the_console_follows_a_run_that_is_resumed(tmp_path: Path) -> None:
    folder = RunFolder(tmp_path / "run")
    job = write_job(tmp_path, "studies = [640000]", "trunk_servers = 2", LIGHT)
    command = [*SPLITLEDGER, "run", job, "--dir", folder.root]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as first:
        try:
            wait_until(lambda: folder.history(SITE).exists())
            wait_until(lambda: folder.history(SITE).read_text().count('"saved"') > 20)
        finally:
            first.terminate()
    stopped_at = time.time()
    with serving("console", folder.root, "--listen", "127.0.0.1:0") as (link, _):
        wait_until(lambda: "No trunk server answers" in said(link))
        wait_until(lambda: shown(link)["time"] > stopped_at)
        before = shown(link)["saved"]
        assert before == sum(step["outcome"] == "saved" for step in Run(folder).steps())
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as second:
            try:
                wait_until(lambda: shown(link)["saved"] > before)
                splitledger("stop", folder.root)
                assert second.wait(300) == 0
            finally:
                second.terminate()
        saved = json.loads(folder.report.read_text())["saved_steps"]
        stored = json.loads(Store(folder.console).overview_json())
        assert (stored["phase"], stored["saved"], stored["notices"]) == ("finished", saved, [])
