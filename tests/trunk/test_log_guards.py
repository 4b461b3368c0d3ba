"""What a server reads, keeps and tells of the log, and when it will not."""

import asyncio
import contextlib
import dataclasses
import itertools
from unittest import mock

import pytest
from msgspec.structs import replace

from splitledger.config.timing import (
    ANSWER_S,
    FLUSH_S,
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
    TRUNK,
    Add,
    Admit,
    Drain,
    Evaluation,
    Join,
    Leave,
    Mark,
    Part,
    Retire,
    Seal,
    SharedFinding,
    encode,
)
from splitledger.protocol.generations import AWAITED_RECOVERY, FIRST_GENERATION, Generation
from splitledger.protocol.messages import (
    Attach,
    FetchLog,
    Follow,
    Health,
    Heartbeat,
    Log,
    Report,
)
from splitledger.protocol.ports import (
    DamagedError,
    DeclinedError,
    LedgerBehindError,
    LedgerSpoiltError,
    LedgerUnavailableError,
    LinkError,
    TrimmedError,
)
from splitledger.system.concurrency import now_s, stop
from splitledger.trunk.coordination.attachment import Attachment
from splitledger.trunk.coordination.attendance import Attendance
from splitledger.trunk.coordination.coordinator import Coordinator
from splitledger.trunk.log.archive import CHECKPOINT_RECORDS, Archive, Logged, feed_table
from splitledger.trunk.log.feeds import Feeds
from splitledger.trunk.log.reader import KEPT_FOR_A_THIRD, MAX_UNWRITTEN, TRIM_ENTRIES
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
    writing = await started(server.archive.keep_writing())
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
    assert again.durable == 0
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
    of_feeds = (feed_table(A), 0), (feed_table(A), 2), (feed_table(B), 1)
    for key in ("log", 1), ("log", 5), ("rounds", 1), *of_feeds:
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
async def test_an_entry_is_written_late_unless_somebody_waits_for_it(server: Lone) -> None:
    archive = server.archive
    await server.writes_the_log()
    for durable in 1, 1:  # the first write of a process is at once
        archive.extend([NO_OP])
        await asyncio.sleep(FLUSH_S / 2)
        assert archive.durable == durable
    await asyncio.sleep(FLUSH_S)
    assert (archive.durable, archive.disk_stall_s) == (2, 0)
    archive.extend([NO_OP])
    assert await archive.until_durable(3, FLUSH_S / 10)


@alone
async def test_records_that_go_beyond_the_cut_of_a_recovery_are_not_used(server: Lone) -> None:
    await written(server, encoded(*OPENING), [NO_OP])
    for ends in (3,), (3, 9), (9, 3):
        with pytest.raises(DamagedError, match="`splitledger recover` left out"):
            server.reopened(Generation(ends))
    for ends in (4,), (4, 9):
        assert server.reopened(Generation(ends)).state == server.state


@alone
async def test_records_of_a_later_generation_are_held_to_later_cuts_alone(server: Lone) -> None:
    server = Lone(server.process, generation=Generation((1,)))
    await written(server, encoded(*OPENING))
    for generation in Generation((1,)), Generation((1, 3)):
        assert server.reopened(generation).state.position == 3
    assert server.reopened(FIRST_GENERATION).generation == Generation((1,))
    with pytest.raises(DamagedError):
        server.reopened(Generation((1, 2)))


# A server and its coordinator.


def coordinator_of(server: Lone, log: list[bytes]) -> Coordinator:
    server.archive.extend(log)
    return Coordinator(T0, server.archive, server.reader, *[mock.Mock()] * 4)


def report_of(*entries) -> Report:
    return Report(Health(0, True), list(entries), [])


def attachment_of(server: Lone) -> Attachment:
    attendance = Attendance(server.state)
    return Attachment(server.archive, server.reader, server.peers, attendance)


def heartbeat_at(log: list[bytes]) -> Heartbeat:
    return Heartbeat(True, {T0: Health(0, True)}, len(log), chain_hash_of(log), {})


@alone
async def test_a_server_stops_at_a_heartbeat_with_another_chain_hash(server: Lone) -> None:
    server.archive.extend(log := encoded(*OPENING))
    for position in 1, 3:
        attachment = attachment_of(server)
        attachment.take(T1, heartbeat_at(log[:position]))
        with pytest.raises(FatalError, match=f"different logs by position {position}"):
            attachment.take(T1, heartbeat_at([NO_OP] * position))


