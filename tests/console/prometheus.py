"""A real Prometheus that scrapes a console, with the alerts of deploy/ on a quicker clock."""

import contextlib
import json
import re
import shutil
import subprocess
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path

from splitledger.node.process import dying_with_us
from tests.clusters import wait_until
from tests.repository import ROOT

CONFIG = """
global: {{scrape_interval: 1s, evaluation_interval: 1s}}
rule_files: [alerts.yml]
scrape_configs:
  - job_name: splitledger
    authorization: {{credentials: "{token}"}}
    static_configs: [{{targets: ["{address}"]}}]
"""


@contextlib.contextmanager
def alerting(link: str, home: Path) -> Iterator[Callable[[], set[str]]]:
    """Gives a function that returns the alerts that fire, each with the node that it names.

    Each minute of the rules takes a second.
    """
    assert shutil.which("prometheus"), "`make monitoring-tools` installs Prometheus."
    home.mkdir()
    address, token = re.fullmatch(r"http://(.+)/#token=(.+)", link).groups()
    (home / "config.yml").write_text(CONFIG.format(address=address, token=token))
    rules = (ROOT / "deploy" / "alerts.yml").read_text()
    (home / "alerts.yml").write_text(re.sub(r"\b(\d+)m\b", r"\1s", rules))
    command = ["prometheus", "--config.file=config.yml", "--storage.tsdb.path=data"]
    command += ["--web.listen-address=127.0.0.1:0"]

    def listens_at() -> list[str]:
        return re.findall(r"address=(127\.0\.0\.1:[1-9]\d*)", (home / "log").read_text())

    def firing() -> set[str]:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://{listens_at()[0]}/api/v1/alerts") as response:
            alerts = json.load(response)["data"]["alerts"]
        keys = "alertname", "hospital", "server", "member", "node"
        return {
            " ".join(each["labels"][key] for key in keys if key in each["labels"])
            for each in alerts
            if each["state"] == "firing"
        }

    with (
        (home / "log").open("w") as log,
        subprocess.Popen(command, cwd=home, stderr=log, preexec_fn=dying_with_us()) as process,
    ):
        try:
            wait_until(lambda: listens_at() and "Server is ready" in (home / "log").read_text())
            yield firing
        finally:
            process.kill()
