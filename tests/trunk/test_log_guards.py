"""What a server reads, keeps and tells of the log, and when it will not."""

import asyncio
import contextlib
from unittest import mock

import pytest
from msgspec.structs import replace

from splitledger.concurrency import now_s
from splitledger.config.job import Job
from splitledger.config.timing import (
    FLUSH_S,
    INTRODUCE_EVERY_S,
    KEEPALIVE_S,
    NO_NEWS_S,
    QUIET_LOG_S,
    RETRY_S,
    TRIM_EVERY_S,
    timing,
)
from splitledger.errors import DrainedError, FatalError
from splitledger.protocol import points
from splitledger.protocol.entries import (
    NO_OP,
    Add,
    Admit,
    Drain,
    Enlist,
    Leave,
    Mark,
    Move,
    Retire,
    Seal,
    encode,
)
from splitledger.protocol.messages import (
    AskHighWaterMark,
    Done,
    FetchLog,
    Follow,
    Health,
    Introduce,
    Located,
    Log,
    Report,
)
from splitledger.protocol.ports import (
    DamagedError,
    DeclinedError,
    LedgerUnavailableError,
    LinkError,
    TrimmedError,
)
from splitledger.trunk.coordination.attachment import Attachment
from splitledger.trunk.coordination.coordinator import Coordinator
from splitledger.trunk.log.archive import CHECKPOINT_RECORDS, Logged
from splitledger.trunk.log.feeds import Feeds
from splitledger.trunk.log.high_water_mark import HighWaterMarks
from splitledger.trunk.log.reader import MAX_UNWRITTEN, TRIM_ENTRIES
from tests.protocol.scripts import DIGEST, A, B, close, prepare, save, step
from tests.simulation.disk import Harm
from tests.trunk.lone import (
    OPENING,
    T0,
    T1,
    T2,
    T3,
    T4,
    TERMS,
    Lone,
    alone,
    chain_hash_of,
    encoded,
    lets_others_run,
    started,
)

FROM_THE_START = Follow(0, 0, chain_hash_of([]))


async def written(server: Lone, *batches: list[bytes]) -> None:
    """The first write of a process is a checkpoint."""
    writing = await started(server.archive.keep_writing(lambda: None))
    for batch in batches:
        server.archive.extend(batch)
        await server.archive.until_durable(server.state.position)
    writing.cancel()


# The archive.


@alone
async def test_a_restart_reads_on_from_the_checkpoint_and_finds_a_broken_chain(
    server: Lone,
) -> None:
    await written(server, encoded(*OPENING), encoded(save(step(0)), Mark(0)))
    server.disk.records.visible["log", 2] = Harm.GARBLED
    again = server.reopened()
    assert (again.state, again.feed(A, 0, 9)) == (server.state, server.archive.feed(A, 0, 9))
    assert again.durable == again.replicated == 0
    assert server.archive.news_at == {A: 5, B: 5}
    await server.records.write([("log", 5, encode(Logged(DIGEST, NO_OP)))])
    with pytest.raises(DamagedError, match="breaks at 5"):
        server.reopened()


@alone
async def test_a_checkpoint_is_written_for_every_so_many_records_and_frees_their_memory(
    server: Lone,
) -> None:
    await written(server, encoded(*OPENING), [NO_OP], [NO_OP] * (CHECKPOINT_RECORDS - 1))
    server.disk.records.visible["log", 4] = Harm.MISSING
    assert server.reopened().state.position == 3 + CHECKPOINT_RECORDS
    with pytest.raises(DamagedError, match="record 4 of log is missing"):
        server.archive.chain_hash_at(4)


@alone
async def test_a_scrub_reads_the_first_and_the_last_record_of_every_table(server: Lone) -> None:
    await written(server, encoded(*OPENING, save(step(0)), close(1, 1)))
    await server.archive.scrub()
    for key in ("log", 1), ("log", 5), ("rounds", 1), (A, 0), (A, 2), (B, 1):
        with (
            mock.patch.dict(server.disk.records.visible, {key: Harm.GARBLED}),
            pytest.raises(DamagedError),
        ):
            await server.archive.scrub()


