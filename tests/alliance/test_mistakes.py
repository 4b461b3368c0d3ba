"""Seven common mistakes in one run. Each node names the fix, and after it nothing is lost."""

import shutil
from collections.abc import Callable
from pathlib import Path

from splitledger.config.folder import load_kit
from splitledger.identity.authorities import Authorities
from tests.alliance.kits import Kits
from tests.alliance.links import blocked_port, thin_link
from tests.clusters import splitledger, wait_until
from tests.repository import EXAMPLES
from tests.scans.sites import make_scans

SITE, SERVER = "hospital-0", "trunk-0"


def complaint_of(kits: Kits, name: str) -> str:
    return splitledger("start", kits.kit(name), status=2).stderr


def restart(kits: Kits, name: str) -> None:
    stop(kits, name)
    kits.start(name)


def stop(kits: Kits, name: str) -> None:
    kits.processes[name].kill()
    kits.processes[name].wait()


def spoil(path: Path, old: bytes, new: bytes) -> Callable[[], object]:
    """Returns the fix."""
    whole = path.read_bytes()
    assert old in whole
    path.write_bytes(whole.replace(old, new))
    return lambda: path.write_bytes(whole)


def a_wrong_cut_shape(kits: Kits) -> None:
    fix = spoil(kits.kit(SERVER) / "network/small.py", b"block(8, 16)", b"block(4, 16)")
    said = complaint_of(kits, SERVER)
    assert "the trunk cannot take the bottom's output, which is 8×32×32" in said and "agree" in said
    fix()


def a_link_too_slow_for_the_lease(kits: Kits) -> None:
    address = load_kit(kits.kit(SITE)).servers[SERVER]
    with thin_link(address, mbit_s=6) as thin:
        kits.edit(SITE, address, thin)
        kits.start(SITE)
        assert "raise `lease_s` in every job file" in kits.until_waiting(SITE, "lease-expired")
        for name in (SERVER, SITE):
            spoil(kits.kit(name) / "job.toml", b"lease_s = 2.0", b"lease_s = 60.0")
            restart(kits, name)
        kits.until_more_saved(SITE, 1)
        stop(kits, SITE)
    kits.edit(SITE, thin, address)


def a_corrupt_image_and_a_row_without_a_file(kits: Kits) -> None:
    scans = kits.kit(SITE) / "scans" / SITE
    fix = spoil(scans / "00001.png", b"IDAT", b"what")
    (scans / "00003.dcm").rename(aside := kits.home / "aside")
    said = complaint_of(kits, SITE)
    assert "00001.png: cannot be read" in said and "Replace it" in said
    assert "line 5, 00003.dcm: no such file" in said and "or remove the row" in said
    fix()
    aside.rename(scans / "00003.dcm")


def an_expired_certificate(kits: Kits) -> None:
    Authorities(kits.root / "authorities").issue(SITE, kits.credentials(SITE).folder, days=-1)
    said = complaint_of(kits, SITE)
    assert "expired on" in said and "splitledger certificate request" in said
    kits.enrol(SITE)


def a_blocked_port(kits: Kits) -> None:
    address = load_kit(kits.kit(SITE)).servers[SERVER]
    with blocked_port() as blocked:
        kits.edit(SITE, address, blocked)
        kits.start(SITE)
        assert "open port" in kits.until_waiting(SITE, f"{blocked} does not answer")
        stop(kits, SITE)
    kits.edit(SITE, blocked, address)


def a_second_process(kits: Kits) -> None:
    for name in (SITE, SERVER, "ledger-0"):
        assert "is in use by another process. Stop that process" in complaint_of(kits, name)


def test_each_is_named_with_its_fix_and_loses_nothing(tmp_path: Path) -> None:
    job = make_scans(tmp_path, "--hospitals", 1, "--studies", 64, "--epochs", 10).read_text()
    shutil.copy(EXAMPLES / "networks/small.py", tmp_path)
    size = ("trunk_servers = 1", "in_flight = 1", "lease_s = 2")
    network = ("[network]", 'build = "small:build"', 'path = "."', 'cut = "float32"')
    with Kits(tmp_path, *size, job, *network) as kits:
        kits.provision("--trial")
        a_wrong_cut_shape(kits)
        kits.start(*kits.job.members, SERVER)
        a_link_too_slow_for_the_lease(kits)
        a_corrupt_image_and_a_row_without_a_file(kits)
        an_expired_certificate(kits)
        a_blocked_port(kits)

        splitledger("pause", kits.root)
        kits.start(SITE)
        wait_until(lambda: "the run has been paused" in kits.said_by(SITE))
        a_second_process(kits)
        splitledger("resume", kits.root)
        assert kits.processes[SITE].wait(300) == 0
        root = kits.gather().root
    assert "every promise holds: 20 steps saved" in splitledger("verify", root).stdout
    splitledger("replay", root)


def test_a_service_manager_is_not_told_to_give_up_on_a_wrong_clock(tmp_path, monkeypatch) -> None:
    with Kits(tmp_path, "studies = [32]", "trunk_servers = 2") as kits:
        kits.provision("--trial")
    Authorities(kits.root / "authorities").issue(SERVER, kits.credentials(SERVER).folder, days=-1)
    monkeypatch.setenv("SPLITLEDGER_GIVE_UP_STATUS", "78")
    assert "expired on" in splitledger("serve", kits.kit(SERVER), status=2).stderr
