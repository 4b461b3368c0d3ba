"""What fails or changes while a check reads it is not taken for a broken run."""

import dataclasses
import errno
from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace

from splitledger.audit.disks import find_blob
from splitledger.audit.egress import summarise_all
from splitledger.audit.findings import Findings
from splitledger.audit.log import read_facts
from splitledger.audit.replay.command import replay
from splitledger.audit.sources.servers import TrunkServers
from splitledger.audit.verify import blobs
from splitledger.audit.verify.command import verify
from splitledger.cli.checks import checking
from splitledger.config.folder import OPERATOR
from splitledger.errors import BadInputError, FatalError, UncheckedError
from splitledger.protocol import messages, rounds
from splitledger.protocol.entries import TRUNK, Closed, Filed
from splitledger.storage.blobs import blob_at, blob_path
from splitledger.storage.files import part_path
from splitledger.storage.records import MalformedError, RecordReader


@pytest.mark.parametrize("node", ["hospital-0", "trunk-0", "trunk-2"])
def test_a_read_that_fails_inside_sqlite_is_not_called_damage(folder, monkeypatch, node) -> None:
    """SQLite reports an I/O error in the words in which it reports a bad page."""
    rows = RecordReader.rows

    def failing(reader: RecordReader, table: str | None = None):
        if type(reader) is RecordReader and reader._path.parent.name == node:
            raise MalformedError("database disk image is malformed")
        return rows(reader, table)

    monkeypatch.setattr(RecordReader, "rows", failing)
    with pytest.raises(UncheckedError, match=node), checking():
        verify(folder)


def test_a_blob_that_cannot_be_read_is_not_called_lost(forger, monkeypatch) -> None:
    blob, read_bytes = forger.log.facts(Closed)[0].round.sum_blob, Path.read_bytes
    servers = forger.log.job.servers
    failing = [blob_path(forger.folder.state(name), blob) for name in servers]

    def read(path: Path) -> bytes:
        if path in failing:
            raise OSError(errno.EIO, "Input/output error", str(path))
        return read_bytes(path)

    monkeypatch.setattr(Path, "read_bytes", read)
    with pytest.raises(OSError, match="Input/output"):
        find_blob(forger.folder, servers, blob)
    failing.pop()
    assert find_blob(forger.folder, servers, blob)


def test_what_an_operator_prunes_during_a_check_is_not_called_lost(forger, monkeypatch) -> None:
    live, later = dataclasses.replace(forger.log, is_settled=False), read_facts(forger.folder)
    later.state.pruned = 1
    for path in forger.folder.root.glob("nodes/*/blobs/sum.1.*"):
        path.unlink()
    monkeypatch.setattr(rounds, "CHECKPOINT_ROUNDS", 1)
    monkeypatch.setattr(blobs, "read_facts", lambda folder: later)
    blobs.check_blobs(forger.folder, live, findings := Findings())
    assert not findings.problems


def test_a_check_that_is_interrupted_has_found_nothing_broken() -> None:
    with pytest.raises((UncheckedError, KeyboardInterrupt)) as ended, checking():
        raise KeyboardInterrupt
    assert ended.type is UncheckedError


@pytest.mark.parametrize("seal", ["", "."])
def test_an_empty_seal_is_not_taken_for_one_that_was_found(folder, seal) -> None:
    with pytest.raises(BadInputError, match="--seal"):
        summarise_all(folder.node_file("hospital-0"), seal)


def as_the_operator(forger, monkeypatch, holders: list[str], settled: dict[str, bool]) -> Findings:
    """Verifies a closed job that `trunk-3` to `trunk-5` keep too. Those in `settled` answer."""
    held = filter(None, map(blob_at, forger.folder.root.glob("nodes/*/blobs/*.safetensors")))
    listed = dict.fromkeys(held, holders)

    async def read_rows(servers: TrunkServers, findings: Findings):
        said = {"closed": True, "keepers": [f"trunk-{n}" for n in range(6)]}
        servers.statuses = {n: mock.Mock(settled=it, **said) for n, it in settled.items()}
        servers.holders |= listed | dict.fromkeys(forger.log.state.snapshots[0].blobs, holders)
        servers.holders |= dict.fromkeys(forger.log.state.snapshots[-1].blobs, holders)
        return forger.log.rows

    monkeypatch.setattr(TrunkServers, "_read_rows", read_rows)
    monkeypatch.setattr(type(forger.folder), "lone_node", lambda folder: folder.node(OPERATOR))
    return verify(forger.folder)[1]


