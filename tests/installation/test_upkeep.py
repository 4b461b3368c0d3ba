"""Every node keeps all its jobs, whichever command has started it and however the job has ended."""

import asyncio
import contextlib
from unittest import mock

import msgspec
import pytest

from splitledger.audit.disks import read_hospital
from splitledger.config.folder import OPERATOR
from splitledger.config.policy import Policy
from splitledger.config.zones import Zones
from splitledger.errors import FatalError, LostPartError
from splitledger.hospital import aftermath
from splitledger.hospital.history import History
from splitledger.hospital.history_file import HistoryWriter
from splitledger.hospital.keeping import keep_unfinished, records_of
from splitledger.hospital.process import links_of
from splitledger.hospital.state import HospitalState
from splitledger.jobs import duties, keeping
from splitledger.jobs import site as sites
from splitledger.jobs.contacts import Contacts
from splitledger.jobs.folders import mirror_of
from splitledger.jobs.queue_replica import QueueReplica
from splitledger.jobs.start import JobEndedError
from splitledger.protocol.accounts import Batches
from splitledger.protocol.entries import Add, Filed, Part, Retired, encode
from splitledger.protocol.messages import Item
from splitledger.protocol.notices import Close, LeftOut, Removed, ServerReport, ZonesNamed
from splitledger.protocol.queue import CANCELLED
from splitledger.protocol.steps import Step, StepId, private_digest
from splitledger.storage.files import make_folder, part_path
from splitledger.storage.records import RecordReader
from splitledger.system.concurrency import Waits, race
from splitledger.system.outcomes import Outcome
from splitledger.trunk.server import TrunkServer
from splitledger.trunk.share import Share
from tests.installation.lonely import SERVERS, SITE, alliance, lonely, node, played, ready
from tests.installation.test_server import server_of
from tests.installation.watching import Watcher

__all__ = ["alliance", "lonely", "node"]  # fixtures

ENDINGS = (
    "finished",
    "cancelled",
    "failed",
    "gave way",
    "retried",
    "left out",
    "declined",
    "retired",
)
each_command = pytest.mark.parametrize("command", ["start", "serve"])
each_job = pytest.mark.parametrize("which", ["first", "later"])


async def ended(node, which, ending):
    job = node.copy.queue.first
    if which == "later":
        await node.hears_that_first_has_finished()
        job = await node.hears_of_an_offer()
        if node.copy.config.name == SITE:
            await node.answers(job, "approved")
        job = await node.hears_it_open(job.run)
    if ending == "gave way":
        return await node.hears("trunk-0", Close(job.run, job.turn, gives_way=True))
    if ending == "left out":
        await node.hears(OPERATOR, LeftOut(job.run, SITE))
    if ending == "declined" and node.copy.config.name == SITE:
        await node.answers(job, "declined")
    failure = {"cancelled": CANCELLED, "failed": "broken", "retried": "broken"}.get(ending, "")
    stayed = () if ending in ("left out", "declined", "retired") else (SITE,)
    job = await node.hears_it_end(job.run, failure, stayed, failure != "broken", (SITE,))
    if ending == "retried":
        await node.hears(OPERATOR, job.offer(node.copy.queue.next_attempt))
    if ending == "removed":
        await node.hears(OPERATOR, Removed(job.run, job.attempt))
    return node.copy.job(job.run)


@each_command
@each_job
@pytest.mark.parametrize("ending", ENDINGS[:5])
def test_a_server_lists_repairs_and_answers_for_every_job(
    lonely, monkeypatch, command, which, ending
):
    monkeypatch.setattr(duties, "LOOK_S", 0)

    @played
    async def _():
        job = await ended(node := lonely("trunk-0"), which, ending)
        server = server_of(node, command)
        assert job.name in server._describe_repairs()  # for which `drain` waits
        assert server._has_log(job)  # so `recover` counts its disk
        await server._scrub()
        assert job.run in server._lacking


def test_a_server_under_start_holds_its_share_of_a_later_job_that_is_open(lonely):
    @played
    async def _():
        server = server_of(node := lonely("trunk-0"), "start")
        assert all(map(server._ends_with, server._duties()))
        job = await node.hears_that_a_job_has_begun()
        [duty] = server._duties()
        assert duty.run == job.run and server._has_log(job) and not server._ends_with(duty)


