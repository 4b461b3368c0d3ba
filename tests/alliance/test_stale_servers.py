"""No order and no result goes by a server that has missed the `retry` of a job."""

import asyncio
import os
import subprocess
import sys
from contextlib import closing, nullcontext
from pathlib import Path
from unittest import mock

import msgspec
import pytest

from splitledger.audit.sources.servers import TrunkServers
from splitledger.config.folder import RunFolder
from splitledger.config.job import Job, Start
from splitledger.config.zones import NO_ZONES
from splitledger.errors import FatalError
from splitledger.hospital.state import HospitalState
from splitledger.jobs import offers
from splitledger.node.process import dying_with_us
from splitledger.operations import orders
from splitledger.operations.operator import Operator
from splitledger.protocol.accounts import Batches
from splitledger.protocol.entries import TRUNK
from splitledger.protocol.generations import FIRST_GENERATION
from splitledger.protocol.messages import Snapshots
from splitledger.protocol.ports import LinkError
from splitledger.protocol.snapshots import Snapshot
from splitledger.results.trunks import NoServerError, OverTheWire
from splitledger.storage.files import part_path
from splitledger.storage.records import SqliteRecords
from splitledger.system.concurrency import Waits
from splitledger.trunk.share import Closing, Share
from tests.alliance.kits import Kits
from tests.clusters import SPLITLEDGER, splitledger, wait_until

SITE = "hospital-0"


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
    keepers = ["trunk-0", *silent]
    stale = mock.Mock(ready=True, closed=True, finished=is_trained, keepers=keepers)
    servers = mock.Mock(silent=silent, statuses={"trunk-0": stale})
    servers._network.servers = keepers
    log = mock.Mock(state=mock.Mock(finished=is_trained, keeps_best=True, is_best_open=True))
    assert bool(TrunkServers.why_stale(servers, log)) == (len(silent) == 2)


def answered_by(state: Path, servers: int, answers: dict[int, Snapshots]) -> OverTheWire:
    async def snapshots(server: str) -> Snapshots:
        if (told := answers.get(int(server.removeprefix("trunk-")))) is None:
            raise LinkError("it is down")
        return told

    trunk = OverTheWire.__new__(OverTheWire)
    trunk._servers, trunk._state = [f"trunk-{number}" for number in range(servers)], state
    trunk._boundary, trunk._links = mock.Mock(snapshots=snapshots), mock.Mock()
    return trunk


@pytest.mark.parametrize(
    ("known", "keepers", "answering", "is_believed"),
    [
        (3, [0, 1, 2], [0], False),
        (3, [0, 1, 2], [0, 1], True),  # one silent server cannot have stored a `retry` alone
        (4, [2, 3], [2], True),  # the first two have left
        (4, [0, 1], [0], False),  # it has not heard of the last two either
    ],
)
def test_a_closed_job_is_believed_if_all_its_keepers_but_one_say_so(
    tmp_path, known, keepers, answering, is_believed
) -> None:
    told = Snapshots(None, [Snapshot(9, False, 1, [])], keepers=[f"trunk-{n}" for n in keepers])
    trunk = answered_by(tmp_path, known, dict.fromkeys(answering, told))
    with nullcontext() if is_believed else pytest.raises(NoServerError, match="retried"):
        asyncio.run(trunk.read_log())
    assert asyncio.run(trunk.read_log(0))[1] is told.snapshots  # a named one is the same anywhere


def test_a_lone_server_that_follows_the_ledger_is_believed(tmp_path) -> None:
    told = Snapshots(None, [Snapshot(9, False, 1, [])], is_current=True)
    assert asyncio.run(answered_by(tmp_path, 3, {0: told}).read_log())[1] is told.snapshots


@pytest.mark.parametrize("is_final", [False, True])
def test_a_stray_part_is_named_or_passed_over(tmp_path, monkeypatch, is_final) -> None:
    monkeypatch.setattr("splitledger.results.trunks._PATIENCE_S", 0.01)
    (stray := part_path(tmp_path, 7)).parent.mkdir()
    stray.touch()
    told = Snapshots(None, [Snapshot(9, is_final, 1, [])], is_current=True)
    trunk = answered_by(tmp_path, 1, {0: told})
    with nullcontext() if is_final else pytest.raises(NoServerError, match=r"7\.safetensors"):
        asyncio.run(trunk.read_log())
    assert asyncio.run(trunk.read_log(0))[1] is told.snapshots


