"""What a site's later releases may and may not bring about, with no node running."""

import asyncio
import shutil
import sys
from collections.abc import Iterator
from pathlib import Path
from unittest import mock

import pydicom
import pytest
from pydicom.data import get_testdata_file
from pydicom.pixels.decoders import JPEGLSLosslessDecoder

from splitledger.config.scans import Scans
from splitledger.errors import BadInputError
from splitledger.identity.authorities import Authorities
from splitledger.identity.credentials import Credentials
from splitledger.identity.revocations import Revocations
from splitledger.jobs.switching import programs, rehearsal
from splitledger.jobs.switching.machine import Machine
from splitledger.protocol.messages import Revoked
from splitledger.protocol.release import RUNNING, Release
from tests.alliance.kits import Kits
from tests.clusters import splitledger
from tests.installation.served import NETWORK, OWN_NETWORK
from tests.operating import next_release
from tests.operating.next_release import NEXT

SITE, MEMBER = "hospital-0", "ledger-0"
MENDED = NEXT._replace(patch=1)


@pytest.fixture(scope="module")
def provisioned(tmp_path_factory: pytest.TempPathFactory) -> Kits:
    kits = Kits(tmp_path_factory.mktemp("kits"), "studies = [32]", "trunk_servers = 2")
    kits.provision("--trial", others=("operator-b",))
    return kits


@pytest.fixture
def kits(provisioned: Kits, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Kits]:
    monkeypatch.setenv(programs.FOLDER_VARIABLE, str(tmp_path / "releases"))
    yield provisioned
    for path in notes_in(provisioned):
        path.unlink()


def notes_in(kits: Kits) -> list[Path]:
    return [*kits.home.rglob("switched-to"), *kits.home.rglob("switch-order")]


def enrolment_of(kits: Kits, name: str) -> Path:
    return kits.kit(name) / "credentials" / name


def install(name: str, release: Release, otherwise: str = 'echo "$0 runs $*"') -> Path:
    """The program says which release it is, and does `otherwise` for any other command."""
    (python := programs.releases_folder() / name / "bin" / "python").parent.mkdir(parents=True)
    python.write_text(f'#!/bin/sh\n[ "$4" = --version ] && exec echo "{release}"\n{otherwise}\n')
    python.chmod(0o755)
    return python.parent.parent


@pytest.mark.parametrize(
    ("place", "options", "status", "said"),
    [
        ("", ["--to", "next"], 2, "Give three numbers"),
        ("", ["--to", ""], 2, "Give three numbers"),
        ("", ["--to", "0.4.0"], 2, "no node can go back"),
        ("", ["--to", "7.7.7"], 2, "could not switch to 7.7.7"),
        ("", ["--to", MENDED.version], 2, "is not ready: it lacks a package."),
        ("", ["--to", NEXT.version, "--json"], 2, "not both"),
        ("", ["--to", NEXT.version], 1, "No trunk server answers"),
        (SITE, ["--to", NEXT.version], 2, "only an operator may order an upgrade"),
        ("operator-b", ["--to", NEXT.version], 2, "lacks the keys in authorities/"),
        ("nowhere", [], 2, "nowhere"),
    ],
)
def test_bad_input_is_refused_and_orders_nothing(
    kits: Kits, place: str, options: list[str], status: int, said: str
) -> None:
    install("sound", NEXT, f"echo {rehearsal.pytorch_for('operator')}")
    install("broken", MENDED, "echo 'error: it lacks a package.' >&2; exit 2")
    folder = kits.kit(place) if place else kits.root
    assert said in splitledger("upgrade", folder, *options, status=status).stderr
    assert not notes_in(kits)


def test_the_folder_of_a_run_takes_no_order(kits: Kits, tmp_path: Path) -> None:
    (tmp_path / "launcher").mkdir()
    assert "needs no order" in splitledger("upgrade", tmp_path, "--to", "9.0.0", status=2).stderr


