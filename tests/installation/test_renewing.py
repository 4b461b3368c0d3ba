"""Every role of a training alliance gets a new certificate, and nobody gives a command."""

import shutil
import subprocess
import urllib.request
from pathlib import Path

from splitledger.config.folder import OPERATOR, RunFolder
from splitledger.identity.authorities import Authorities
from splitledger.identity.certificates import Certificate
from splitledger.identity.credentials import Credentials
from splitledger.node.process import dying_with_us
from tests.alliance.kits import Kits, days_ago
from tests.clusters import SPLITLEDGER, splitledger, wait_until
from tests.installation.served import OWN_NETWORK, Served

SITE, RETIRED = "hospital-0", "hospital-1"


def _files_of(folder: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def test_a_console_renews_all_but_a_retired_hospital_and_notices_an_old_kit(tmp_path) -> None:
    lines = "studies = [64, 64]", "epochs = 9999", "in_flight = 1", "trunk_servers = 2"
    with Served(tmp_path, *lines, OWN_NETWORK) as kits:
        authorities = Authorities((folder := RunFolder(kits.root)).authorities)
        holders = {name: kits.credentials(name) for name in kits.job.nodes}
        holders[OPERATOR] = Credentials(folder.credentials(OPERATOR))
        for name, own in holders.items():
            with days_ago(820):
                authorities.issue(name, own.folder, authorities.issued(name)[-1].hosts)
            (folder.authorities / "issued" / f"{name}.1.pem").replace(
                folder.authorities / "issued" / f"{name}.0.pem"
            )
        shutil.copytree(holders[SITE].folder, backup := tmp_path / "backup")
        kits.serve()
        kits.until_more_saved(SITE)
        splitledger("retire", kits.root, RETIRED)

        command = [*SPLITLEDGER, "console", kits.root, "--listen", "127.0.0.1:0"]
        console = subprocess.Popen(command, stdout=subprocess.PIPE, preexec_fn=dying_with_us())
        kits.enter_context(console)
        kits.callback(console.kill)
        address, _, token = console.stdout.readline().decode().split()[-1].partition("#token=")

        def metrics() -> dict[str, float]:
            request = urllib.request.Request(f"{address}metrics")
            request.add_header("Authorization", f"Bearer {token}")
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as page:
                lines = page.read().decode().splitlines()
            pairs = (each.split() for each in lines if each.startswith("splitledger_certificate"))
            return {name.removeprefix("splitledger_certificate_"): float(n) for name, n in pairs}

        def renewed() -> set[str]:
            installed = (Certificate.read(own.certificate) for own in holders.values())
            return {each.name for each in installed if each.is_self_renewed}

        wait_until(lambda: renewed() == holders.keys() - {RETIRED})
        kits.until_more_saved(SITE)
        said = splitledger("certificate", "renew", kits.root, status=1).stderr
        assert f"{RETIRED} is not renewed, as it has been retired" in said
        installed = (Certificate.read(own.certificate) for own in holders.values())
        true = {f'expiry_timestamp_seconds{{node="{e.name}"}}': e.expires for e in installed}
        wait_until(lambda: all(metrics()[key] == at.timestamp() for key, at in true.items()))
        record = RunFolder(kits.kit(SITE)).egress(SITE).with_suffix(".queue.log")
        assert " AskRenewal " in record.read_text()
        keep = splitledger("certificate", "revoke", kits.root, SITE, "--keep-newest", status=2)
        assert "a thief of that key may hold it" in keep.stderr

        # etcd must take the new certificates in a handshake too, which a restart brings about.
        kits.kill("ledger-0", "ledger-1", SITE)
        shutil.copytree(backup, holders[SITE].folder, dirs_exist_ok=True)
        kits.serve("ledger-0", "ledger-1", SITE)
        kits.until_more_saved(SITE)  # which need not come after its request for a renewal
        renew = "certificate", "renew", kits.root
        wait_until(lambda: f"{SITE}: two holders" in splitledger(*renew, status=1).stderr)
        assert metrics()[f'disputed{{node="{SITE}"}}'] == 1


def test_bad_input_is_refused_and_changes_nothing(tmp_path) -> None:
    with Kits(tmp_path, "studies = [8]", "trunk_servers = 1") as kits:
        kits.provision("--trial")

        def refusal(place: Path) -> str:
            before = _files_of(tmp_path)
            said = splitledger("certificate", "renew", place, status=2).stderr
            assert _files_of(tmp_path) == before
            return " ".join(said.split())

        assert "is not a kit" in refusal(tmp_path)
        assert "only an operator may renew" in refusal(kits.kit("trunk-0"))
        kits.file.write_text(f"renew_for_days = 0\n{kits.file.read_text()}")
        splitledger("provision", kits.file, "--dir", kits.root, "--trial")
        assert "`renew_for_days = 0`" in refusal(kits.root)
        (RunFolder(kits.root).authorities / "edge-key.pem").unlink()
        assert "lacks edge-key.pem" in refusal(kits.root)
