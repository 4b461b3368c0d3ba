"""What stands in a node's way is named with its fix, by `preflight` and by the node itself."""

import asyncio
import contextlib
import json
import shutil
import socket
import subprocess
import threading
from collections.abc import Iterator
from pathlib import Path
from unittest import mock

import pytest

from splitledger.cluster.machine import free_addresses
from splitledger.config.folder import RunFolder, load_kit
from splitledger.config.node import split_address
from splitledger.identity.authorities import Authorities
from splitledger.node.process import dying_with_us
from splitledger.operations import preflight as checks
from splitledger.operations import probe
from splitledger.protocol.ports import DeclinedError, LinkError
from splitledger.storage.files import exclusive
from splitledger.system.concurrency import race
from splitledger.transport import routes
from splitledger.transport.network import OtherJobError
from tests.alliance.kits import Kits
from tests.alliance.links import blocked_port, thin_link
from tests.clusters import splitledger, wait_until
from tests.repository import EXAMPLES

SITE = "hospital-0"


def preflight(kits: Kits, name: str = SITE) -> dict[str, str]:
    done = splitledger("preflight", kits.kit(name), "--json", status=None)
    results = json.loads(done.stdout)
    assert done.returncode == any(each["verdict"] == "failed" for each in results.values())
    return {check: "{verdict}: {words}".format(**each) for check, each in results.items()}


@contextlib.contextmanager
def tinyproxy(home: Path, port: int, allowed_port: int) -> Iterator[None]:
    settings = home / "tinyproxy.conf"
    lines = (f"Port {port}", "Listen 127.0.0.1", "BasicAuth site s3cret", "Timeout 600")
    settings.write_text("\n".join([*lines, f"ConnectPort {allowed_port}", ""]))
    command = ["tinyproxy", "-d", "-c", settings]
    with (home / "proxy.log").open("w") as log:
        proxy = subprocess.Popen(command, stdout=log, preexec_fn=dying_with_us())
    try:
        wait_until(lambda: "Accepting connections" in (home / "proxy.log").read_text())
        yield
    finally:
        proxy.kill()
        proxy.wait()


def test_a_member_that_serves_a_later_job_may_use_its_own_ports(tmp_path: Path) -> None:
    kits = Kits(tmp_path, "studies = [32]", "trunk_servers = 2")
    kits.provision()
    kit = RunFolder(kits.kit("ledger-0"))
    with socket.create_server(split_address(load_kit(kit.root).listen)):
        with exclusive(kit.queue):  # as `serve` does, while the first job's state is at rest
            assert preflight(kits, "ledger-0")["ports"].startswith("ok: in use by this node")
        assert preflight(kits, "ledger-0")["ports"].startswith("failed: Cannot listen")


@pytest.mark.parametrize("answer", [OtherJobError("it is removed"), DeclinedError("not-ready")])
def test_a_server_that_no_longer_computes_for_the_job_is_reached(tmp_path: Path, answer) -> None:
    with Kits(tmp_path, "studies = [64]", "trunk_servers = 2") as kits:
        kits.provision("--trial")
    with mock.patch.object(probe, "_echo", side_effect=answer):
        results = [*checks.preflight(load_kit(kits.kit(SITE)))]
    verdicts = {each.check: each.verdict for each in results}
    assert (verdicts["connections"], verdicts["link"]) == ("ok", "warning")
    assert "failed" not in verdicts.values()


def test_preflight_names_each_fix(tmp_path: Path) -> None:
    with Kits(tmp_path, "studies = [320]", "trunk_servers = 2") as kits:
        kits.provision()
        kits.edit(SITE, "trunk-1 =", "# trunk-1 =")  # as only one server is started
        address = load_kit(kits.kit(SITE)).servers["trunk-0"]
        found = preflight(kits)
        assert (
            "has no certificate yet. Run `splitledger certificate request KIT`"
            in found["certificate"]
        )
        assert found["connections"] == "skipped: fix the certificate check first"
        assert found["data"] == "ok: 320 studies, 14 findings"

        with socket.create_server(split_address(load_kit(kits.kit("ledger-0")).listen)):
            assert "failed: Cannot listen on" in preflight(kits, "ledger-0")["ports"]
        kits.enrol(SITE)
        kits.accept_unprotected_labels(SITE)
        kits.start("trunk-0")  # with no ledger, as a link can be tried before the run begins
        wait_until(lambda: kits.waiting("trunk-0"))
        found = preflight(kits)
        of_the_machine = {"disk", "openssl"}
        assert all(found[check].startswith("ok") for check in found.keys() - of_the_machine)
        assert "OpenSSL 3." in found["openssl"]
        assert "`in_flight` is 4" in found["in_flight"]
        assert "the same as at the trunk servers" in found["numerics"]
        recorded = load_kit(kits.kit(SITE)).checks_egress_path.read_text()
        assert " trunk-0 Probe " in recorded and " trunk-0 Content " in recorded
        assert "in use by another process" in preflight(kits, "trunk-0")["disk"]

        job_file = kits.kit(SITE) / "job.toml"
        job_file.write_text(job_file.read_text().replace("seed = 0", "seed = 1"))
        with thin_link(address, mbit_s=8) as thin:
            kits.edit(SITE, address, thin)
            found = preflight(kits)
        assert found["lease"].startswith("failed") and "raise `lease_s` to" in found["lease"]
        assert "failed: The run was started with a different job" in found["numerics"]

        with blocked_port() as blocked:
            kits.edit(SITE, thin, blocked)
            found = preflight(kits)
        assert f"{blocked} does not answer. If it is running, open port" in found["connections"]


