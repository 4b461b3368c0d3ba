"""A hospital's checks of its own kit find the damage that the checks of a whole folder find."""

import shutil
from collections.abc import Iterator

import pytest
from msgspec.structs import replace

from splitledger.config.files import read_toml, write_toml
from splitledger.config.folder import RunFolder
from splitledger.config.node import NodeConfig
from splitledger.storage.files import part_path
from splitledger.storage.records import records_path
from tests.alliance.kits import Kits
from tests.clusters import splitledger

SITE = "hospital-0"


@pytest.fixture
def kit(tmp_path) -> Iterator[RunFolder]:
    """Of a hospital that has finished, while the trunk servers are still up."""
    with Kits(tmp_path, "studies = [64]", "trunk_servers = 2") as kits:
        kits.provision("--trial")
        kits.start(*kits.job.nodes)
        assert kits.processes[SITE].wait(300) == 0
        yield RunFolder(kits.kit(SITE))


def test_both_find_a_part_that_has_been_emptied(kit) -> None:
    splitledger("verify", kit.root)
    path = part_path(kit.state(SITE), 0)
    path.write_bytes(b"")
    for command in ("verify", "replay"):
        assert str(path) in splitledger(command, kit.root, status=1).stdout


def test_replay_fails_on_a_checkpoint_that_is_damaged(kit) -> None:
    splitledger("replay", kit.root)
    path = records_path(kit.state(SITE))
    path.write_bytes(b"damaged" * 1000)
    assert str(path) in splitledger("replay", kit.root, status=1).stdout


def test_both_read_the_places_that_the_node_file_names(kit, tmp_path) -> None:
    node_file, moved = kit.node_file(SITE), tmp_path / "ssd"
    moved.mkdir()
    places = {key: getattr(kit, key)(SITE) for key in ("state", "credentials", "history")}
    for path in kit.state(SITE).parent, kit.credentials(SITE).parent, kit.history(SITE).parent:
        path.rename(moved / path.name)
    places = {key: str(moved / path.relative_to(kit.root)) for key, path in places.items()}
    write_toml(node_file, replace(read_toml(node_file, NodeConfig), **places))
    for command in ("verify", "replay"):
        splitledger(command, kit.root)
    shutil.copytree(moved, kit.root, dirs_exist_ok=True)  # as a copy that was left behind
    (path := part_path(RunFolder(moved).state(SITE), 0)).write_bytes(b"")
    for command in ("verify", "replay"):
        assert str(path) in splitledger(command, kit.root, status=1).stdout


FALSE_NORMS = """
import sys
if "trunk" in sys.orig_argv:
    from splitledger.trunk.passes import saving
    save = saving.Save
    saving.Save = lambda **fields: save(**fields | {"gradient_norm": 1e9})
"""


def test_replay_finds_servers_that_give_a_site_no_weight_by_false_norms(
    tmp_path, monkeypatch, request
) -> None:
    (tmp_path / "sitecustomize.py").write_text(FALSE_NORMS)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    kit = request.getfixturevalue("kit")
    assert "its gradient norm differs" in splitledger("replay", kit.root, status=1).stdout
