"""The checks of a trial's kits in one folder, after the installation's servers have changed."""

import shutil
from pathlib import Path

from msgspec.structs import replace

from splitledger.audit.replay.command import Replayed, replay
from splitledger.audit.verify.command import verify
from splitledger.config.folder import OPERATOR, RunFolder
from splitledger.jobs.queue_replica import QueueReplica
from splitledger.protocol.alliance import Record, chain_after
from splitledger.protocol.entries import encode
from splitledger.protocol.notices import decode_notice
from splitledger.storage.files import part_path
from splitledger.storage.records import records_path
from tests.audit.forger import with_flipped_bit
from tests.clusters import splitledger, wait_until
from tests.installation.served import OWN_NETWORK, Served


def gather(home: Path) -> Path:
    """A job has finished on trunk-0 and trunk-1. Then trunk-2 has come, and trunk-1 has left."""
    with Served(home, "studies = [64]", "trunk_servers = 2", OWN_NETWORK) as kits:
        kits.serve()
        kits.until("first", "finished")
        kits.enrol_servers("trunk-2")
        wait_until(lambda: not splitledger("drain", kits.root, "trunk-1", status=None).returncode)
    for name in "hospital-0", "trunk-0", "trunk-2":
        shutil.copytree(kits.kit(name), kits.root, dirs_exist_ok=True)
    return kits.root


def test_a_damaged_copy_at_a_later_server_is_found_and_a_missing_one_is_allowed(tmp_path) -> None:
    with Served(tmp_path, "studies = [64]", "trunk_servers = 2", OWN_NETWORK) as kits:
        kits.serve()
        kits.until("first", "finished")
        kits.enrol_servers("trunk-2")
        state = RunFolder(kits.kit("trunk-2")).state("trunk-2")
        wait_until(lambda: all(each and each["settled"] for each in kits.status().values()))
        wait_until(lambda: part_path(state, 0).exists() and any(state.glob("blobs/sum.*")))
    for name in "hospital-0", "trunk-0", "trunk-1", "trunk-2":
        shutil.copytree(kits.kit(name), kits.root, dirs_exist_ok=True)
    folder = RunFolder(kits.root)
    assert not verify(folder)[1].problems

    def replayed() -> Replayed:
        return replay(folder, 2, lambda done, total: None)

    state, parties = folder.state("trunk-2"), replayed().parties
    assert parties["trunk-2"] == parties["trunk-0"]
    for path in part_path(state, 0), min(state.glob("blobs/sum.*.safetensors")):
        path.write_bytes(with_flipped_bit(path.read_bytes()))
        assert str(path) in "\n".join(verify(folder)[1].problems)
        assert bool(replayed().differences) == (path == part_path(state, 0))
        path.unlink()
        assert not verify(folder)[1].problems and not replayed().differences
    for path in state.glob(f"{records_path(state).name}*"):
        path.write_bytes(b"damaged" * 1000)
    assert str(records_path(state)) in "\n".join(verify(folder)[1].problems)
    for path in state.glob(f"{records_path(state).name}*"):
        path.unlink()
    assert not verify(folder)[1].problems
    part_path(state, 0).write_bytes(b"damaged")
    assert verify(folder)[1].problems and replayed().differences


def test_an_earlier_job_passes_its_checks_without_a_drained_servers_disk(tmp_path: Path) -> None:
    gathered = gather(tmp_path)
    assert "trunk-1 has since left the installation" in splitledger("verify", gathered).stdout
    splitledger("replay", gathered)

    def copy(name: str) -> RunFolder:
        return RunFolder(shutil.copytree(gathered, tmp_path / name))

    def problems(folder: RunFolder) -> str:
        return "\n".join(verify(folder)[1].problems)

    for server in "trunk-0", "trunk-2":  # neither has left
        shutil.rmtree((folder := copy(f"no-disk-{server}")).state(server))
        assert f"the part of snapshot 0 at {server}, is missing" in problems(folder)
        shutil.rmtree((folder := copy(f"no-blobs-{server}")).state(server) / "blobs")
        assert "fewer than 2 disks" in problems(folder)

    folder = copy("forged")
    shutil.rmtree(folder.state("trunk-2"))
    own = QueueReplica(folder.node_file(OPERATOR))
    logged = [decode_notice(record.notice) for record in own.queue.records]
    at = next(at for at, each in enumerate(logged) if getattr(each.statement, "has_left", False))
    forged = replace(logged[at], statement=replace(logged[at].statement, server="trunk-2", turn=2))
    record = Record(own.queue.records[-1].position + 1, encode(forged))
    own._path(own.count + 1).write_bytes(encode((chain_after(own.chain, [record]), record)))
    assert "at trunk-2, is missing" in problems(folder)
    own._path(at + 1).unlink()
    assert "at trunk-1, is missing" in problems(folder)
