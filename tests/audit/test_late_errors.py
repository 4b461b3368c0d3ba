"""An error that ends a check hides nothing that the check had found."""

import errno
from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace

from splitledger.audit import egress
from splitledger.audit.disks import find_blob
from splitledger.audit.findings import BrokenError
from splitledger.audit.replay import command
from splitledger.audit.replay.command import replay
from splitledger.audit.sources.servers import TrunkServers
from splitledger.audit.verify import command as verifying
from splitledger.cli.checks import checking
from splitledger.config.folder import OPERATOR
from splitledger.errors import FatalError
from splitledger.hospital.home import PrunedError
from splitledger.protocol.entries import Closed
from splitledger.storage.files import part_path
from tests.audit.forger import with_flipped_bit

READ_ERROR = OSError(errno.EIO, "Input/output error")


@pytest.mark.parametrize("error", [READ_ERROR, KeyboardInterrupt()], ids=["error", "interrupt"])
def test_verify_tells_of_a_damaged_part_although_it_is_cut_short(forger, monkeypatch, error):
    path = part_path(forger.folder.state("hospital-0"), forger.final)
    path.write_bytes(with_flipped_bit(path.read_bytes()))
    monkeypatch.setattr(verifying, "check_blobs", mock.Mock(side_effect=error))
    with pytest.raises(BrokenError, match=str(path)), checking():
        verifying.verify(forger.folder)


@pytest.mark.parametrize("failing", ["hospital-0.checks", "hospital-1"])
def test_egress_tells_of_a_changed_record_although_it_is_cut_short(folder, monkeypatch, failing):
    node, is_begun = folder.node("hospital-0"), egress.is_begun
    node.egress_path.write_bytes(node.egress_path.read_bytes().replace(b"Vote", b"Veto", 1))
    unreadable = folder.node(failing).egress_path if "." not in failing else node.checks_egress_path

    def fail(path: Path) -> bool:
        if path == unreadable:
            raise READ_ERROR
        return is_begun(path)

    monkeypatch.setattr(egress, "is_begun", fail)
    with pytest.raises(BrokenError, match=node.egress_path.name), checking():
        egress.summarise_all(folder.root, None)


def with_a_wrong_first_round(forger, monkeypatch, error: Exception) -> None:
    """As the operator, whose servers have a log with a wrong digest, and fail at the last sum."""
    log, closed = forger.log, forger.log.facts(Closed)
    at = next(at for at, item in enumerate(log.items) if item.fact is closed[0])
    wrong = replace(closed[0], round=replace(closed[0].round, served_digest=bytes(16)))
    log.items[at] = replace(log.items[at], fact=wrong)

    def fetch(servers: TrunkServers, blob) -> bytes:
        if blob == closed[-1].round.sum_blob:
            raise error
        return find_blob(forger.folder, log.job.servers, blob)

    monkeypatch.setattr(TrunkServers, "read_log", lambda servers, findings: log)
    monkeypatch.setattr(TrunkServers, "fetch_history", fetch)
    monkeypatch.setattr(type(forger.folder), "lone_node", lambda folder: folder.node(OPERATOR))
    monkeypatch.setattr("splitledger.audit.replay.workers._AHEAD_TASKS", 1)


def test_replay_tells_of_a_wrong_round_although_the_servers_then_fail(forger, monkeypatch) -> None:
    with_a_wrong_first_round(forger, monkeypatch, FatalError("No trunk server answers."))
    with pytest.raises(BrokenError, match=r"round 1 .* differs"), checking():
        replay(forger.folder, 2, lambda done, total: None)


def test_replay_tells_of_a_wrong_round_although_pruning_overtakes_it(forger, monkeypatch) -> None:
    with_a_wrong_first_round(forger, monkeypatch, PrunedError("It has been pruned."))
    monkeypatch.setattr(command, "_starts", lambda *_: iter([(0, None), (1, None)]))
    plan, plans = command.tasks.plan, []

    def then_nothing(*arguments):
        plans.append(arguments)
        return plan(*arguments) if len(plans) == 1 else []

    monkeypatch.setattr(command.tasks, "plan", then_nothing)
    result = replay(forger.folder, 2, lambda done, total: None)
    assert any("round 1 " in each and "differs" in each for each in result.differences)
