"""Closed jobs are opened and repaired in order, and none holds up another."""

import asyncio
import contextlib
import math
from unittest import mock

import msgspec
import pytest

from splitledger.config.timing import PLACE_S, REFILL_TURN_S
from splitledger.errors import FatalError
from splitledger.jobs import duties, lifecycle, reopen_requests
from splitledger.operations.operator import Operator
from splitledger.protocol.generations import Generation
from splitledger.protocol.ports import LinkError
from splitledger.protocol.steps import Blob, digest
from splitledger.results import trunks
from splitledger.storage.blobs import BlobFiles, BlobStore
from splitledger.storage.files import make_folder
from splitledger.storage.records import SqliteRecords
from splitledger.system.concurrency import Waits, race
from splitledger.system.outcomes import DESCRIPTOR, Flag, Notes, is_raised, tell_parent
from splitledger.trunk import process
from splitledger.trunk.share import Share
from tests.installation.lonely import alliance, lonely, played
from tests.installation.test_server import server_of

__all__ = ["alliance", "lonely"]  # fixtures


@pytest.fixture
def clock(monkeypatch):
    clock = mock.Mock(now_s=0)
    for module in reopen_requests, duties:
        monkeypatch.setattr(module, "now_s", lambda: clock.now_s)
    return clock


@pytest.mark.parametrize("callers", ["operator operator", "operator " * 4, "a b c", "trunk-1 " * 5])
@pytest.mark.parametrize("starting_s", [1, 10, 100])
@pytest.mark.parametrize("working_s", [1, 200])
def test_every_wish_is_fulfilled_however_long_each_takes(clock, callers, starting_s, working_s):
    asked, ages = reopen_requests.ReopenRequests(), {}
    wanted = {f"job-{n}": caller for n, caller in enumerate(callers.split())}
    while wanted and clock.now_s < 10_000:
        clock.now_s += 1
        for run, caller in [*wanted.items()]:
            if ages.get(run, 0) < starting_s:
                asked.note(caller, run)
            elif ages[run] >= starting_s + working_s:
                del wanted[run], ages[run]
                asked.forget(run)
        granted = asked.granted({*wanted})
        assert len(granted) <= reopen_requests.PLACES
        assert all(age >= starting_s for run, age in ages.items() if run not in granted)
        ages = {run: ages.get(run, 0) + 1 for run in granted}
    assert not wanted


def test_no_caller_can_keep_others_from_a_closed_job(clock):
    asked, runs, granted = reopen_requests.ReopenRequests(), {f"job-{n}" for n in range(50)}, set()
    while "wanted" not in granted:
        clock.now_s += 1
        for run in sorted(runs - granted):
            asked.note("mercy", run)
        if clock.now_s > 1000:
            asked.note("operator", "wanted")
        granted = asked.granted({"wanted", *runs})
        assert clock.now_s < 1005 + PLACE_S


def test_a_repair_that_never_ends_holds_up_no_other(lonely, clock):
    @played
    async def _():
        server = server_of(node := lonely("trunk-0"))
        await node.hears_that_first_has_finished()
        other = await node.hears_it_end((await node.hears_of_an_offer()).run)
        server._lacking[node.first] = REFILL_TURN_S
        for clock.now_s in range(0, 86_400, 600):
            assert server._to_refill() == [node.copy.queue.first]
        server._lacking[other.run] = REFILL_TURN_S
        assert server._to_refill() == [other]


def test_a_process_that_lives_on_is_believed_until_a_file_is_cut(lonely, monkeypatch, request):
    request.addfinalizer((notes := Notes()).close)
    monkeypatch.setenv(DESCRIPTOR, str(notes.descriptor))

    @played
    async def _():
        server = server_of(node := lonely("trunk-0"))
        await node.hears_that_first_has_finished()
        (replica := make_folder(node.state / "blobs") / "sum.1").write_bytes(b"sum")
        duty = server._keeping(node.copy.queue.first)
        server._running[duty] = duties.Running(0, notes)
        await server._notice_a_new_disk(duty)
        assert server._describe_repairs()
        tell_parent(Flag.CHECKED)
        await server._notice_a_new_disk(duty)
        assert not server._describe_repairs() and server._duties() == [duty]
        replica.write_bytes(b"s")
        await server._notice_a_new_disk(duty)
        assert server._describe_repairs() and not is_raised(Flag.CHECKED)


def test_two_different_logs_do_not_free_the_ledger(lonely, monkeypatch):
    @played
    async def _():
        await (node := lonely("trunk-0")).hears_that_first_has_finished()
        for hashes in "aa", "ab":
            told = (mock.Mock(generation=Generation(), durable=999, chain_hash=h) for h in hashes)
            survey = mock.AsyncMock(
                return_value=dict(zip(("trunk-0", "trunk-1"), told, strict=True))
            )
            monkeypatch.setattr(Operator, "survey", survey)
            is_kept = await lifecycle.is_kept(node.copy, node.copy.queue.first, Generation())
            assert is_kept == (hashes == "aa")


