"""From an alliance file to a trained network, with keys that never leave their sites."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from splitledger.config.files import read_toml, write_toml
from splitledger.config.folder import RunFolder, load_kit
from splitledger.config.node import NodeConfig
from tests.alliance.kits import Kits
from tests.clusters import splitledger, wait_until
from tests.protocol.test_names import scans_file


def test_kits_train_with_keys_made_on_site(tmp_path: Path) -> None:
    with Kits(tmp_path, "studies = [96, 64]", "trunk_servers = 2") as kits:
        assert "port 7443 of" in kits.provision(others=("operator-ann",))
        for name in ("hospital-0", "hospital-1", "operator-ann"):
            kits.enrol(name)
        kits.accept_unprotected_labels(*kits.job.hospitals)
        on_site = kits.credentials("hospital-0")
        at_the_operators = [path.read_bytes() for path in kits.root.rglob("*") if path.is_file()]
        assert on_site.key.read_bytes() not in at_the_operators
        assert not list(kits.root.rglob("secret"))
        kits.start(*kits.job.nodes)
        assert [kits.processes[name].wait(200) for name in kits.job.hospitals] == [0, 0]
        wait_until(lambda: all(each and each["settled"] for each in kits.status().values()))
        assert "saved 5 of 5" in splitledger("status", kits.kit("operator-ann")).stdout
        kits.processes["ledger-1"].terminate()
        wait_until(lambda: "ledger-1: does not answer" in splitledger("status", kits.root).stdout)
        wait_until(lambda: ": leader\n" in splitledger("status", kits.root).stdout)
        kits.processes["ledger-2"].terminate()
        waits = "trunk-0, trunk-1: waiting for the ledger"
        wait_until(lambda: waits in splitledger("status", kits.root).stdout)
        second = splitledger("start", kits.kit("trunk-0"), status=2)
        assert "is in use by another process. Stop that process" in second.stderr
        root = kits.gather().root
    splitledger("verify", root)
    splitledger("replay", root)


def test_provisioning_again_adds_kits_and_changes_no_key(tmp_path: Path) -> None:
    kits = Kits(tmp_path, "studies = [32]", "trunk_servers = 2")
    kits.provision("--trial")
    before = {path: path.read_bytes() for path in kits.root.rglob("*.pem")}
    kits.hosts["trunk-2"] = kits.hosts["trunk-0"]
    said = kits.provision(admitted=(64,))
    assert "hospital-1, trunk-2." in said and "port 7443, 7444" in said
    assert {path: path.read_bytes() for path in before} == before
    servers = load_kit(kits.root / "kits" / "hospital-0").servers
    assert list(servers) == ["trunk-0", "trunk-1", "trunk-2"]
    assert not kits.credentials("hospital-1").key.exists()
    (tmp_path / "job.toml").write_text("studies = [64]\ntrunk_servers = 2")
    refused = splitledger("provision", kits.file, "--dir", kits.root, status=2)
    assert "provisioned for a job that differs" in refused.stderr


def test_provisioning_again_leaves_a_node_its_places(tmp_path: Path) -> None:
    kits = Kits(tmp_path, "studies = [32]", "trunk_servers = 2")
    kits.provision()
    path = RunFolder(kits.root).kit("hospital-0").node_file("hospital-0")
    places = {key: f"/ssd/{key}" for key in ("credentials", "state", "history", "egress")}
    write_toml(path, replace(read_toml(path, NodeConfig), **places))
    kits.hosts["trunk-2"] = kits.hosts["trunk-0"]
    kits.provision()
    after = load_kit(path)
    assert {key: getattr(after, key) for key in places} == places and "trunk-2" in after.servers


def test_a_request_is_signed_for_its_own_name_and_fits_its_own_key(tmp_path: Path) -> None:
    kits = Kits(tmp_path, "studies = [32, 32]", "trunk_servers = 2")
    kits.provision()
    kits.enrol("hospital-0")
    request, signed = tmp_path / "hospital-0.csr", tmp_path / "hospital-0.pem"
    for arguments, words in (
        (("sign", kits.root, "operator", request), "is from 'hospital-0', not from operator"),
        (("sign", kits.root, "hospital-7", request), "has no node hospital-7"),
        (("sign", kits.root, "hospital-0", signed), "not a certificate request"),
        (
            ("install", kits.kit("hospital-1"), signed),
            "Ask the operator for the certificate of hospital-1",
        ),
        (("install", kits.root / "kits" / "hospital-0", signed), "matches no private key in"),
    ):
        assert words in splitledger("certificate", *arguments, status=2).stderr


@pytest.mark.parametrize(
    ("hosts", "words"),
    [
        ('trunk-0 = "a"', "`hosts.ledger-0` is missing"),
        ('hospital-0 = "a"', "only trunk-N and ledger-N need a host"),
        ('trunk-0 = "a:443"', "Give a host name or an IPv4 address, without a port"),
    ],
)
def test_a_bad_alliance_file_names_the_fix(tmp_path: Path, hosts: str, words: str) -> None:
    kits = Kits(tmp_path, "studies = [32]", "trunk_servers = 1")
    kits.file.write_text(f'job = "job.toml"\n[hosts]\n{hosts}')
    assert words in splitledger("provision", kits.file, "--dir", kits.root, status=2).stderr
    assert not kits.root.exists()


@pytest.mark.parametrize("lost", ["*", "edge.pem", "core-key.pem"])
def test_provisioning_again_never_founds_another_alliance(tmp_path: Path, lost: str) -> None:
    kits = Kits(tmp_path, "studies = [32]", "trunk_servers = 2")
    kits.provision("--trial")
    for path in [*(kits.root / "authorities").glob(lost)]:
        path.rename(tmp_path / path.name)
    before = {path: path.read_bytes() for path in kits.root.rglob("*.pem")}
    refused = splitledger("provision", kits.file, "--dir", kits.root, "--trial", status=2)
    assert "authorities lacks" in refused.stderr
    assert {path: path.read_bytes() for path in kits.root.rglob("*.pem")} == before


def test_no_line_leaves_admitted_if_that_would_shift_a_share(tmp_path: Path) -> None:
    npz = f'[data]\nnpz = "{scans_file(tmp_path, 66)}"'
    kits = Kits(tmp_path, "studies = [8]", "trunk_servers = 2", npz)
    kits.provision("--trial")
    written = kits.file.read_text()
    for admitted, status in ("z = 8, a = 8", 0), ("a = 8", 2), ("a = 8, z = 8", 0), ("a = 8", 0):
        kits.file.write_text(written.replace("admitted = []", f"admitted = {{ {admitted} }}"))
        said = splitledger("provision", kits.file, "--dir", kits.root, "--trial", status=status)
        assert ("Put z back" in said.stderr) == bool(status)
