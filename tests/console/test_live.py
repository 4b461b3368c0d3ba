"""The console, metrics, logs and curves of an alliance of real processes, started from kits."""

import contextlib
import json
import re
import signal
import ssl
import subprocess
import urllib.error
import urllib.request
from collections.abc import Iterator
from pathlib import Path

import msgspec
import pytest
from playwright.sync_api import Page, expect
from prometheus_client.parser import text_string_to_metric_families
from tensorboard.backend.event_processing.event_accumulator import EventAccumulator

from splitledger.config.folder import RunFolder
from splitledger.protocol.models import Scores
from tests.alliance.kits import Kits
from tests.clusters import SPLITLEDGER, Run, event, signal_group, splitledger, wait_until, write_job
from tests.faults.strikes import Strikes
from tests.repository import EXAMPLES, ROOT

LIGHT = f'[network]\nbuild = "small:build"\npath = "{EXAMPLES}/networks"'


@contextlib.contextmanager
def serving(*arguments: object) -> Iterator[tuple[str, subprocess.Popen[str]]]:
    """Starts a command, and gives the link that it prints."""
    command = [*SPLITLEDGER, *map(str, arguments)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield next(line for line in process.stdout if "#token=" in line).split()[-1], process
        finally:
            process.terminate()


def get(link: str, path: str, tls: ssl.SSLContext | None = None, **headers: str) -> tuple[int, str]:
    base, token = link.split("#token=")
    headers = {"Authorization": f"Bearer {token}"} | headers
    handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls)
    try:
        request = urllib.request.Request(base + path, headers=headers)
        with urllib.request.build_opener(*handlers).open(request) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, ""


def values(exposition: str, name: str) -> list[float]:
    families = text_string_to_metric_families(exposition)
    return [each.value for family in families for each in family.samples if each.name == name]


def test_an_operator_watches_nodes_fail(page: Page, tmp_path: Path) -> None:
    with Kits(tmp_path, "studies = [640000, 640000]", "lease_s = 5", LIGHT) as kits:
        kits.provision("--trial")
        kits.start(*kits.job.members, *kits.job.servers, "hospital-0")
        site_file, said = tmp_path / "site.prom", tmp_path / "said.jsonl"
        options = ["--served", "0", "--log-format", "json", "--metrics-file", site_file]
        strikes = Strikes(tmp_path, signal.SIGSTOP)
        with said.open("w") as out:
            command = [*strikes.program("hospital-1"), "hospital", kits.kit("hospital-1"), *options]
            site = subprocess.Popen(command, stdout=out)
        kits.callback(site.wait)
        kits.callback(site.kill)
        kits.until_more_saved("hospital-1")
        verdict, events = page.locator("#verdict"), page.locator("#events")
        with serving("console", kits.root, "--listen", "127.0.0.1:0") as (link, _):
            page.goto(link.split("#")[0])
            expect(page.locator("#door")).to_be_visible()
            page.fill("#token", link.split("=")[1])
            page.press("#token", "Enter")
            expect(verdict).to_contain_text("All is well")
            expect(page.locator("#members")).to_contain_text("leader")
            expect(page.locator("#figures")).to_contain_text("Disk free")
            expect(page.locator("#losses")).to_contain_text("never leave")
            page.evaluate("sessionStorage.setItem('token', 'replaced')")
            expect(page.locator("#door")).to_be_visible()
            expect(page.locator("header")).not_to_contain_text("as of")
            page.fill("#token", link.split("=")[1])
            page.press("#token", "Enter")

            strikes.arm("hospital.uploaded")  # it stops under a lease, so that a step is refused
            wait_until(lambda: strikes.struck("hospital.uploaded"))
            kits.processes["trunk-0"].kill()
            signal_group(kits.processes["ledger-1"].pid, signal.SIGKILL)
            expect(verdict).to_contain_text("trunk-0 is not answering")
            expect(verdict).to_contain_text("ledger-1 is not voting")
            expect(verdict).to_contain_text("hospital-1 is out of touch")
            expect(verdict).to_contain_text("This run needs you")
            expect(page.locator("#hospitals button").first).to_contain_text("hospital-1")
            metrics = get(link, "metrics")[1]
            assert values(metrics, "splitledger_hospital_not_saving")[1] == 1
            assert values(metrics, "splitledger_trunk_ready")[0] == 0
            site.send_signal(signal.SIGCONT)
            wait_until(lambda: '"step_id"' in said.read_text())
            lines = [json.loads(line) for line in said.read_text().split("\n")[:-1]]
            refusal = next(line for line in lines if "step_id" in line)
            page.fill("#step", refusal["step_id"])
            page.press("#step", "Enter")
            while "Refused" not in page.inner_text("#life-story"):  # until the console has read it
                page.click("#close")
                page.press("#step", "Enter")
            expect(page.locator("#life-story")).to_contain_text(f"Refused: {refusal['reason']}")
        expect(verdict).to_contain_text("No news from the console")

        with serving("console", kits.root, "--listen", "127.0.0.1:0") as (link, _):
            page.goto(link)
            expect(events).to_contain_text("hospital-1 saving nothing")
            assert "token" not in page.url
            for name in kits.job.servers:
                kits.processes[name].kill()
            expect(verdict).to_contain_text("No trunk server answers")
            kits.start(*kits.job.servers)
            expect(page.locator("#tally")).to_contain_text("2 saving")
            metrics += get(link, "metrics")[1]
        wait_until(lambda: values(site_file.read_text(), "splitledger_site_saved_steps")[0] > 0)
    rules = (ROOT / "deploy" / "alerts.yml").read_text()
    exposed = re.findall(r"^splitledger_\w+", metrics + site_file.read_text(), re.MULTILINE)
    assert set(re.findall(r"splitledger_\w+", rules)) <= set(exposed)