@pytest.mark.parametrize("answer", [mock.sentinel.status, None, FatalError("forked")])
def test_nor_do_two_of_different_lengths_unless_one_has_the_other(lonely, monkeypatch, answer):
    told = {
        f"trunk-{number}": mock.Mock(generation=Generation(), durable=999 + number, chain_hash=of)
        for number, of in enumerate("ab")
    }
    monkeypatch.setattr(Operator, "survey", mock.AsyncMock(return_value=told))
    monkeypatch.setattr(Operator, "inspect", mock.AsyncMock(side_effect=[answer]))

    @played
    async def _():
        await (node := lonely("trunk-0")).hears_that_first_has_finished()
        is_kept = await lifecycle.is_kept(node.copy, node.copy.queue.first, Generation())
        assert is_kept == (answer is mock.sentinel.status)


@pytest.mark.parametrize("decayed", ["", "records.sqlite", "blobs/*"])
def test_a_server_reads_its_closed_jobs_before_it_lists_no_repair(lonely, decayed: str):
    @played
    async def _():
        server = server_of(node := lonely("trunk-0"))
        await node.hears_that_first_has_finished()
        with contextlib.closing(SqliteRecords(node.state, Waits())) as records:
            await records.write([("log", 1, b"numbers")])
        with contextlib.closing(BlobFiles(node.state)) as files:
            await BlobStore(files).write(Blob("sum", "1", digest(b"numbers")), b"numbers")
        await server._note_whole(duty := server._keeping(node.copy.queue.first))
        for path in node.state.glob(decayed) if decayed else ():
            path.write_bytes(path.read_bytes().replace(b"numbers", b"nunbers"))
        await race(server._read_if_asked(), server._readings.is_fresh(is_patient=True))
        assert server._is_whole(duty) == (not decayed)


@pytest.mark.parametrize("is_needed", [False, True])
def test_a_closed_job_is_kept_while_its_code_stalls(lonely, monkeypatch, is_needed):
    model, has_built = mock.Mock(), asyncio.Event()
    model.until_built, model.terms.side_effect = has_built.wait, EOFError("it computes")

    async def live(config, job, make, *_, **__):
        kept.append(make(None))
        if is_needed:
            kept[0].wanted.set()
            has_built.set()
            await asyncio.Future()

    kept = []
    monkeypatch.setattr(process, "CLOSED_BUILD_S", 0)
    monkeypatch.setattr(process, "ForkedTrunk", lambda *_: model)
    monkeypatch.setattr(process, "Keeper", mock.Mock())
    monkeypatch.setattr(process, "_live", live)

    @played
    async def _():
        server = server_of(node := lonely("trunk-0"))
        await node.hears_that_first_has_finished()
        told = server._arguments(server._keeping(node.copy.queue.first))[1]
        running = process.run_server(node.copy.config, msgspec.json.decode(told, type=Share))
        [outcome] = await asyncio.gather(running, return_exceptions=True)
        assert kept and type(outcome) is (EOFError if is_needed else type(None))


def test_a_server_whose_disk_is_dead_keeps_no_caller_waiting(lonely):
    @played
    async def _():
        server = server_of(node := lonely("trunk-0"))
        await node.hears_that_first_has_finished()
        for written_s, is_coming in (math.inf, True), (-math.inf, False):
            server._api._written_s = written_s
            assert server.open("operator", "") == is_coming


def test_nor_does_a_server_whose_process_cannot_open_on_a_full_disk(lonely):
    @played
    async def _():
        server = server_of(node := lonely("trunk-0"))
        await node.hears_that_first_has_finished()
        server._running[server._keeping(node.copy.queue.first)] = duties.Running(-math.inf, None)
        for is_full in False, True:
            server._api._written_s, server._api._is_full = math.inf, is_full
            assert server.open("operator", "") != is_full


def test_a_job_keeps_its_place_while_another_caller_floods(clock):
    asked, runs = reopen_requests.ReopenRequests(), {*"abcd"}
    asked.note("operator", "d")
    granted = asked.granted(runs)
    for run in "abc" * 50:
        clock.now_s += 6
        if run not in granted:
            asked.note("mercy", run)
        granted = asked.granted(runs)
        assert "d" in granted and len(granted) == reopen_requests.PLACES
    asked.note("charite", "e")
    assert asked.granted({"e", *runs}) == granted - {"d"} | {"e"}  # as "d" has had its turn


def test_a_command_outlasts_the_change_to_the_network_after_a_long_wait(clock, monkeypatch):
    async def request(_):
        clock.now_s += 70
        if clock.now_s == 70:
            raise LinkError("the server has hung up")
        return "features"

    monkeypatch.setattr("splitledger.hospital.opinions.now_s", lambda: clock.now_s)
    assert asyncio.run(trunks.OverTheWire._insist(mock.Mock(_servers=["trunk-0"]), request))


def test_a_server_that_is_too_full_to_start_the_process_keeps_no_caller_waiting(
    lonely, monkeypatch
):
    @played
    async def _():
        server = server_of(node := lonely("trunk-0"))
        await node.hears_that_first_has_finished()
        server._api._written_s, server._api._is_full = math.inf, True
        for time_s in 0, 60:
            monkeypatch.setattr("splitledger.jobs.server.now_s", lambda at=time_s: at)
            assert server.open("operator", "") == (not time_s)


def test_a_recovery_waits_little_for_the_jobs_that_it_has_seen(clock):
    asked, runs, began_s = reopen_requests.ReopenRequests(), {*"abcdefgh"}, clock.now_s
    for run in sorted(runs):
        while run not in asked.granted(runs, is_recovering=True):
            asked.note("operator", run)
            clock.now_s += 1
    assert clock.now_s - began_s < PLACE_S