def test_a_site_sees_why_each_of_its_programs_is_not_ready(kits: Kits) -> None:
    assert "has no later release ready" in splitledger("upgrade", kits.kit(SITE), status=1).stderr
    install(".half-copied", NEXT)
    install("crashing", NEXT, "kill -9 $$")
    (install("empty", NEXT) / "bin" / "python").unlink()
    install("older", RUNNING)
    install("other-pytorch", NEXT, "echo PyTorch 1.0.0")
    pytorch = f"echo {rehearsal.pytorch_for('hospital')}"
    install("own-package", NEXT, f'[ "$7" ] && echo "error: no timm" >&2 && exit 2; {pytorch}')
    install("rounding", NEXT, f'[ "$7" ] && exec echo other fingerprints; {pytorch}')
    next_release.install(programs.releases_folder() / "sound")
    said = splitledger("upgrade", kits.kit(SITE)).stdout.splitlines()
    expected = [
        "crashing is not ready: it ends with status -9.",
        "empty is not ready: it cannot be run",
        "which is not a later release",
        "it has PyTorch 1.0.0, and this node has",
        "own-package is not ready: no timm.",
        "rounding is not ready: it would compute other bits",
        f"sound is ready, with {NEXT}.",
    ]
    assert all(words in line for words, line in zip(expected, said, strict=True)), said


def test_a_program_that_lacks_a_library_is_not_ready(kits: Kits) -> None:
    program = next_release.install(programs.releases_folder() / "next")
    next_release.spoil(program, "ledger/member/disk.py", "import a_missing_library")
    said = splitledger("upgrade", kits.kit(MEMBER), status=1).stdout
    assert "is not ready: ModuleNotFoundError: No module named 'a_missing_library'" in said


def test_a_rehearsal_imports_no_code_that_the_hospital_has_not_approved(tmp_path: Path) -> None:
    (tmp_path / "code").mkdir()
    (tmp_path / "code" / "tiny.py").write_text(NETWORK)
    kits = Kits(tmp_path, "studies = [32]", "trunk_servers = 2", OWN_NETWORK)
    kits.provision("--trial")
    with (kits.kit(SITE) / "network" / "tiny.py").open("a") as code:
        code.write("# changed since its approval")
    said = splitledger("upgrade", kits.kit(SITE), "--rehearse", "--job", status=2).stderr
    assert "model_code" in said and not (kits.kit(SITE) / "imported").exists()


def test_every_command_leaves_a_switched_kit_to_the_release_that_its_site_has(kits: Kits) -> None:
    programs.note_switch(enrolment_of(kits, SITE), NEXT)
    install("beyond", NEXT._replace(wire=NEXT.wire + 1))
    refusal = splitledger("serve", kits.kit(SITE), status=2).stderr
    assert f"has been switched to {NEXT}" in refusal and str(programs.releases_folder()) in refusal

    mended = install("mended", MENDED)
    node_file = kits.kit(SITE) / "config" / f"{SITE}.toml"
    for command in ["serve", kits.kit(SITE), "--a-later-option"], ["approve", node_file, "x"]:
        run = f"{mended}/bin/python runs -P -m splitledger {' '.join(map(str, command))}\n"
        assert splitledger(*command).stdout == run
    install("first", NEXT)
    assert str(mended) in splitledger("serve", kits.kit(SITE)).stdout  # and never goes back


def test_the_folder_that_a_command_is_typed_in_is_of_no_account(
    kits: Kits, monkeypatch: pytest.MonkeyPatch
) -> None:
    programs.note_switch(enrolment_of(kits, SITE), NEXT)
    monkeypatch.chdir(kits.kit(SITE))
    said = splitledger("upgrade", "--json", kits.kit(MEMBER), status=1)
    assert said.stdout == '{"ready_for": []}\n'


def test_no_file_of_a_kit_can_name_a_program(kits: Kits) -> None:
    (inside := kits.kit(MEMBER) / programs.FOLDER_NAME).mkdir()
    planted = shutil.move(install("planted", NEXT), inside)
    for note in planted, f"{NEXT}\n{planted}", NEXT:
        (enrolment_of(kits, MEMBER) / "switched-to").write_text(f"{note}\n")
        assert " runs -P" not in splitledger("upgrade", kits.kit(MEMBER), status=None).stdout