@alone
async def test_a_scrub_of_a_long_log_lets_the_server_do_its_other_work(server: Lone) -> None:
    server.archive.extend([NO_OP] * 250)
    assert await lets_others_run(server.archive.scrub())


@alone
async def test_only_what_is_on_its_disk_is_handed_on_and_a_page_at_a_time(server: Lone) -> None:
    entries, channel = [bytes(1 << 18), b"a", bytes((1 << 18) - 1), b"b"], mock.AsyncMock()
    await written(server, entries)
    server.archive.extend([b"unwritten"])
    assert list(server.archive.entries(after=1, most=2)) == entries[1:3]
    for after in 0, 3, 9:
        await server.reader.send_log(channel, FetchLog(after))
    assert [call.args[0] for call in channel.send.await_args_list] == [
        Log(entries[:3], chain_hash_of(entries[:3])),
        Log([b"b"], chain_hash_of(entries)),
        Log([], b""),
    ]


@alone
async def test_a_server_that_nobody_waits_for_writes_later_and_says_nothing(server: Lone) -> None:
    archive, told = server.archive, mock.Mock()
    await started(archive.keep_writing(told))
    for at_once, durable, tellings in (True, 1, 1), (False, 1, 1):
        archive.syncs_at_once = at_once
        archive.extend([NO_OP])
        await asyncio.sleep(FLUSH_S / 2)
        assert (archive.durable, told.call_count) == (durable, tellings)
    await asyncio.sleep(FLUSH_S)
    assert (archive.durable, told.call_count, archive.disk_stall_s) == (2, 1, 0)


@alone
async def test_a_heartbeat_replicates_only_the_same_log_and_takes_nothing_back(
    server: Lone,
) -> None:
    archive = server.archive
    server.reads(*OPENING)
    for position in 1, 3:
        (misled := server.reopened()).extend(encoded(*OPENING))
        with pytest.raises(FatalError, match="different logs"):
            misled.note_replicated(T1, position, DIGEST)
        assert misled.replicated == 0
    server.hears_all_is_replicated()
    archive.note_replicated(T1, 1, archive.chain_hash_at(1))
    assert archive.replicated == 3
    archive.note_replicated(T1, 9, DIGEST)
    assert archive.replicated == 3


@alone
async def test_a_heartbeat_from_further_on_vouches_for_no_dropped_seal(server: Lone) -> None:
    archive, surviving = server.archive, [*encoded(*OPENING), NO_OP, NO_OP]
    server.reads(*OPENING, save(step(0)))
    archive.note_replicated(T1, 5, chain_hash_of(surviving))
    assert archive.replicated == 0
    with pytest.raises(FatalError, match="different logs"):
        archive.extend(surviving[4:])
    assert archive.replicated == 0


@alone
async def test_a_server_that_is_always_behind_the_heartbeats_still_follows(server: Lone) -> None:
    archive, waiting = server.archive, await started(server.archive.until_replicated(2))
    for said in range(2, 20):
        archive.note_replicated(T1, said, chain_hash_of([NO_OP] * said))
        archive.extend([NO_OP])
        assert said - 3 < archive.replicated < said
    archive.extend([NO_OP])
    assert archive.replicated == 19 and await waiting


@alone
async def test_whoever_waits_is_woken_when_the_log_reaches_what_was_said(server: Lone) -> None:
    server.archive.note_replicated(T1, 1, chain_hash_of([NO_OP]))
    waiting = await started(server.archive.until_replicated(1))
    server.archive.extend([NO_OP])
    await asyncio.sleep(0.1)
    assert waiting.done()


# The coordinator's count of disks.


def coordinator_of(server: Lone, log: list[bytes]) -> Coordinator:
    server.archive.extend(log)
    return Coordinator(T0, server.archive, server.reader, *[mock.Mock()] * 4)


def report_of(log: list[bytes], *entries) -> Report:
    return Report(Health(len(log), True), chain_hash_of(log), 1, [], [], list(entries), [])


def replicated_after(coordinator: Coordinator, server: str, log: list[bytes], *entries) -> int:
    """That server reports that it has `log` on its disk."""
    coordinator._take(server, report_of(log, *entries))
    return coordinator._heartbeat().replicated[0]