def test_a_run_serves_its_console_and_leaves_it_as_a_file(page: Page, tmp_path: Path) -> None:
    folder = RunFolder(tmp_path / "run")
    job = write_job(tmp_path, "studies = [1600, 3200]", LIGHT, event(0.3, "kill", "hospital-1", 1))
    with serving("run", job, "--dir", folder.root, "--console", "127.0.0.1:0") as (link, process):
        wait_until(lambda: get(link, "overview")[0] == 200)
        for path in ("overview", "metrics", "steps/hospital-0/1/0"):
            assert get(link, path, Authorization="Bearer guess")[0] == 401
            assert get(link, path, Host="rebound.example")[0] == 421
        assert folder.run_id() not in get(link, "", Authorization="")[1]
        assert (folder.console / "token").stat().st_mode & 0o77 == 0
        page.goto(link)
        printed, _ = process.communicate()
        assert process.returncode == 0
    with page.expect_event("requestfailed"):
        page.evaluate("refresh()")
    report = Run(folder).report
    assert "The run is finished" in page.inner_text("#verdict.good, #verdict.bad")
    assert f"{report['auroc']['mean']:.3f}" in page.inner_text("#figures")
    assert "awaits" not in page.inner_text("#snapshots")
    [speed] = re.findall(r"s: (\S+) steps/s\.", printed)
    assert f"{speed}on average" in page.text_content("#figures")
    (folder.console / "seen.sqlite").write_bytes(b"damaged" * 1000)
    splitledger("console", folder.root, "--html", tmp_path / "again.html")
    last = [step for step in Run(folder).steps() if step["outcome"] == "saved"][-1]
    for file in (folder.page, tmp_path / "again.html"):
        page.goto(file.as_uri())
        expect(page.locator("#verdict")).to_contain_text("The run is finished")
        expect(page.locator("#events")).to_contain_text("drill: kill hospital-1 for 1 s")
        expect(page.locator("#events")).to_contain_text("hospital-1 started again")
        expect(page.locator("#network")).to_contain_text("small:build")
        expect(page.locator("#figures")).to_contain_text(
            f"{Run(folder).report['auroc']['mean']:.3f}"
        )
        expect(page.locator("#figures")).to_contain_text("in the run's folder")
        expect(page.locator("#losses polyline")).to_have_count(1)
        page.fill("#step", last["step_id"])
        page.press("#step", "Enter")
        for words in ("saved step 150,", f"On {last['server']}", "in snapshot 0"):
            expect(page.locator("#life-story")).to_contain_text(words)

    state = folder.state("hospital-1")
    curves = EventAccumulator(str(state / "tensorboard")).Reload()
    notes = [json.loads(line) for line in (state / "metrics.jsonl").read_text().splitlines()]
    drawn = {point.step: point.value for point in curves.Scalars("training/loss")}
    noted = {note["step"]: note["loss"] for note in notes if "step" in note}
    assert len(drawn) >= len(noted) - 1 > 50  # the kill may fall between the two
    assert drawn == pytest.approx({step: noted[step] for step in drawn})
    mean = msgspec.convert(notes[-1]["scores"], Scores).mean
    assert curves.Scalars("held_out/auroc")[-1].value == pytest.approx(mean)


def test_other_machines_are_served_only_with_tls(tmp_path: Path) -> None:
    with Kits(tmp_path, "studies = [32]") as kits:
        kits.provision("--trial")
        refusal = splitledger("console", kits.root, "--listen", "0.0.0.0:0", status=2)
        assert "--tls" in refusal.stderr
        refusal = splitledger("console", kits.root, "--listen", "127.0.0.1:65536", status=2)
        assert "Give it HOST:PORT." in refusal.stderr
        pair, key = tmp_path / "certificate.pem", tmp_path / "key.pem"
        how = "req -x509 -newkey rsa:2048 -nodes -subj /CN=a -addext subjectAltName=IP:127.0.0.1"
        making = ["openssl", *how.split(), "-out", pair, "-keyout", key]
        subprocess.run(making, check=True, capture_output=True)
        options = "--listen", "127.0.0.1:0", "--tls", pair, key
        with serving("console", kits.root, *options) as (link, _):
            tls = ssl.create_default_context(cafile=pair)
            wait_until(lambda: get(link, "overview", tls, Host="console.example")[0] == 200)
            assert get(link, "overview", tls, Authorization="")[0] == 401
