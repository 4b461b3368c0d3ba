"""Which trunk servers an operator's check of a closed job has to hear from."""

import contextlib
from pathlib import Path
from unittest import mock

import pytest

from splitledger.audit import models
from splitledger.audit.findings import BrokenError, Findings
from splitledger.audit.sources import servers
from splitledger.audit.sources.source import Source
from splitledger.audit.verify import command
from splitledger.config.folder import RunFolder
from splitledger.config.job import Job
from splitledger.errors import FatalError
from splitledger.identity.credentials import Credentials, write_private
from splitledger.protocol.ports import LinkError

T0, T1, T2, T3 = (f"trunk-{number}" for number in range(4))


@pytest.mark.parametrize(
    ("is_closed", "keepers", "silent"),
    [
        (True, {T1: [T1, T2], T2: [T1, T2]}, []),
        (True, {T1: [T1, T2], T2: [T0, T1, T2]}, [T0]),  # one server's word is not enough
        (True, {T2: [T2, T3]}, [T3]),  # which may have the only replicas
        (True, {T0: [T0, T1, T2], T1: [T0, T1, T2]}, []),
        (False, {T1: [T1]}, [T0]),
    ],
)
def test_a_server_that_has_left_the_installation_is_not_missed(
    monkeypatch: pytest.MonkeyPatch,
    is_closed: bool,
    keepers: dict[str, list[str]],
    silent: list[str],
) -> None:
    monkeypatch.setattr(servers, "TlsNetwork", mock.MagicMock())
    monkeypatch.setattr(servers.TrunkServers, "_read_rows", mock.AsyncMock(return_value=[]))
    config = mock.Mock(run="run", credentials="none")
    config.own_job.return_value = Job(studies=(64,), trunk_servers=2)
    with servers.TrunkServers(config) as asked:
        for name, its in keepers.items():
            asked.statuses[name] = mock.Mock(closed=is_closed, keepers=its, settled=True)
        log = asked.read_log(Findings())
    assert asked.silent == silent and log.is_settled == (not silent)


@pytest.mark.parametrize("answering", [[T0, T1, T2], [T0, T1, T2, T3]])
def test_too_few_replicas_are_a_problem_only_if_every_keeper_has_answered(
    monkeypatch: pytest.MonkeyPatch, answering: list[str]
) -> None:
    """The job ran on two servers, and the third replica belongs on a later one."""
    monkeypatch.setattr(servers, "TlsNetwork", mock.MagicMock())
    monkeypatch.setattr(servers.TrunkServers, "_read_rows", mock.AsyncMock(return_value=[]))
    config = mock.Mock(run="run", credentials="none")
    config.own_job.return_value = Job(studies=(64,), trunk_servers=2)
    with servers.TrunkServers(config) as asked:
        for name in answering:
            asked.statuses[name] = mock.Mock(closed=True, keepers=[T0, T1, T2, T3], settled=True)
        log = asked.read_log(findings := Findings())
    blob = mock.Mock(label="1")
    log.state.snapshots.append(mock.Mock(trunk_blob=blob, blobs=[]))
    asked.holders[blob] = [T0, T1]
    source = Source(mock.Mock(), log, findings, {}, [], servers=asked)
    monkeypatch.setattr(command, "open_source", lambda _: contextlib.nullcontext(source))
    monkeypatch.setattr(command, "_check_whole_log", mock.Mock())
    command.verify(mock.Mock())
    said, other = findings.problems, findings.unchecked
    if T3 not in answering:
        said, other = other, said
    assert len(said) == 1 and "fewer than 3 disks" in said[0] and not other


def test_the_starting_weights_are_found_after_all_of_a_jobs_first_servers_have_left(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """An operator's folder has them only under the names of the servers in the job file."""
    folder, job = RunFolder(tmp_path), Job(studies=(64,), trunk_servers=2)
    write_private(Credentials(folder.credentials(T0)).start, b"weights")
    for kind in "Trunk", "ForkedTrunk":
        monkeypatch.setattr(models, kind, lambda _, start: mock.Mock(initial_state=lambda: start))
    log = mock.Mock(job=job, holders=[T2, T3, T0, T1], state=mock.Mock(terms=None))
    assert models.open_trunk(folder, log).initial_state() == b"weights"


@pytest.mark.parametrize("answer", [(None, b""), LinkError("it is cut off")])
def test_a_sum_is_lost_only_if_every_server_has_said_so(monkeypatch, answer) -> None:
    """The link is back by the time that the servers are asked what they have pruned."""
    monkeypatch.setattr(servers, "TlsNetwork", mock.MagicMock())
    status = mock.Mock(pruned=0, closed=False)
    with servers.TrunkServers(mock.Mock(credentials="none")) as asked:
        asked.statuses[T0], asked._ask = status, mock.AsyncMock(side_effect=[answer, (status, b"")])
        with pytest.raises((BrokenError, FatalError)) as failed:
            asked.fetch_history(mock.Mock(kind="sum", label="1"))
    assert (failed.type is BrokenError) != isinstance(answer, LinkError)


def test_a_server_that_was_started_and_never_added_unsettles_nothing(monkeypatch) -> None:
    """Or too few replicas would be only a note."""
    monkeypatch.setattr(servers, "TlsNetwork", mock.MagicMock())
    monkeypatch.setattr(servers.TrunkServers, "_read_rows", mock.AsyncMock(return_value=[]))
    config = mock.Mock(run="run", credentials="none")
    config.own_job.return_value = Job(studies=(64,), trunk_servers=2)
    with servers.TrunkServers(config) as asked:
        for name in T0, T1, T2:
            asked.statuses[name] = mock.Mock(closed=False, keepers=[T0, T1], settled=name != T2)
        assert (log := asked.read_log(Findings())).is_settled and asked.answering(log) == [T0, T1]