@alone
async def test_the_log_is_replicated_as_far_as_two_servers_that_count_have_it(server: Lone) -> None:
    log = encoded(*OPENING, Add("trunk-5", "there:1"), Drain(T2, 0), Mark(0), Mark(1))
    coordinator = coordinator_of(server, log[:6])
    for name, durable, replicated in [
        (T0, 6, 0),
        ("trunk-5", 6, 0),  # has not enlisted
        (T1, 1, 1),
        (T2, 2, 2),
        (T2, 0, 2),  # has lost its disk
        (T3, 1, 2),
        (T3, 3, 3),
        (T1, 7, 3),
        (T3, 7, 3),  # more than the coordinator has read, and so can check
    ]:
        assert replicated_after(coordinator, name, log[:durable]) == replicated
    server.archive.extend(log[6:])
    assert replicated_after(coordinator, T0, log[:6]) == 7


@alone
async def test_what_a_lost_disk_had_counts_no_longer(server: Lone) -> None:
    coordinator = coordinator_of(server, log := encoded(*OPENING))
    for name, its in (T1, log), (T1, []), (T0, log):
        assert replicated_after(coordinator, name, its) == 0


@alone
async def test_a_disk_that_is_always_ahead_of_the_coordinator_still_counts(server: Lone) -> None:
    coordinator = coordinator_of(server, [])
    for read in range(1, 9):
        server.archive.extend([NO_OP])
        replicated_after(coordinator, T1, [NO_OP] * (read + 1))
        assert replicated_after(coordinator, T0, [NO_OP] * read) > read - 3


@alone
async def test_nothing_is_replicated_by_no_server_that_counts(server: Lone) -> None:
    log = encoded(*OPENING, Add("trunk-5", "there:1"), *map(Retire, server.job.servers))
    assert replicated_after(coordinator_of(server, log), "trunk-5", log) == 0


@alone
async def test_longer_logs_vouch_for_no_seal_that_only_the_coordinator_has(server: Lone) -> None:
    coordinator = coordinator_of(server, log := encoded(*OPENING, save(step(0))))
    surviving = [*log[:3], NO_OP, NO_OP]
    for name, its in (T0, log), (T1, surviving), (T2, surviving):
        assert replicated_after(coordinator, name, its) == 0


@alone
async def test_a_run_on_one_server_is_replicated_on_one_disk(server: Lone) -> None:
    server, log = Lone(server.process, job=Job(studies=(32, 32), trunk_servers=1)), [NO_OP] * 3
    assert replicated_after(coordinator_of(server, log), T0, log[:2]) == 2


@alone
async def test_a_disk_with_another_log_replicates_nothing(server: Lone) -> None:
    coordinator = coordinator_of(server, log := encoded(*OPENING))
    assert [replicated_after(coordinator, name, log[:2]) for name in (T0, T1)] == [0, 2]
    for name, other in (T1, [NO_OP] * 3), (T2, [NO_OP]):
        with pytest.raises(FatalError, match="different logs"):
            replicated_after(coordinator, name, other)


@alone
async def test_the_server_with_a_dropped_entry_stops_and_not_its_coordinator(server: Lone) -> None:
    coordinator = coordinator_of(server, log := [*encoded(*OPENING), NO_OP])
    stale = Lone(server.process, T1)
    stale.archive.extend(forked := encoded(*OPENING, save(step(0))))
    for name, its in (T0, log), (T1, forked):
        coordinator._hear(name, report_of(its))
    assert coordinator._heartbeat().replicated[0] == 0
    coordinator._hear(T2, report_of(log))
    heartbeat = coordinator._heartbeat()
    assert list(heartbeat.servers) == [T0, T2]
    with pytest.raises(FatalError, match="different logs"):
        Attachment(stale.archive, stale.reader, stale.peers, *[mock.Mock()] * 2).take(T0, heartbeat)


@alone
async def test_a_coordinator_stops_once_every_other_server_has_another_log(server: Lone) -> None:
    coordinator = coordinator_of(server, encoded(*OPENING, save(step(0))))
    server.archive.found, surviving = 4, report_of([*encoded(*OPENING), NO_OP])
    for name in T1, T2, T3:
        coordinator._hear(name, surviving)
    with pytest.raises(FatalError, match="different logs"):
        coordinator._hear(T4, surviving)