@pytest.fixture
def processes(monkeypatch):
    """Stands in for the jobs' processes at a hospital, each of which ends well at once."""
    monkeypatch.setattr(duties, "run_command", run := mock.AsyncMock(return_value=Outcome("done")))
    monkeypatch.setattr(sites, "is_mirrored", mock.AsyncMock(return_value=True))
    monkeypatch.setattr(sites.Site, "_prepare", mock.AsyncMock(return_value=""))
    monkeypatch.setattr(Contacts, "has_heard_all", True)
    monkeypatch.setattr(Contacts, "keep_comparing", mock.AsyncMock())
    for module, pause in (sites, "LOOK_S"), (duties, "QUEUE_LOOK_S"), (duties, "REFILL_AFTER_S"):
        monkeypatch.setattr(module, pause, 0.005)
    return run


@each_command
@each_job
@pytest.mark.parametrize("ending", [*ENDINGS, "removed"])
def test_a_hospital_repairs_every_job_before_it_exits(node, processes, command, which, ending):
    @played
    async def _():
        job, site = await ended(node, which, ending), node.as_site(command)
        for each in node.copy.queue.jobs:
            make_folder(site._state_of(each))
        note = site._state_of(job) / "whole"

        async def until_repaired():
            while command == "start" or not note.exists():
                await asyncio.sleep(0.01)

        with contextlib.suppress(FatalError, JobEndedError):
            await asyncio.wait_for(race(site.run(), until_repaired()), 60)
        assert note.exists()


@pytest.mark.parametrize("ending", ["failed", "gave way", "left out", "declined"])
def test_a_hospital_asks_the_log_what_it_lacks_and_then_rebuilds(node, processes, ending):
    @played
    async def _():
        job, site = await ended(node, "first", ending), node.as_site()
        make_folder((history := node.copy.config.history_path).parent)
        history.touch()
        duty = site._keeping(job)._replace(is_closed=True)
        assert site._arguments(duty) == ["--unfinished", "--asks"]
        if ending != "declined":
            processes.side_effect = Outcome("lost part", 1), Outcome("done")
            assert (await site._run_once(duty)).kind == "done"
            assert "--rebuilds" in processes.call_args.args


def test_a_history_gets_its_last_lines_and_outcomes_after_a_loss_of_power(node, monkeypatch):
    config, secret = node.copy.config, node.copy.credentials.secret()
    facts = Filed(Part(0, SITE, 1, private_digest(secret, b"part")), 0), Retired(SITE)
    feed = [Item(position=n, chain_hash=bytes(16), fact=each) for n, each in enumerate(facts)]
    monkeypatch.setattr(aftermath, "_read_feed", mock.AsyncMock(return_value=feed))

    @played
    async def _():
        await keep_unfinished(config)
        assert not config.history_path.exists()  # which would say that the job has run here
        with contextlib.closing(HistoryWriter(config.history_path, Waits())) as store:
            await (history := History(config.run, store)).resume(StepId(SITE, 0, 0))
            history.submitted(Step(StepId(SITE, 1, 0), 0))
            await race(history.keep_writing(), history.sync())
        told = config.history_path.read_bytes()
        config.history_path.write_bytes(b"")
        assert read_hospital(node.copy.kit, SITE).history == told
        await keep_unfinished(config)
        assert config.history_path.read_bytes() == told and not aftermath._read_feed.called
        with pytest.raises(LostPartError):
            await keep_unfinished(config, asks=True)
        part_path(node.state, 0).write_bytes(b"part")
        await keep_unfinished(config, asks=True)
        assert config.history_path.read_bytes().count(b"refused") == 1


@pytest.mark.parametrize("last", [(), ((9, b"other"),), ((12, b"other"),), ((9, b"told"),)])
def test_a_hospital_that_has_left_is_told_to_rewind_after_a_restore(node, monkeypatch, last):
    """It has no open step. The restored log ends earlier, or has gone another way."""
    config, places = node.copy.config, [(1, b"shared"), *last]
    feed = [Item(position, chain.ljust(16), Retired(SITE)) for position, chain in places]
    network = mock.MagicMock()
    channel = network.dial.return_value.__aenter__.return_value
    channel.receive.return_value = mock.Mock(items=feed, more=False)
    monkeypatch.setattr(aftermath, "TlsNetwork", mock.Mock(of=lambda *_: network))
    monkeypatch.setattr(aftermath, "Outlet", lambda *_: mock.AsyncMock())
    monkeypatch.setattr(aftermath, "ANSWER_S", 0)
    monkeypatch.setattr(aftermath, "now_s", lambda: 1e6 * network.dial.called)

    @played
    async def _():
        with contextlib.closing(HistoryWriter(config.history_path, Waits())) as store:
            await (history := History(config.run, store)).resume(StepId(SITE, 0, 0))
            history.submitted(Step(StepId(SITE, 1, 0), 0))
            history.note_place(Item(9, b"told".ljust(16), Retired(SITE)))
            history.hear(Retired(SITE))
            await race(history.keep_writing(), history.sync())
        if (9, b"told") in last:
            await keep_unfinished(config, asks=True)
        else:
            with pytest.raises(FatalError, match="splitledger rewind"):
                await keep_unfinished(config, asks=True)