@alone
async def test_a_server_that_was_out_of_touch_tells_nothing_until_it_has_compared_logs(
    server: Lone,
) -> None:
    """It may have read entries that the ledger has since lost, with too many of its disks."""
    attachment, log = attachment_of(server), encoded(*OPENING)
    server.archive.extend(log)
    with mock.patch.object(type(server.reader), "ready", True):
        for _ in "at its start", "after a silence":
            attachment.take(T1, heartbeat_at(log := [*log, NO_OP]))
            assert not attachment.is_in_touch
            server.archive.extend([NO_OP])
            attachment.take(T1, heartbeat_at(log := [*log, NO_OP]))
            assert attachment.is_in_touch
            server.archive.extend([NO_OP])
            await asyncio.sleep(timing().out_of_touch_s + 1)


@pytest.mark.parametrize("fault", ["silence", "another log", "lost entries"])
@alone
async def test_a_large_trunks_steps_outlast_only_a_silence(server: Lone, fault: str) -> None:
    """A gradient from another log's version must not be stored, and so be saved in the true log."""
    await server.follows_the_ledger()
    attachment = attachment_of(server)
    attachment.patience_s = 15
    attachment.take(T1, heartbeat_at(server.ledger.entries))
    assert attachment.can_finish_steps
    if fault == "silence":
        server.ledger.is_down = True
        await asyncio.sleep(14)
        assert attachment.can_finish_steps and not attachment.is_in_touch
        await asyncio.sleep(2)
    elif fault == "another log":
        hearing = mock.AsyncMock(return_value=heartbeat_at([NO_OP]))
        with pytest.raises(DeclinedError, match="forked"):
            await attachment.answer(mock.Mock(peer=T1, receive_any=hearing), Attach(1))
    else:
        server.ledger.entries.clear()
        await server.reader.append(None)
    assert not attachment.can_finish_steps


@alone
async def test_a_server_that_is_always_behind_the_heartbeats_still_compares_logs(
    server: Lone,
) -> None:
    attachment = attachment_of(server)
    server.reads(*OPENING)
    attachment.take(T1, heartbeat_at([NO_OP] * 4))
    server.archive.extend([NO_OP])
    with pytest.raises(FatalError, match="different logs by position 4"):
        attachment.take(T1, heartbeat_at([NO_OP] * 5))


@alone
async def test_the_heartbeat_that_ends_one_comparison_is_the_next_to_be_compared(
    server: Lone,
) -> None:
    attachment, log = attachment_of(server), encoded(*OPENING)
    attachment.take(T1, heartbeat_at(log))
    server.archive.extend(log)
    attachment.take(T1, heartbeat_at([NO_OP] * 4))
    server.archive.extend([NO_OP])
    with pytest.raises(FatalError, match="different logs by position 4"):
        attachment.take(T1, heartbeat_at([NO_OP] * 9))


@alone
async def test_a_server_attaches_to_no_coordinator_of_another_generation(server: Lone) -> None:
    attachment = attachment_of(Lone(server.process, generation=Generation((0,))))
    channel = mock.Mock(peer=T1, receive_any=asyncio.Event().wait)
    for generation in 0, 2:
        with pytest.raises(DeclinedError, match="not-ready"):
            await attachment.answer(channel, Attach(1, generation))
    channel.post.assert_not_called()
    await started(attachment.answer(channel, Attach(1, generation=1)))
    assert isinstance(channel.post.call_args.args[0], Report)


@alone
async def test_a_deposed_coordinator_cannot_unseat_its_successor(server: Lone) -> None:
    def link(coordinator: str, is_fit: bool) -> mock.Mock:
        messages = asyncio.Queue[Heartbeat]()
        messages.put_nowait(replace(heartbeat_at([]), is_fit=is_fit))
        return mock.Mock(peer=coordinator, receive_any=messages.get)

    attachment = attachment_of(server)
    await started(attachment.answer(link(T2, is_fit=True), Attach(2, 0)))
    with pytest.raises(DeclinedError, match="fenced"):
        await attachment.answer(link(T1, is_fit=False), Attach(1, 0))
    assert attachment.is_led