@alone
async def test_a_coordinator_that_was_vouched_for_outlasts_them_and_takes_none_for_live(
    server: Lone,
) -> None:
    coordinator = coordinator_of(server, log := encoded(*OPENING, save(step(0))))
    server.archive.found = 3
    for name in T0, T1:
        coordinator._hear(name, report_of(log[:3]))
    for name in T1, T2, T3, T4:
        coordinator._hear(name, report_of([*log[:3], NO_OP]))
    assert list(coordinator._heard) == [T0]


@alone
async def test_no_credit_is_offered_from_a_disk_that_nobody_has_vouched_for(server: Lone) -> None:
    """The ledger may have dropped its last `Round`, and have given that number to another."""
    await server.follows_the_ledger()
    server.archive.found = server.state.position
    attachment = Attachment(server.archive, server.reader, server.peers, mock.Mock(), lambda: 2)
    assert attachment._report().credits == 0
    server.hears_all_is_replicated()
    assert attachment._report().credits == 2


@alone
async def test_a_server_hands_in_no_other_servers_save(server: Lone) -> None:
    coordinator, own = coordinator_of(server, []), replace(prepare(step(1)), server=T1)
    replicated_after(coordinator, T1, [], prepare(step(0)), own)
    replicated_after(coordinator, T2, [], seal := Seal(step(0).id, 1))
    assert list(coordinator._entries) == [own, seal]


# The reader.


@alone
async def test_a_server_is_ready_only_while_it_hears_the_ledger_and_its_disk_keeps_up(
    server: Lone,
) -> None:
    reader, ledger = server.reader, server.ledger
    ledger.is_down = True
    await server.follows_the_ledger()
    assert server.state.position == 3 and not reader.ready  # what it has read may be the past
    for ledger.is_down, server.disk.failing in (False, 0), (True, 0), (False, 0), (False, 1):
        await asyncio.sleep(2 * timing().out_of_touch_s)
        assert reader.ready == (not ledger.is_down and not server.disk.failing)


@alone
async def test_a_server_that_has_not_enlisted_is_not_ready(server: Lone) -> None:
    new = Lone(server.process, "trunk-5")
    new.ledger.entries += encoded(Add("trunk-5", "there:1"))
    new.archive.extend(new.ledger.entries)
    await new.follows_the_ledger()
    assert new.state.position > 4 and not new.reader.ready
    assert not await new.reader.read_to_the_end()


@alone
async def test_a_ledger_that_has_gone_back_stops_the_server(server: Lone) -> None:
    server.archive.extend([*server.ledger.entries, NO_OP])
    with pytest.raises(FatalError, match="at position 4, but this server has read 4"):
        await server.reader.propose(None)


@alone
async def test_a_proposal_is_unknown_until_it_is_read_back(server: Lone) -> None:
    with mock.patch.object(points, "observers", [reached := mock.Mock()]):
        assert not await server.reader.propose(Mark(0), reached="trunk.proposed")
        await server.follows_the_ledger()
        assert await server.reader.propose(Mark(1)) and len(server.state.snapshots) == 2
    reached.assert_called_once_with("trunk.proposed")


@alone
async def test_a_ledger_or_a_server_that_fails_at_once_is_not_asked_without_pause(
    server: Lone,
) -> None:
    server.ledger.is_down, server.ledger.trimmed = True, 3
    server.ledger.append = mock.AsyncMock(side_effect=server.ledger.append)
    await started(server.reader.run(), 10 * RETRY_S)
    assert server.ledger.append.await_count <= 10 and len(server.others[T1].asked) <= 10
    server.ledger.follow = mock.Mock(side_effect=[LedgerUnavailableError] * 100)
    assert not (await started(server.reader.run(), 10 * RETRY_S)).done()


@alone
async def test_a_server_stops_at_other_terms_and_at_its_own_retirement(server: Lone) -> None:
    for entries, error, words in [
        ([Mark(0), replace(TERMS, job="another")], FatalError, "another job"),
        ([TERMS, Retire(T0)], FatalError, r"retired from the run\.$"),
        ([TERMS, Drain(T0, 0), Leave(T0, 2)], DrainedError, "drained"),
    ]:
        server = Lone(server.process)
        server.ledger.entries = encoded(*entries)
        with pytest.raises(error, match=words):
            (await server.follows_the_ledger()).result()