@pytest.mark.parametrize("is_running", [False, True])
def test_a_hospital_that_has_declined_asks_the_log_again_after_a_restore(lonely, is_running):
    """It has no mirror. Its folder is as it was, and the job's attempt and end are the same."""

    @played
    async def _():
        job = await (node := lonely(SITE)).answers(node.copy.queue.first, "declined")
        make_folder((history := node.copy.config.history_path).parent)
        history.touch()
        site = node.as_site()
        await site._note_whole(duty := site._keeping(job))
        site._forget_a_lost_time()
        assert not site._to_refill()
        if is_running:
            site._read_to = node.copy.count, b"of the lost time"
            site._forget_a_lost_time()
        else:  # a command such as `jobs` may have heard of the restore before `serve` starts
            await (site := node.as_site())._check(duty)
        assert site._to_refill() == [job] and "--asks" in site._arguments(duty)


def test_damage_that_comes_while_an_evaluation_waits_is_not_noted_as_whole(node, monkeypatch):
    async def evaluate(*_, **__):
        part.write_bytes(b"pert")
        return Outcome("done")

    make_folder((part := part_path(node.state, 0)).parent)
    part.write_bytes(b"part")
    monkeypatch.setattr(sites, "policy_of", lambda _: Policy(share_evaluation=True))
    monkeypatch.setattr(sites, "run_command", evaluate)

    @played
    async def _():
        [duty] = (site := node.as_site())._duties()
        await site._finish(duty, is_retired=False)
        assert site._duties() == [duty]
        await site._check(duty)
        assert not site._is_whole(duty)


@pytest.mark.parametrize("ending", ["finished", "retired", "left out", "declined"])
def test_a_hospital_that_no_server_will_help_seals_every_snapshot(lonely, processes, ending):
    @played
    async def _():
        node, weights = lonely(SITE), {0: b"early", 1: b"late"}
        own = node.copy.credentials
        parts = {n: private_digest(own.secret(), each) for n, each in weights.items()}
        async with records_of(node.copy.config, Waits()) as records:
            state = HospitalState(Batches(2), [b"weights"], b"", parts=parts)
            await records.write([("checkpoint", 0, encode(state))])
        for number, content in weights.items():
            make_folder((path := part_path(node.state, number)).parent)
            path.write_bytes(content)
        await ended(node, "first", ending)
        await node.as_site()._seal_models()
        assert len([*own.folder.glob("*.model-*")]) == (1 if ending == "finished" else 2)


def test_a_waiting_job_whose_servers_become_one_zone_takes_in_the_others(lonely):
    @played
    async def _():
        node = lonely("trunk-2")
        job = await node.hears_of_an_offer(servers=2)
        of = {name: "north" if name in job.roster else "south" for name in SERVERS}
        await node.hears("trunk-2", ZonesNamed(node.first, Zones(of=of, named_s=9)))
        job = await node.hears_it_open(job.run)
        assert node.copy.runs_on(job, "trunk-2") and job.zoned_s == 9
        await (watcher := Watcher(node)).sees([ready(ready=False), ready(steps_left=9)])
        assert watcher.orders == [Add("trunk-2", mock.ANY)] * 2
        [duty] = (server := server_of(node))._duties()
        assert msgspec.json.decode(server._arguments(duty)[1], type=Share).zoned_s == 9