def test_servers_that_came_later_do_not_answer_for_a_closed_jobs_own(forger, monkeypatch) -> None:
    later = dict.fromkeys(["trunk-3", "trunk-4", "trunk-5"], True)
    findings = as_the_operator(forger, monkeypatch, [], later)
    assert findings.unchecked and not findings.problems


@pytest.mark.parametrize("has_copied", [False, True])
def test_a_closed_job_lacks_no_replica_while_a_later_server_is_copying(
    forger, monkeypatch, has_copied
) -> None:
    settled = {f"trunk-{n}": True for n in range(5)} | {"trunk-5": has_copied}
    findings = as_the_operator(forger, monkeypatch, ["trunk-0", "trunk-1"], settled)
    assert bool(findings.problems) == has_copied


def test_a_log_without_an_end_cannot_use_all_of_the_operators_memory(folder, monkeypatch) -> None:
    pages = iter(range(1000))

    async def ask(servers: TrunkServers, server: str, question, answer):
        if answer is messages.Log:
            assert next(pages, None) is not None, "it goes on asking"
            return mock.Mock(entries=[bytes(1000)] * 10), b""
        said = {"position": 2**31, "saved": 0, "lacks": "", "roster": mock.Mock(addresses={})}
        return mock.Mock(durable=2**31, chain_hash=b"", **said), b""

    monkeypatch.setattr(TrunkServers, "_ask", ask)
    monkeypatch.setattr("psutil.virtual_memory", lambda: mock.Mock(available=1 << 20))
    with TrunkServers(folder.node(OPERATOR)) as servers, pytest.raises(FatalError, match="memory"):
        servers.read_log(Findings())


def test_an_earlier_replay_vouches_for_no_part_that_was_filed_after_it(forger, monkeypatch) -> None:
    """The first replay computes the weights of snapshot 0, but has no digest to hold them to."""
    whole, last = forger.log, forger.log.state.version
    before = [item for item in whole.items if not isinstance(item.fact, Filed)]
    filed = [item for item in whole.items if isinstance(item.fact, Filed)]
    late = [replace(item, position=whole.state.position + 1) for item in filed]
    logs = [dataclasses.replace(whole, items=items) for items in (before, before + late)]
    monkeypatch.setattr(TrunkServers, "read_log", lambda servers, findings: logs.pop(0))
    monkeypatch.setattr(type(forger.folder), "lone_node", lambda folder: folder.node(OPERATOR))
    monkeypatch.setattr(
        TrunkServers, "fetch", lambda _, blob: find_blob(forger.folder, whole.job.servers, blob)
    )
    assert not replay(forger.folder, 2, lambda done, total: None).unchecked

    whole.state.pruned, closed = last, whole.facts(Closed)[-1]
    monkeypatch.setattr(rounds, "CHECKPOINT_ROUNDS", 1)
    digest = whole.state.snapshots[-1].parts[TRUNK]
    closed = replace(closed, round=replace(closed.round, state_digest=digest))
    at = max(at for at, item in enumerate(logs[0].items) if isinstance(item.fact, Closed))
    logs[0].items[at] = replace(logs[0].items[at], fact=closed)
    part = part_path(forger.folder.state("trunk-0"), forger.final).read_bytes()
    monkeypatch.setattr(TrunkServers, "fetch", lambda _, blob: part)
    result = replay(forger.folder, 2, lambda done, total: None)
    assert not result.differences and "snapshot 0" in "".join(result.unchecked)