@alone
async def test_a_server_reads_only_so_far_ahead_of_its_disk(server: Lone) -> None:
    server.ledger.entries += [NO_OP] * MAX_UNWRITTEN
    await started(server.reader.run())
    assert server.state.position == MAX_UNWRITTEN


@alone
async def test_only_what_was_trimmed_is_copied_and_only_from_the_same_log(server: Lone) -> None:
    ledger = server.ledger
    ledger.trimmed = 2
    server.others[T1].is_down = True
    server.others[T2].log = [b"another", *ledger.entries]
    server.archive.extend(ledger.entries[:1])
    server.others[T3].log = [*ledger.entries[:2], b"which a bootstrap has dropped"]
    await server.follows_the_ledger()
    assert server.state.position > 3 and server.state.chain_hash == chain_hash_of(ledger.entries)


@alone
async def test_nothing_is_copied_from_a_server_that_a_bootstrap_went_without(server: Lone) -> None:
    ledger = server.ledger
    ledger.trimmed, ledger.retired = 3, None
    server.others[T1].log = [ledger.entries[0], b"which the bootstrap has dropped"]
    server.others[T2].log = list(ledger.entries)
    await server.follows_the_ledger()
    assert server.state.position == 0
    ledger.retired = frozenset([T1])
    await asyncio.sleep(1)
    assert server.archive.chain_hash_at(3) == chain_hash_of(ledger.entries[:3])


@alone
async def test_the_ledger_is_trimmed_well_behind_three_disks_and_only_by_a_ready_server(
    server: Lone,
) -> None:
    async def trims_after(*live: str, durable: int) -> list[int]:
        server.hears_of(*live, durable=durable)
        server.ledger.trim.reset_mock()
        await asyncio.sleep(2.5 * TRIM_EVERY_S)
        return [call.args[0] for call in server.ledger.trim.await_args_list]

    await started(server.reader.keep_trimming())
    assert await trims_after(T0, T1, T2, durable=2 * TRIM_ENTRIES) == []
    await server.follows_the_ledger()
    assert await trims_after(T0, T1, durable=2 * TRIM_ENTRIES) == []
    server.ledger.trim.side_effect = [LedgerUnavailableError, None]
    assert await trims_after(T0, T1, T2, durable=2 * TRIM_ENTRIES) == [TRIM_ENTRIES] * 2
    assert await trims_after(T0, T1, T2, durable=3 * TRIM_ENTRIES - 1) == []


@alone
async def test_the_ledger_is_looked_for_where_the_log_or_a_heartbeat_has_moved_it(
    server: Lone,
) -> None:
    known: set[str] = set()
    server.ledger.learn, server.ledger.is_down = known.update, True
    server.ledger.entries += encoded(Move("ledger-0", 1, "read:1", "read:2"))
    server.archive.extend(server.ledger.entries)
    server.peers.moved_members = ("heard:1",)
    await server.follows_the_ledger()
    assert known == {"read:1", "heard:1"}
    server.ledger.is_down = False
    await server.reader.propose(Move("ledger-1", 2, "later:1", "later:2"))
    await asyncio.sleep(1)
    assert "later:1" in known


# High-water marks.


def marks_of(server: Lone) -> HighWaterMarks:
    return HighWaterMarks(
        server.archive, server.peers, server.reader, server.ledger, server.network
    )


@alone
async def test_a_high_water_mark_fences_the_ledger_and_tells_all_that_was_read(
    server: Lone,
) -> None:
    log = encoded(*OPENING, Retire(A), Retire(T1), Add("trunk-5", "read:1"))
    server.archive.extend(log)
    server.peers.added_servers["trunk-6"] = "heard:1"
    mark = marks_of(server).answer(AskHighWaterMark((-1, 0, 2, 7)))
    server.ledger.fence.assert_called_once()
    assert mark.chain_hashes == {at: chain_hash_of(log[:at]) for at in (0, 2, 6)}
    assert (mark.position, mark.durable, mark.retired_servers) == (6, 0, (T1,))
    assert mark.addresses == {"trunk-5": "read:1", "trunk-6": "heard:1"}