def test_a_job_that_has_finished_under_start_stays_finished(lonely):
    @played
    async def _():
        node, status = lonely("trunk-0"), ready(finished=True, cancelled=False, position=30)
        status.saved, status.saved_by_hospital = 2, {SITE: 2}
        status.may_change_best = False
        await (watcher := Watcher(node, only=node.first)).sees([status])
        await node.says(*watcher.news)
        queue = QueueReplica(node.copy.node_file).queue  # as after a restart
        job = queue.first
        assert (queue.state_of(job), job.saved, job.is_open) == ("finished", 2, True)
        await (watcher := Watcher(node, only=node.first)).sees([ready(steps_left=0)])
        assert not watcher.news  # from a server that is behind
        for server in "trunk-0", "trunk-1":
            await node.hears(server, ServerReport(node.first, 0, 0, "its code no longer runs"))
        close = await watcher.sees([None] * 5)
        assert close.has_final_snapshot and not close.failure


def test_no_step_begins_until_the_log_has_the_zones_of_its_turn():
    server = mock.Mock(_lacks_zones=True)
    server._stranding.is_stranded = server._peers.lack_room = False
    server._state.roster.machines.zones.named_s, server._ports.zoned_s = 0, 9
    assert TrunkServer._lacks_zones.fget(server) and not TrunkServer._credits_to_offer(server)
    server._state.roster.machines.zones.named_s = 9
    assert not TrunkServer._lacks_zones.fget(server)


def test_a_hospital_that_starts_over_still_knows_the_later_servers(node):
    @played
    async def _():
        own = node.copy.config, node.copy.credentials, {"trunk-0": "host-0:1"}
        with contextlib.suppress(EOFError), links_of(*own) as network:
            network.learn({"trunk-9": "host-9:1"})
            raise EOFError
        with links_of(*own) as network:
            assert network.addresses["trunk-9"] == "host-9:1"


def test_a_command_that_only_reads_the_records_leaves_the_job_whole(node):
    @played
    async def _():
        async with records_of(node.copy.config, Waits()) as records:
            await records.write([("checkpoint", 0, b"first")])
        keeping.note_whole(node.state, "duty")
        with contextlib.closing(RecordReader(node.state)) as reader:
            assert reader.read("checkpoint", 0) and keeping.is_whole(node.state, "duty")
        assert keeping.is_whole(node.state, "duty")
        async with records_of(node.copy.config, Waits()) as records:
            await records.write([("checkpoint", 0, b"other")])
            assert not keeping.is_whole(node.state, "duty")


@pytest.mark.parametrize("ending", ["finished", "failed", "gave way"])
def test_a_hospital_soon_notices_that_its_mirror_was_emptied(node, processes, monkeypatch, ending):
    monkeypatch.setattr(sites, "FAILING_APART_S", -1)

    @played
    async def _():
        job, site = await ended(node, "first", ending), node.as_site()
        mirror, _ = mirror_of(node.copy, node.copy.config)
        await mirror.names()
        await mirror.write("checkpoint-1", b"weights")
        for _ in range(2):
            await site._check_mirrors()
        assert not site._lacking
        await mirror.remove("checkpoint-1")
        await site._check_mirrors()
        assert job.run in site._lacking


@pytest.mark.parametrize("ending", ["failed", "declined", "removed"])
def test_a_hospital_keeps_the_code_of_every_job_that_it_has_trained(node, ending):
    @played
    async def _():
        job = await ended(node, "later", ending)
        assert node.as_site()._wants_code_of(job) == (ending != "removed")


def test_a_process_that_ends_for_a_new_total_has_not_failed(node, processes, monkeypatch):
    async def end_for_each_new_total(*_, **__):
        return Outcome("failed", 1) if totals[1:] and totals.pop() else Outcome("done")

    processes.side_effect, totals = end_for_each_new_total, [6, 5, 4]
    monkeypatch.setattr(sites, "policy_of", lambda _: Policy(max_total_label_epsilon=totals[-1]))
    assert asyncio.run(node.as_site()._run_once(duties.Duty(node.first, 0))).kind == "done"


def test_a_hospital_that_has_declined_asks_only_how_its_last_steps_ended(node, monkeypatch):
    monkeypatch.setattr(aftermath, "_tell_outcomes", told := mock.AsyncMock(return_value=[]))
    monkeypatch.setattr(aftermath, "_read_feed", mock.AsyncMock(side_effect=AssertionError))

    @played
    async def _():
        await node.answers(node.copy.queue.first, "declined")
        make_folder((history := node.copy.config.history_path).parent)
        history.touch()
        await aftermath.ask_the_log(node.copy.config)
        told.assert_awaited_once()
