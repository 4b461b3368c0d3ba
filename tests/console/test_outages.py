"""What the page, `status` and the alerts say while nodes of a real alliance are down."""

import re
import signal
from pathlib import Path

from playwright.sync_api import Page, expect

from tests.clusters import signal_group, splitledger, wait_until
from tests.console.prometheus import alerting
from tests.console.test_live import serving
from tests.installation.served import OWN_NETWORK, Served

MEMBERS, SERVERS = ("ledger-2", "ledger-3"), ("trunk-1", "trunk-2")
OF_MEMBERS = {f"LedgerMemberDown {name}" for name in MEMBERS}
OF_SERVERS = {f"TrunkServerDown {name}" for name in SERVERS}


def test_those_that_are_down_are_named_and_no_others(page: Page, tmp_path: Path) -> None:
    verdict = page.locator("#verdict")

    def until_red_for(nodes: tuple[str, ...], alerts: set[str]) -> None:
        def blamed() -> set[str]:
            return {*re.findall(r"\w+-\d", " ".join(verdict.locator(".bad").all_inner_texts()))}

        # Which nodes are slow, and how often steps are refused, depends on this computer's load.
        of_speed = "NodeSlow", "HospitalOftenRefused"
        wait_until(lambda: blamed() == {*nodes})
        wait_until(lambda: {each for each in firing() if not each.startswith(of_speed)} == alerts)

    def until_status_misses(job: str, nodes: tuple[str, ...]) -> None:
        def silent() -> set[str]:
            said = splitledger("status", kits.folder(job), status=None).stdout
            return {*re.findall(r"(\S+): does not answer", said)}

        wait_until(lambda: silent() == {*nodes})

    def until_green(words: str) -> None:
        expect(page.locator("#verdict.good")).to_contain_text(words)

    with (
        Served(tmp_path, "studies = [32, 32]", "trunk_servers = 3", OWN_NETWORK) as kits,
        serving("console", kits.root, "--listen", "127.0.0.1:0") as (link, _),
        alerting(link, tmp_path / "prometheus") as firing,
    ):
        kits.serve()
        page.goto(f"{link}x")
        expect(page.locator("#wrong")).to_be_visible()
        page.goto(link)
        kits.until("first", "finished")
        until_green("The run is finished")
        expect(page.locator("#members")).to_contain_text("leader")
        kits.kill(*MEMBERS, *SERVERS)
        until_red_for(MEMBERS + SERVERS, OF_MEMBERS | OF_SERVERS)
        until_status_misses("first", MEMBERS + SERVERS)

        kits.serve(*MEMBERS, *SERVERS)
        until_green("The run is finished")
        endless = "studies = [640, 640]", "epochs = 9000", OWN_NETWORK
        kits.submit("two", *endless, approved_by=tuple(kits.job.hospitals))
        until_green("All is well")
        for nodes, alerts in (MEMBERS, OF_MEMBERS), (SERVERS, OF_SERVERS):
            for name in nodes:
                signal_group(kits.processes[name].pid, signal.SIGSTOP)
            until_red_for(nodes, alerts | {"NothingSaved"})
            until_status_misses("two", nodes)
            assert "retire" not in verdict.inner_text()
            for name in nodes:
                signal_group(kits.processes[name].pid, signal.SIGCONT)
            expect(page.locator("#tally")).to_contain_text("2 saving")

        splitledger("pause", kits.folder("two"))
        kits.kill("hospital-1")
        until_red_for(("hospital-1",), {"HospitalNotSaving hospital-1"})
        is_cut = "parts => parts.some(part => part.scrollWidth > part.clientWidth)"
        assert not page.eval_on_selector_all("#hospitals .row > *", is_cut)
        kits.submit("three", "studies = {hospital-1 = 32}", OWN_NETWORK)
        expect(verdict).to_contain_text("Job three is waiting for an answer from hospital-1")
        splitledger("cancel", kits.root, "two")
        expect(verdict).to_contain_text("has no final snapshot")
        expect(page.locator("#tally")).to_contain_text("2 stopped")
        missing = tmp_path / "missing" / "page.html"
        refusal = splitledger("console", kits.folder("two"), "--html", missing, status=2)
        assert str(missing) in refusal.stderr