@alone
async def test_no_page_that_was_on_its_way_makes_a_high_water_mark_untrue(server: Lone) -> None:
    for read in 0, 1:
        server = Lone(server.process)
        server.archive.extend(server.ledger.entries[:read])
        server.ledger.trimmed = 3
        server.others[T1].log, server.others[T1].delay_s = list(server.ledger.entries), 1
        await server.follows_the_ledger()
        server.ledger.entries[read:], server.ledger.trimmed = [], 0
        server.ledger.is_down = True
        assert marks_of(server).answer(AskHighWaterMark(())).position == read
        await asyncio.sleep(3)
        assert server.state.position == read


@alone
async def test_an_order_to_retire_lasts_while_its_operator_is_there_and_the_ledger_is_not(
    server: Lone,
) -> None:
    def retiring() -> tuple[str, ...]:
        return marks.answer(AskHighWaterMark(())).retiring

    marks, hung_up = marks_of(server), asyncio.Future()
    operator = mock.Mock(silent_s=lambda: 0)

    async def receive(_: type) -> None:
        await asyncio.shield(hung_up)

    operator.receive = receive
    order = await started(marks.pass_on_retirement(operator, T1))
    assert retiring() == ()  # before `Begin`
    server.reads(*OPENING)
    assert retiring() == (T1,)
    with mock.patch.object(operator, "silent_s", lambda: timing().silence_s):
        assert retiring() == ()
    await server.follows_the_ledger()
    await asyncio.sleep(1)
    assert (order.result(), retiring()) == (None, ())


@alone
async def test_a_server_introduces_itself_only_if_it_was_added_counts_and_has_lost_the_ledger(
    server: Lone,
) -> None:
    async def introductions() -> list[object]:
        new.others[T1].asked.clear()
        await asyncio.sleep(INTRODUCE_EVERY_S)
        return new.others[T1].asked

    new = Lone(server.process, "trunk-5")
    new.others[T0].is_down, new.others[T1].receive = True, mock.AsyncMock()
    for each in server, new:
        await started(marks_of(each).keep_introducing())
        each.reads(*OPENING, Add("trunk-5", "there:1"))
    await asyncio.sleep(INTRODUCE_EVERY_S / 2)
    assert await introductions() == []
    new.reads(Enlist("trunk-5"))
    assert await introductions() == [Introduce({"trunk-5": "there:1"})]
    new.others[T1].receive.assert_awaited_once_with(Done)
    new.ledger.entries += encoded(Add("trunk-5", "there:1"), Enlist("trunk-5"))
    await new.follows_the_ledger()
    assert await introductions() == [] and not server.others[T1].asked


@alone
async def test_nodes_are_located_only_by_a_server_that_has_read_to_the_end(server: Lone) -> None:
    with pytest.raises(DeclinedError, match="not-ready"):
        await marks_of(server).locate()
    await server.follows_the_ledger()
    server.ledger.entries += encoded(Add("trunk-5", "there:1"))
    assert await marks_of(server).locate() == Located({"trunk-5": "there:1"}, {}, mock.ANY)
    server.ledger.append = lambda _: asyncio.sleep(1000)
    began_s = now_s()
    with pytest.raises(DeclinedError, match="not-ready"):
        await marks_of(server).locate()
    assert now_s() - began_s < 2 * timing().out_of_touch_s


# Feeds.


def feeds_of(server: Lone, in_touch: list[bool], charge: mock.AsyncMock | None = None) -> Feeds:
    charge = charge or mock.AsyncMock()
    return Feeds(server.archive, server.reader, server.peers, lambda: in_touch[0], charge)


@alone
async def test_nothing_is_told_before_the_last_of_it_is_replicated(server: Lone) -> None:
    feeds = feeds_of(server, in_touch := [True])
    with pytest.raises(DeclinedError, match="not-ready"):
        await feeds.snapshots(A)
    await server.follows_the_ledger()
    server.hears_all_is_replicated()
    await server.reader.propose(Mark(0))
    asks = (lambda: feeds.news(A, FROM_THE_START, False)), (lambda: feeds.snapshots(A))
    answers = [await started(ask(), 3) for ask in asks]
    assert not any(answer.done() for answer in answers)
    in_touch[0] = False
    for answer in answers:
        with pytest.raises(DeclinedError, match="not-ready"):
            await answer
    in_touch[0] = True
    server.hears_all_is_replicated()
    news, snapshots = [await ask() for ask in asks]
    assert (len(news.items), news.more, len(snapshots.snapshots)) == (3, False, 1)