@alone
async def test_a_deposed_coordinator_takes_no_server_from_an_unfit_successor(server: Lone) -> None:
    """A ledger that stalls makes every coordinator unfit."""

    async def beat() -> Heartbeat:
        return await asyncio.sleep(0.25, replace(heartbeat_at([]), is_fit=False))

    attachment = attachment_of(server)
    await started(attachment.answer(mock.Mock(peer=T2, receive_any=beat), Attach(2, 0)), 5)
    with pytest.raises(DeclinedError, match="fenced"):
        await asyncio.wait_for(attachment.answer(mock.Mock(receive_any=beat), Attach(1, 0)), 1)


@alone
async def test_a_server_that_hears_no_heartbeats_stops_reporting(server: Lone) -> None:
    channel = mock.Mock(peer=T1, receive_any=asyncio.Event().wait)
    link = await started(attachment_of(server).answer(channel, Attach(1, 0)), timing().failover_s)
    assert not link.done()
    await asyncio.sleep(timing().silence_s - timing().failover_s + 0.01)
    assert link.done() and isinstance(link.exception(), TimeoutError)


@alone
async def test_a_server_hands_in_no_other_servers_save(server: Lone) -> None:
    coordinator, own = coordinator_of(server, []), replace(prepare(step(1)), server=T1)
    coordinator._hear(T1, report_of(prepare(step(0)), own))
    coordinator._hear(T2, report_of(seal := Seal(step(0).id, 1)))
    commits = coordinator._commits
    assert [*commits._saves, *commits._seals.values()] == [own, seal]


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


async def assert_has_halted(server: Lone, reading: asyncio.Task[None], why: str) -> None:
    """It stays up, since `recover` needs its log, but it neither reads nor writes the ledger."""
    position = server.state.position
    server.ledger.entries += [NO_OP] * 9
    server.ledger.changed.notify()
    entries = list(server.ledger.entries)
    assert not await server.reader.propose(Mark(0))
    await asyncio.sleep(30)
    assert (server.state.position, server.ledger.entries) == (position, entries)
    assert not reading.done() and not server.reader.ready
    assert "`splitledger recover`" in server.waits.describe() and why in server.waits.describe()


@alone
async def test_a_server_halts_if_its_entry_lands_where_it_has_already_read(server: Lone) -> None:
    reading = await server.follows_the_ledger()
    assert server.reader.ready
    del server.ledger.entries[3:]
    assert not await server.reader.propose(None) and not server.reader.ready
    await assert_has_halted(server, reading, "ends at position 4, and this server has read 4")


@alone
async def test_a_server_halts_if_the_ledger_that_it_would_follow_is_behind(server: Lone) -> None:
    server.ledger.follow = mock.Mock(side_effect=LedgerBehindError(3, 7))
    await assert_has_halted(server, await server.follows_the_ledger(), "ends at position 3")


@alone
async def test_a_server_halts_if_its_generation_is_ending(server: Lone) -> None:
    server = Lone(server.process, generation=Generation(is_ending=True))
    await assert_has_halted(server, await server.follows_the_ledger(), "has not finished")
    assert server.state.position == 0


@alone
async def test_a_server_halts_if_its_records_know_of_a_later_generation(server: Lone) -> None:
    server.archive.generation = Generation((0,))
    server.reader = dataclasses.replace(server.reader)
    await assert_has_halted(server, await server.follows_the_ledger(), "has not finished")


@alone
async def test_a_server_asks_for_a_recovery_only_while_the_ledger_is_spoilt(server: Lone) -> None:
    await started(server.archive.keep_writing())
    for failing, error in itertools.product(
        ["append", "follow"], [LedgerSpoiltError("a stray write"), LedgerUnavailableError("down")]
    ):
        server.ledger.is_down = True
        with mock.patch.object(server.ledger, failing, mock.Mock(side_effect=error)):
            reading = await started(server.reader.run(), 5)
            assert (AWAITED_RECOVERY in server.waits.describe()) == (
                type(error) is LedgerSpoiltError
            )
        server.ledger.is_down = False
        await asyncio.sleep(5)
        assert not server.waits.describe()
        await stop(reading)