def test_an_order_does_not_say_that_a_job_has_ended_on_one_stale_servers_word() -> None:
    keepers = ["trunk-0", "trunk-1", "trunk-2"]
    stale = mock.Mock(ready=True, closed=True, finished=False, keepers=keepers)
    operator = mock.AsyncMock()
    operator.newest.return_value = stale
    operator.survey.return_value = dict.fromkeys(keepers) | {"trunk-0": stale}
    with pytest.raises(FatalError, match="may have been retried"):
        asyncio.run(orders._require_open(operator))


@pytest.mark.parametrize("is_alone", [False, True])
def test_a_later_job_does_not_start_from_a_stale_servers_best_epoch(tmp_path, is_alone) -> None:
    keepers = ["trunk-0", "trunk-1", "trunk-2"]

    def status(best: int, **fields: object) -> mock.Mock:
        snapshots = [Snapshot(9, False, 1, [], {TRUNK: b"a"}, is_best=n == best) for n in (0, 1)]
        return mock.Mock(snapshots=snapshots, keepers=keepers, saved_by_hospital={}, **fields)

    stale, operator = status(0, position=5), mock.AsyncMock(close=mock.Mock())
    others = {} if is_alone else {"trunk-1": status(1, position=7, may_change_best=False)}
    operator.until.return_value = stale
    operator.survey.return_value = dict.fromkeys(keepers) | {"trunk-0": stale} | others
    stand_ins = {"Operator": lambda _: operator, "lay_out": mock.Mock()}
    stand_ins["_jobs_at"] = lambda *_: [mock.Mock(job=job, is_removed=False)]
    job = Job(studies=(64,))
    refused = pytest.raises(FatalError, match="better epoch")
    with mock.patch.multiple(offers, **stand_ins), refused if is_alone else nullcontext():
        _, start = asyncio.run(offers._inheritance(mock.Mock(), tmp_path, job, Start(run="a")))
        assert start.snapshot == 1


async def until_stored(operator: Operator) -> None:
    """A server stores the log a moment after it has read it."""
    position = (await operator.as_of_now()).position
    while not (own := await operator.inspect("trunk-0")) or own.durable < position:
        await asyncio.sleep(0.1)


def test_a_failed_job_on_real_servers_is_evaluated_only_while_enough_say_so(tmp_path) -> None:
    lines = "studies = [8000]", "trunk_servers = 3", "batch_size = 2", "[data]", "held_out = 8"
    with Kits(tmp_path, *lines) as kits:
        kits.provision("--trial")
        kits.start(*kits.job.nodes)
        kits.until_more_saved(SITE)
        splitledger("snapshot", kits.root)
        with closing(Operator(RunFolder(kits.root).node("operator"))) as operator:
            asyncio.run(until_stored(operator))
        kits.close()

        def keep_closed(server: str) -> None:
            """Starts it as `serve` does for a job that has failed."""
            kit, closed = RunFolder(kits.kit(server)), Closing(0, 0, [], is_whole=False)
            listen, queue = kit.node(server).listen, str(kit.queue)
            share = Share(listen, queue, NO_ZONES, 0, FIRST_GENERATION, [], 0, closed)
            words = [*SPLITLEDGER, "trunk", kit.root, "--share", msgspec.json.encode(share)]
            process = kits.enter_context(subprocess.Popen(words, preexec_fn=dying_with_us()))
            kits.callback(process.kill)
            wait_until(lambda: f"{server}: ready" in status())

        def status() -> str:
            return splitledger("status", kits.root, status=None).stdout

        keep_closed("trunk-0")
        assert "out of date: the job may have been retried" in status()
        assert "retried" in splitledger("evaluate", kits.kit(SITE), status=1).stderr
        alone = splitledger("evaluate", kits.kit(SITE), "--snapshot", 0, status=1)
        assert "a second trunk server beside trunk-0" in alone.stderr
        keep_closed("trunk-1")
        assert "out of date" not in status()
        assert "snapshot 0" in splitledger("evaluate", kits.kit(SITE)).stdout


def test_a_checkpoint_is_read_from_a_folder_that_cannot_be_written_to(tmp_path) -> None:
    async def write() -> None:
        with closing(SqliteRecords(tmp_path, Waits())) as records:
            await records.write([("checkpoint", 0, b"weights")])

    asyncio.run(write())
    assert [each.name for each in tmp_path.iterdir()] == ["records.sqlite"]
    tmp_path.chmod(0o555)
    code = "from splitledger.audit.disks import Path, read_records; print(read_records(Path()))"
    without_root = [] if os.geteuid() else ["unshare", "--user"]  # as root may write anywhere
    words = [*without_root, sys.executable, "-c", code]
    done = subprocess.run(words, cwd=tmp_path, capture_output=True, text=True)
    assert "weights" in done.stdout, done.stderr