@alone
async def test_a_hospital_that_has_heard_another_log_is_told_nothing(server: Lone) -> None:
    feeds = feeds_of(server, in_touch := [True], charge := mock.AsyncMock())

    async def answer(position: int, chain_hash: bytes) -> str:
        try:
            await feeds.news(A, Follow(2, position, chain_hash), False)
        except DeclinedError as declined:
            return declined.reason
        return "news"

    true = chain_hash_of(server.ledger.entries)
    server.reads(*OPENING)
    assert [await answer(3, true), await answer(3, DIGEST)] == ["news", "forked"]
    assert not charge.await_count
    assert await answer(1000, DIGEST) == "not-ready"  # it cannot tell where the log ends
    await server.follows_the_ledger()
    assert (await answer(1000, DIGEST), charge.await_count) == ("forked", 2)
    in_touch[0] = False
    assert await answer(3, true) == "not-ready"


@alone
async def test_a_hospital_that_is_level_costs_no_entry(server: Lone) -> None:
    server.reader.read_to_the_end = mock.AsyncMock()
    assert not await server.reader.contradicts(0, chain_hash_of([]))
    server.reader.read_to_the_end.assert_not_awaited()


@alone
async def test_an_answer_without_news_is_held_back_unless_the_hospital_may_need_to_move(
    server: Lone,
) -> None:
    for is_newcomer, is_in_touch, held_s in [
        (False, True, NO_NEWS_S),
        (True, True, KEEPALIVE_S),
        (False, False, KEEPALIVE_S),
    ]:
        began_s = now_s()
        with contextlib.suppress(DeclinedError):
            await feeds_of(server, [is_in_touch]).news(A, FROM_THE_START, is_newcomer)
        assert now_s() - began_s == pytest.approx(held_s, abs=0.01)


@alone
async def test_a_log_that_was_only_copied_makes_no_server_ready(server: Lone) -> None:
    server.ledger.trimmed, server.others[T1].log = 4, server.ledger.entries
    server.ledger.follow = mock.Mock(side_effect=[TrimmedError(4), *[LedgerUnavailableError] * 99])
    await server.follows_the_ledger()
    assert server.state.position == 4 and not server.reader.ready


@alone
async def test_a_quiet_log_is_written_to_only_now_and_then(server: Lone) -> None:
    await server.follows_the_ledger()
    await asyncio.sleep(10 * QUIET_LOG_S)
    assert 5 < server.state.position < 15


@alone
async def test_a_disk_is_stalled_from_when_its_write_began(server: Lone) -> None:
    server.disk.failing = 1
    server.reads(*OPENING, Admit("hospital-2", 1))
    await started(server.archive.keep_writing(lambda: None), 1)
    assert server.archive.disk_stall_s == pytest.approx(1, abs=0.01)
    assert server.archive.feed_lengths["hospital-2"] == 1


@alone
async def test_a_move_is_told_to_members_only_once_it_is_replicated(server: Lone) -> None:
    server.ledger.entries += encoded(move := Move("ledger-0", 1, "a:1", "a:2"))
    await server.follows_the_ledger()
    with pytest.raises(DeclinedError, match="not-ready"):
        await marks_of(server).locate()
    server.archive.note_replicated(T1, 4, server.archive.chain_hash_at(4))
    assert (await marks_of(server).locate()).moves == {"ledger-0": move}


@alone
async def test_a_retired_servers_report_is_not_heard(server: Lone) -> None:
    with pytest.raises(LinkError, match="left the run"):
        replicated_after(coordinator_of(server, encoded(*OPENING, Retire(T1))), T1, [NO_OP])


@alone
async def test_a_server_that_is_refused_the_log_stops(server: Lone) -> None:
    server.ledger.trimmed = 3
    server.others[T1].send = mock.AsyncMock(side_effect=DeclinedError("forbidden"))
    with pytest.raises(FatalError, match="retired"):
        (await server.follows_the_ledger()).result()