@alone
async def test_a_server_computes_nothing_from_a_log_of_other_terms_on_its_disk(
    server: Lone,
) -> None:
    server.archive = Archive(server.job, "run", server.records)  # which takes any terms
    server.reads(replace(TERMS, job="another"))
    await server.writes_the_log()
    with pytest.raises(FatalError, match="a different job"):
        server.reopened()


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
        ([Mark(0), replace(TERMS, job="another")], FatalError, "a different job"),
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
async def test_what_was_trimmed_is_copied_only_from_the_same_log(server: Lone) -> None:
    ledger = server.ledger
    ledger.trimmed = 2
    server.others[T1].is_down = True
    server.others[T2].log = [b"another", *ledger.entries]
    server.archive.extend(ledger.entries[:1])
    server.others[T3].log = ledger.entries[:2]
    await server.follows_the_ledger()
    assert server.state.position > 3 and server.state.chain_hash == chain_hash_of(ledger.entries)


@alone
async def test_no_log_is_copied_from_a_server_of_another_generation(server: Lone) -> None:
    server = Lone(server.process, generation=Generation((3,)))
    ledger = server.ledger
    ledger.trimmed = 3
    for name, generation in (T1, 0), (T2, 2):
        server.others[name].log = [*ledger.entries[:3], b"which the recovery has left out"]
        server.others[name].generation = generation
    await server.follows_the_ledger()
    assert server.state.position == 0
    server.others[T3].log, server.others[T3].generation = ledger.entries[:3], 1
    await asyncio.sleep(1)
    assert server.archive.chain_hash_at(4) == chain_hash_of(ledger.entries[:4])


@alone
async def test_a_closed_log_is_not_whole_while_a_server_of_another_generation_may_have_more(
    server: Lone,
) -> None:
    server.others[T1].log, server.others[T1].generation = server.ledger.entries, 1
    closing = await started(server.reader.run_closed(0), 10)
    assert not (closing.done() or server.reader.ready) and T1 in server.waits.describe()
    server.others[T1].generation = 0
    await closing
    assert server.state.position == len(server.ledger.entries)


@alone
async def test_a_closed_log_is_served_once_it_reaches_its_end_and_is_then_completed(
    server: Lone,
) -> None:
    """This server computes nothing, so it has no terms of its own."""
    log = server.ledger.entries
    server.archive.extend(log[:1])
    reader = dataclasses.replace(server.reader, _terms=None)
    server.others[T1].is_down = server.others[T4].is_down = True
    server.peers.give_up([T4])
    closing = await started(reader.run_closed(end=2), 5)
    assert not reader.ready
    server.others[T2].log = log[:2]
    await asyncio.sleep(5)
    assert reader.ready and not closing.done()
    server.others[T1].asked.clear()
    await asyncio.sleep(3 * ANSWER_S)
    assert len(server.others[T1].asked) <= 3
    server.others[T1].is_down, server.others[T1].log = False, log
    await closing
    assert server.state.position == 3 and not await reader.propose(None) and len(log) == 3


@alone
async def test_a_closed_log_that_is_known_to_be_short_waits_even_for_absent_servers(
    server: Lone,
) -> None:
    log, others = server.ledger.entries, [T1, T2, T3, T4]
    server.archive.extend(log[:1])
    server.peers.give_up(others)
    for name in others:
        server.others[name].is_down = True
    closing = await started(server.reader.run_closed(0, len(log)), 100)
    assert not (closing.done() or server.reader.ready) and T1 in server.waits.describe()
    server.others[T2].is_down, server.others[T2].log = False, log
    await closing
    assert server.reader.ready and server.state.position == len(log)


@alone
async def test_a_server_that_is_refused_a_closed_log_knows_that_it_is_retired(server: Lone) -> None:
    server.others[T1].receive = mock.AsyncMock(side_effect=DeclinedError("forbidden"))
    with pytest.raises(FatalError, match="has been retired"):
        await server.reader.run_closed(0)


@alone
async def test_a_closed_log_that_is_finished_or_that_nobody_has_waits_for_no_server(
    server: Lone,
) -> None:
    await server.reader.run_closed(0)
    assert server.reader.ready
    server = Lone(server.process, generation=Generation(is_ending=True))
    server.reads(*OPENING, Retire(A), Retire(B), Part(0, TRUNK, 0, DIGEST))
    server.others[T1].is_down, server.others[T1].delay_s = True, 5
    closing = await started(server.reader.run_closed(0))
    assert server.reader.ready
    await closing