def test_a_hospital_outlasts_a_closed_proxy_and_an_expired_certificate(tmp_path: Path) -> None:
    job = ("studies = [4]", "epochs = 100000", "in_flight = 1", "trunk_servers = 1")
    with Kits(tmp_path, *job, "[data]", "held_out = 2") as kits:
        kits.provision("--trial")
        kits.start(*kits.job.members, "trunk-0")
        authorities, own = Authorities(kits.root / "authorities"), kits.credentials(SITE).folder
        authorities.issue(SITE, own, days=-1)
        said = splitledger("start", kits.kit(SITE), status=2).stderr
        assert "expired on" in said and "splitledger certificate request" in said
        authorities.issue(SITE, own)

        _, port = split_address(*kits.enter_context(free_addresses(1)))
        kits.enter_context(tinyproxy(tmp_path, port, allowed_port=7443))
        kits.edit(SITE, "threads =", f'proxy = "http://site:wrong@localhost:{port}"\nthreads =')
        kits.start(SITE)
        wait_until(
            lambda: "the proxy requires a valid user name and password" in kits.waiting(SITE)
        )
        kits.processes[SITE].kill()
        kits.edit(SITE, "site:wrong", "site:s3cret")
        kits.start(SITE)
        kits.until_more_saved(SITE)
        assert f"CONNECT {kits.hosts['trunk-0']}:7443" in (tmp_path / "proxy.log").read_text()
        with pytest.raises(LinkError, match=r"\(403\).* allow CONNECT to its host and port"):
            asyncio.run(routes.Routes(load_kit(kits.kit(SITE)).proxy).connect("localhost:7444"))

        authorities.issue(SITE, own, days=-1)
        splitledger("certificate", "revoke", kits.root, SITE, "--keep-newest")
        wait_until(lambda: "a new certificate, as its own expired on" in kits.waiting(SITE))
        kits.enrol(SITE)
        kits.until_more_saved(SITE)
        splitledger("verify", kits.gather().root)


def test_a_kit_finds_the_networks_code_wherever_it_lands(tmp_path: Path) -> None:
    shutil.copytree(EXAMPLES, tmp_path / "examples")
    kits = Kits(tmp_path / "examples", (EXAMPLES / "small-network.toml").read_text())
    kits.provision("--trial")
    shutil.rmtree(tmp_path / "examples" / "networks")
    found = preflight(kits)
    assert found["policy"].startswith("ok") and found["network"].startswith("ok")


def test_a_stalled_name_server_holds_up_no_host_that_is_known(monkeypatch) -> None:
    answering = threading.Event()
    monkeypatch.setattr(socket, "gethostbyname", lambda _: answering.wait() and "127.0.0.1")
    monkeypatch.setattr(routes, "NAME_FRESH_S", 0)

    async def dial(port: int) -> None:
        known = routes.Routes(None)
        answering.set()
        (await known.connect(f"trunk.example:{port}")).close()
        answering.clear()
        for _ in range(50):
            (await known.connect(f"trunk.example:{port}")).close()
        assert await race(known.connect("new.example:1"), asyncio.to_thread(int, "1")) == 1
        with pytest.raises(LinkError, match=r"the name new\.example is not found"):
            await known.connect("new.example:1")

    try:
        with socket.create_server(("127.0.0.1", 0)) as listener:
            asyncio.run(dial(listener.getsockname()[1]))
    finally:
        answering.set()