def test_a_later_release_finds_the_folder_that_it_lies_in(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.delenv(programs.FOLDER_VARIABLE, raising=False)
    for prefix in "/opt/venv", "/opt/venv/later-releases/0.6.0":
        monkeypatch.setattr(sys, "prefix", prefix)
        assert programs.releases_folder() == Path("/opt/venv/later-releases")


def test_a_node_keeps_the_latest_order_of_its_own_alliance(kits: Kits, tmp_path: Path) -> None:
    own, other = Authorities(kits.root / "authorities"), Authorities.found(tmp_path / "other")

    def revocations() -> Revocations:
        return Revocations(Credentials(enrolment_of(kits, SITE)), lambda: None)

    def after(*orders: bytes) -> Release | None:
        for order in orders:
            asyncio.run(revocations().take(Revoked(b"", b"", switch=order)))
        return revocations().switch.release

    assert after(other.order_switch(NEXT), b"\x92\xc4\x00\xc4\x00", b"\xc1") is None
    assert after(own.order_switch(NEXT)) == NEXT
    assert after(own.order_switch(MENDED), own.order_switch(NEXT), b"") == MENDED


def test_a_program_that_has_broken_since_its_rehearsal_leaves_the_node_as_it_is(kits: Kits) -> None:
    (program := install("next", NEXT)).joinpath("bin", "python").write_text("#!/bin/sh\nexit 1")
    order = Revocations(Credentials(enrolment_of(kits, SITE)), lambda: None).switch
    asyncio.run(Machine(SITE, Path()).switch(program, NEXT, order))
    assert not notes_in(kits)


def test_a_program_is_on_the_disk_before_it_is_called_ready(kits: Kits) -> None:
    program = install("sound", NEXT, f"echo {rehearsal.pytorch_for('ledger')}")
    machine = Machine(MEMBER, kits.kit(MEMBER) / "config" / f"{MEMBER}.toml")
    with mock.patch.object(programs, "make_durable", wraps=programs.make_durable) as syncing:
        assert asyncio.run(machine.rehearse(program)) == (NEXT, "")
    syncing.assert_called_once_with(program)


def test_a_service_manager_starts_a_node_again_whose_release_has_not_answered(kits, monkeypatch):
    monkeypatch.setenv("SPLITLEDGER_GIVE_UP_STATUS", "78")
    programs.note_switch(enrolment_of(kits, MEMBER), NEXT)
    (install("killed", NEXT) / "bin" / "python").write_text("#!/bin/sh\nkill -9 $$")
    splitledger("serve", kits.kit(MEMBER), status=2)


def test_a_console_follows_an_order(kits: Kits) -> None:
    install("sound", NEXT, f'[ "$4" = console ] && exit 42; echo {rehearsal.pytorch_for("trunk")}')
    order = Authorities(kits.root / "authorities").order_switch(NEXT)
    Credentials(kits.root / "credentials" / "operator").switch_order.write_bytes(order)
    splitledger("console", kits.root, "--listen", f"{kits.hosts[MEMBER]}:7480", status=42)


@pytest.mark.parametrize("place", ["", "def __getitem__(self, at): "])
def test_a_rehearsal_finds_that_a_dataset_lacks_a_package(tmp_path: Path, place: str) -> None:
    module = f"lacking_{len(place)}"
    lines = "class Studies:", "def __init__(self, _): pass", "def __len__(self): return 1"
    (tmp_path / f"{module}.py").write_text("\n    ".join([*lines, f"{place}import no_such_reader"]))
    with pytest.raises(BadInputError, match="no_such_reader"):
        rehearsal._try_the_reader(Scans(dataset=f"{module}:Studies", path=str(tmp_path)), SITE)


def test_a_rehearsal_finds_that_a_folder_needs_an_extra(tmp_path: Path, monkeypatch) -> None:
    monkeypatch.setattr(rehearsal, "find_spec", lambda _: None)
    rehearsal._try_the_reader(scans := Scans(folder=str(tmp_path)), SITE)
    (tmp_path / "chest.nii.gz").touch()
    with pytest.raises(BadInputError, match=r"splitledger\[nifti\]"):
        rehearsal._try_the_reader(scans, SITE)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="It decodes no file.")
def test_a_rehearsal_finds_that_a_folder_needs_a_codec(tmp_path: Path, monkeypatch) -> None:
    monkeypatch.setattr(JPEGLSLosslessDecoder, "_available", {})
    packed = get_testdata_file("MR_small_jpeg_ls_lossless.dcm", download=False)
    assert isinstance(packed, str)
    (tmp_path / "labels.csv").write_text("file,mass\nscan.dcm,1")
    with pytest.raises(RuntimeError, match="decompress"):
        pydicom.pixels.pixel_array(shutil.copy(packed, tmp_path / "scan.dcm"))
    with pytest.raises(BadInputError):
        rehearsal._try_the_reader(Scans(folder=str(tmp_path)), SITE)