@alone
async def test_a_finished_log_whose_end_is_doubted_is_not_served_while_it_may_be_short(
    server: Lone,
) -> None:
    server.reads(*OPENING, Retire(A), Retire(B), Part(0, TRUNK, 0, DIGEST))
    server.others[T1].is_down = True
    closing = await started(server.reader.run_closed(0, server.state.position + 1), 100)
    assert server.state.finished and not server.reader.ready and T1 in server.waits.describe()
    server.others[T1].is_down = False  # and it has no more, so that end was a thief's
    await closing
    assert server.reader.ready


@alone
async def test_a_log_is_copied_from_the_first_of_many_silent_servers_to_answer(
    server: Lone,
) -> None:
    server.hears_of()
    server.ledger.trimmed, server.others[T4].log = 3, server.ledger.entries
    server.others[T1].is_down = True
    server.others[T2].delay_s = server.others[T3].delay_s = 100
    await started(server.reader.run(), 1)
    assert server.state.position >= 3 and len(server.others[T1].asked) <= 1 / RETRY_S


@alone
async def test_a_server_of_another_generation_that_has_no_more_proves_nothing(server: Lone) -> None:
    server.others[T1].generation = 1
    assert not (await started(server.reader.run_closed(0), 10)).done()
    assert (await started(server.reader.run_closed(0, asks_peers=False))).done()


@alone
async def test_two_machines_will_do_for_trimming_once_the_third_is_far_behind(server: Lone) -> None:
    server.ledger.entries.extend([NO_OP] * (far := 2 * TRIM_ENTRIES + KEPT_FOR_A_THIRD))
    server.archive.extend(server.ledger.entries)
    server.hears_of(T0, T1, durable=far)
    await started(server.reader.keep_trimming(), 2 * TRIM_EVERY_S)
    server.ledger.trim.assert_not_awaited()  # as it is not ready
    await server.follows_the_ledger()
    await asyncio.sleep(2 * TRIM_EVERY_S)
    server.ledger.trim.assert_awaited_once_with(TRIM_ENTRIES)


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
    assert await trims_after(T0, T1, T2, durable=2 * TRIM_ENTRIES) == []  # which it has not read
    server.ledger.entries.extend([NO_OP] * 3 * TRIM_ENTRIES)
    await server.reader.propose(None)
    assert await trims_after(T0, T1, durable=2 * TRIM_ENTRIES) == []
    server.ledger.trim.side_effect = [LedgerUnavailableError, None]
    assert await trims_after(T0, T1, T2, durable=2 * TRIM_ENTRIES) == [TRIM_ENTRIES] * 2
    assert await trims_after(T0, T1, T2, durable=3 * TRIM_ENTRIES - 1) == []


@alone
async def test_a_server_gives_up_reading_to_the_end_of_a_ledger_that_hangs(server: Lone) -> None:
    assert not await server.reader.read_to_the_end()
    await server.follows_the_ledger()
    server.ledger.entries += encoded(Add("trunk-5", "there:1"))
    assert await server.reader.read_to_the_end() and "trunk-5" in server.state.roster.places
    server.ledger.append = lambda _: asyncio.sleep(1000)
    began_s = now_s()
    assert not await server.reader.read_to_the_end()
    assert now_s() - began_s < 2 * timing().out_of_touch_s


# Feeds.


def feeds_of(server: Lone, in_touch: list[bool], charge: mock.AsyncMock | None = None) -> Feeds:
    charge = charge or mock.AsyncMock()
    return Feeds(server.archive, server.reader, server.peers, lambda: in_touch[0], charge)


