"""No order and no result goes by a server that has missed the `retry` of a job."""

import asyncio
from unittest import mock

import pytest

from splitledger.audit.sources.servers import TrunkServers
from splitledger.hospital.state import HospitalState
from splitledger.operations.operator import Operator
from splitledger.protocol.accounts import Batches
from splitledger.protocol.messages import Snapshots
from splitledger.protocol.ports import LinkError
from splitledger.protocol.snapshots import Snapshot
from splitledger.results.trunks import NoServerError, OverTheWire
from splitledger.storage.files import part_path


def test_the_present_is_not_taken_from_a_server_that_keeps_the_job_closed() -> None:
    stale = mock.Mock(ready=True, closed=True, position=97)
    current = mock.Mock(ready=True, closed=False, position=500)

    async def ask(server: str, *_: object) -> mock.Mock:
        await asyncio.sleep(0 if server == "trunk-0" else 0.05)  # as only the other writes an entry
        return stale if server == "trunk-0" else current

    operator = Operator.__new__(Operator)
    operator.network, operator._position = mock.Mock(servers=["trunk-0", "trunk-1"]), 0
    with mock.patch.multiple(operator, ask=ask, inspect=ask):
        assert asyncio.run(operator.as_of_now()) is current


@pytest.mark.parametrize("has_missed", ["a snapshot", "only scores"])
def test_a_hospital_takes_the_furthest_list_of_snapshots(tmp_path, has_missed: str) -> None:
    first, final = Snapshot(45, False, 1, []), Snapshot(149, True, 2, [])
    stale = Snapshots(None, [first, final], may_change_best=True)
    told = {
        "trunk-0": Snapshots(None, [first]) if has_missed == "a snapshot" else stale,
        "trunk-1": Snapshots(None, [first, final]),
    }
    trunk = OverTheWire.__new__(OverTheWire)
    trunk._servers, trunk._state = [*told], tmp_path
    trunk._boundary = mock.Mock(snapshots=mock.AsyncMock(side_effect=told.get))
    assert asyncio.run(trunk.read_log())[1] is told["trunk-1"].snapshots
    assert trunk._servers[0] == "trunk-1"


def test_it_needs_no_checkpoint_that_it_can_open(tmp_path) -> None:
    trunk, told = OverTheWire.__new__(OverTheWire), Snapshots(None, [Snapshot(9, True, 1, [])])
    trunk._servers, trunk._state = ["trunk-0"], tmp_path
    trunk._boundary = mock.Mock(snapshots=mock.AsyncMock(return_value=told))
    with mock.patch("splitledger.audit.disks.read_hospital_state", side_effect=OSError):
        assert asyncio.run(trunk.read_log())[1] is told.snapshots


@pytest.mark.parametrize("witness", ["file", "checkpoint"])
def test_it_believes_no_server_that_lacks_its_last_snapshot(tmp_path, monkeypatch, witness) -> None:
    trunk, told = OverTheWire.__new__(OverTheWire), Snapshots(None, [Snapshot(9, False, 1, [])])
    trunk._servers, trunk._state, trunk._links = ["trunk-0"], tmp_path, mock.Mock()
    trunk._boundary = mock.Mock(snapshots=mock.AsyncMock(return_value=told))
    if witness == "file":
        (path := part_path(tmp_path, 1)).parent.mkdir()
        path.touch()
    else:
        state = HospitalState(Batches(9), [], b"", parts={0: b"", 1: b""})
        monkeypatch.setattr("splitledger.audit.disks.read_hospital_state", lambda _: state)
    with mock.patch("splitledger.results.trunks._PATIENCE_S", 0.01), pytest.raises(NoServerError):
        asyncio.run(trunk.read_log())


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="No answer says it is closed.")
def test_a_hospital_that_knows_nothing_doubts_a_lone_stale_server(tmp_path) -> None:
    async def snapshots(server: str) -> Snapshots:
        if server != "trunk-0":
            raise LinkError("it is down")
        return Snapshots(None, [Snapshot(9, False, 1, [])])

    trunk = OverTheWire.__new__(OverTheWire)
    trunk._servers, trunk._state = ["trunk-0", "trunk-1", "trunk-2"], tmp_path
    trunk._boundary = mock.Mock(snapshots=snapshots)
    with pytest.raises(NoServerError):
        asyncio.run(trunk.read_log())


@pytest.mark.parametrize("silent", [["trunk-1"], ["trunk-1", "trunk-2"]])
@pytest.mark.parametrize("is_trained", [False, True])
def test_a_closed_log_is_doubted_while_two_silent_servers_may_have_gone_on(
    silent, is_trained
) -> None:
    servers = mock.Mock(silent=silent, statuses={"trunk-0": mock.Mock(ready=True, closed=True)})
    log = mock.Mock(state=mock.Mock(finished=is_trained, keeps_best=True, is_best_open=True))
    assert bool(TrunkServers.why_stale(servers, log)) == (len(silent) == 2)