@alone
async def test_nothing_is_told_before_the_last_of_it_is_on_this_disk(server: Lone) -> None:
    feeds = feeds_of(server, in_touch := [True])
    with pytest.raises(DeclinedError, match="not-ready"):
        await feeds.snapshots(A)
    writing = await started(server.archive.keep_writing())
    await started(server.reader.run(), 2 * FLUSH_S)
    writing.cancel()
    await server.reader.propose(Mark(0))
    asks = (lambda: feeds.news(A, FROM_THE_START, False)), (lambda: feeds.snapshots(A))
    answers = [await started(ask(), 3) for ask in asks]
    assert not any(answer.done() for answer in answers)
    in_touch[0] = False
    for answer in answers:
        with pytest.raises(DeclinedError, match="not-ready"):
            await answer
    in_touch[0] = True
    await server.writes_the_log()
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
    await server.reader.propose(Retire(A))
    assert (await answer(1000, DIGEST), charge.await_count) == ("not-ready", 2)
    in_touch[0] = False
    assert await answer(3, true) == "not-ready"


@alone
async def test_evaluations_are_told_without_names_and_only_to_one_that_shares(server: Lone) -> None:
    def evaluation(hospital: str, snapshot: int, value: int) -> Evaluation:
        return Evaluation(hospital, snapshot, (SharedFinding(value, 0, 1000, (10, 10)),))

    later = [f"hospital-{number}" for number in range(2, 5)]
    server.ledger.entries += encoded(
        *(each for name in later for each in (Admit(name, 64), Join(name, 1, DIGEST, ()))),
        *(Mark(0), Mark(1), evaluation(A, 1, 90), evaluation(B, 1, 80)),
        *(evaluation(later[0], 1, 70), evaluation(later[1], 0, 60)),
        *(Retire(later[2]), evaluation(later[2], 1, 50)),
    )
    await server.follows_the_ledger()
    feeds = feeds_of(server, [True])
    told = [
        (each.hospital, each.findings[0].value) for each in (await feeds.snapshots(A)).evaluations
    ]
    assert told == [(A, 90), ("", 70), ("", 80)]
    assert [(await feeds.snapshots(name)).evaluations for name in (later[2], "stranger")] == [
        [],
        [],
    ]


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
async def test_a_hospital_that_waits_for_news_is_sent_away_when_the_server_loses_touch(
    server: Lone,
) -> None:
    feeds = feeds_of(server, in_touch := [True])
    waiting = await started(feeds.news(A, FROM_THE_START, is_newcomer=False))
    in_touch[0] = False
    await asyncio.sleep(KEEPALIVE_S)
    assert waiting.done() and isinstance(waiting.exception(), DeclinedError)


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
    assert 10 < server.state.position < 15


@alone
async def test_a_disk_is_stalled_from_when_its_write_began(server: Lone) -> None:
    server.disk.failing = 1
    server.reads(*OPENING, Admit("hospital-2", 1))
    await started(server.archive.keep_writing(), 1)
    assert server.archive.disk_stall_s == pytest.approx(1, abs=0.01)
    assert server.archive.feed_lengths["hospital-2"] == 1


@alone
async def test_a_retired_servers_report_is_not_heard(server: Lone) -> None:
    with pytest.raises(LinkError, match="left the run"):
        coordinator_of(server, encoded(*OPENING, Retire(T1)))._hear(T1, report_of())


@alone
async def test_a_server_that_is_refused_the_log_stops(server: Lone) -> None:
    server.ledger.trimmed = 3
    server.others[T1].send = mock.AsyncMock(side_effect=DeclinedError("forbidden"))
    with pytest.raises(FatalError, match="retired"):
        (await server.follows_the_ledger()).result()


@alone
async def test_a_server_that_is_declined_for_another_reason_asks_the_next(server: Lone) -> None:
    server.ledger.trimmed, server.others[T2].log = 3, server.ledger.entries
    server.others[T1].send = mock.AsyncMock(side_effect=DeclinedError("not-ready"))
    assert not (await server.follows_the_ledger()).done() and server.state.position >= 3


@alone
async def test_an_archive_writes_nothing_while_nothing_is_new(server: Lone) -> None:
    assert server.archive.disk_stall_s == 0
    server.records.write = mock.AsyncMock(side_effect=server.records.write)
    server.reads(*OPENING)
    await started(server.archive.keep_writing(), 10 * FLUSH_S)
    assert server.records.write.await_count == 1
    server.archive.extend([NO_OP])
    await server.archive.until_durable(4)
    server.archive.extend([NO_OP])
    await asyncio.sleep(FLUSH_S / 2)
    assert server.archive.durable == 4
