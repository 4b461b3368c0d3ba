"""Where a server puts replicas, which it fetches for itself, and when it may delete one."""

import asyncio
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from splitledger.config.job import Job
from splitledger.config.timing import ABSENT_S, REPAIR_S, RETRY_S, SCRUB_S, SLOW_S, SUSPECT_S
from splitledger.protocol.entries import (
    TRUNK,
    Drain,
    Mark,
    Part,
    Prune,
    Refuse,
    Retire,
    Round,
    Save,
    Waive,
)
from splitledger.protocol.messages import Content, Done, Fetch, Health, Heartbeat, Inventory, Store
from splitledger.protocol.ports import DamagedError, DeclinedError
from splitledger.protocol.rounds import CHECKPOINT_ROUNDS
from splitledger.protocol.steps import UNSIGNED, Blob, digest
from splitledger.system.concurrency import Waits, now_s
from splitledger.trunk.aggregation.pruning import Pruning
from splitledger.trunk.replicas.repair import Repair
from tests.protocol.scripts import DIGEST, A, B, prepare, sealed, step
from tests.signing import honest
from tests.simulation.disk import Harm
from tests.trunk.lone import JOB, OPENING, T0, T1, T2, T3, T4, Lone, alone, lets_others_run, started

DATA = b"some numbers"


def blob(kind: str, version: int) -> Blob:
    return Blob(kind, str(version), digest(DATA))


def gradient(sequence: int) -> Blob:
    return Blob.gradient(step(sequence).id, digest(DATA))


SUM = blob("sum", 5)  # whose ring begins with trunk-0


def prepared(sequence: int, shard: tuple[str, ...] = (T0,), version: int = 0) -> Save:
    save = prepare(step(sequence), private_version=sequence, version=version)
    return honest(replace(save, shard=shard, trunk_digest=digest(DATA), signature=UNSIGNED))


def close_rounds(server: Lone, through: int) -> None:
    """Of one step each. Every other server gets all of their blobs."""
    for version in range(server.state.version + 1, through + 1):
        state = None if version % CHECKPOINT_ROUNDS else digest(DATA)
        server.reads(sealed(prepared(version - 1, version=version - 1)))
        server.reads(Round(version, version, T0, digest(DATA), DIGEST, state))
        for name in T1, T2, T3, T4:
            server.others[name].blobs |= {blob(kind, version): DATA for kind in ("sum", "state")}


def held(server: Lone, kind: str) -> list[int]:
    whole = filter(server.blobs.holds, server.blobs.held())
    return sorted(int(each.label) for each in whole if each.kind == kind)


async def repairing(server: Lone) -> Repair:
    repair = Repair(
        server.archive, server.peers, server.replicas, server.blobs, server.parts, Waits()
    )
    server.repairing = await started(repair.run(), 3)
    return repair


async def garble(server: Lone, spoilt: Blob) -> None:
    await server.blobs.write(spoilt, DATA)
    server.disk.blobs.visible[spoilt] = Harm.GARBLED


# Placing.


@alone
async def test_a_gradient_goes_to_three_servers_and_the_one_that_adds_it_up_is_named_first(
    server: Lone,
) -> None:
    server.others[T4].delay_s = 0.5
    assert await server.replicas.keep_gradient(gradient(0), DATA) == (T4, T0, T1)
    assert server.holders(gradient(0)) == [T0, T1, T4]


@alone
async def test_a_server_that_fails_is_passed_over_and_two_disks_are_the_least(server: Lone) -> None:
    server.disk.failing, server.others[T1].is_down = 1, True
    assert await server.replicas.keep_gradient(gradient(0), DATA) == (T4, T2, T3)
    assert server.peers.is_suspected(T1)
    server.others[T2].is_down = True
    assert await server.replicas.keep_gradient(gradient(1), DATA) == (T4, T3)
    server.others[T3].is_down = True
    with pytest.raises(DeclinedError, match="not-durable"):
        await server.replicas.keep_gradient(gradient(2), DATA)
    keeping = await started(server.replicas.keep_for_good(SUM, DATA), 5)
    assert not keeping.done() and len(server.others[T4].asked) < 5 / RETRY_S
    server.disk.failing = 0
    await keeping
    assert server.holders(SUM) == [T0, T4]


@alone
async def test_a_slow_disk_is_waited_for_only_if_it_is_needed(server: Lone) -> None:
    async def kept_in_s(sequence: int, *shard: str) -> float:
        began_s = now_s()
        assert await server.replicas.keep_gradient(gradient(sequence), DATA) == shard
        return round((now_s() - began_s) / SLOW_S, 1)

    server.hears_of(T0, T1, T2)
    server.others[T2].delay_s = 5 * SLOW_S
    assert await kept_in_s(0, T1, T0) == 1 and server.peers.is_suspected(T2)
    assert await kept_in_s(1, T1, T0) == 0.1
    server.disk.failing = 1
    assert await kept_in_s(2, T1, T2) == 5
    assert list(server.others[T2].blobs) == [gradient(2)] and not server.others[T3].asked


@alone
async def test_a_slow_disk_is_waited_for_briefly_if_its_server_is_not_ready(server: Lone) -> None:
    healths = {name: Health(0, ready=name != T2) for name in (T0, T1, T2)}
    server.peers.note(T0, Heartbeat(True, healths, 0, b"", {}))
    server.others[T2].delay_s = 5 * SLOW_S
    assert (await started(server.replicas.keep_gradient(gradient(0), DATA), SLOW_S / 4)).done()


@alone
async def test_a_sound_disk_is_waited_for_in_full_beside_a_suspected_one(server: Lone) -> None:
    server.peers.suspect(T4, "it was slow")
    for name, times in (T1, 1.2), (T2, 5), (T3, 0.5), (T4, 5):
        server.others[name].delay_s = times * SLOW_S
    await server.replicas.keep_for_good(SUM, DATA)
    assert server.holders(SUM) == [T0, T1, T3]


@alone
async def test_a_brief_wait_renews_no_suspicion_so_a_third_replica_is_made_again(
    server: Lone,
) -> None:
    server.hears_of(T0, T1, T2)
    server.peers.suspect(T2, "it was slow")
    server.others[T2].delay_s = SLOW_S / 2
    for holders in [T0, T1], [T0, T1, T2]:
        await asyncio.sleep(0.6 * SUSPECT_S)
        await server.replicas.keep_for_good(SUM, DATA)
        assert server.holders(SUM) == holders


@alone
async def test_a_large_blob_is_given_the_time_to_reach_its_third_disk(server: Lone) -> None:
    large = bytes(24 << 20)
    server.hears_of(T0, T1, T2)
    server.others[T2].delay_s = 2 * SLOW_S
    await server.replicas.keep_for_good(blob := replace(SUM, digest=digest(large)), large)
    assert server.holders(blob) == [T0, T1, T2]


@alone
async def test_a_second_server_is_tried_although_none_seems_live(server: Lone) -> None:
    server.hears_of()
    assert await server.replicas.keep_gradient(gradient(0), DATA) == (T0, T1)


@alone
async def test_only_a_whole_replica_is_fetched(server: Lone) -> None:
    server.others[T1].is_down = True
    server.others[T2].blobs[SUM] = b"other numbers"
    assert await server.replicas.fetch(SUM) is None
    fetching = await started(server.replicas.until_fetched(SUM), 3)
    server.others[T4].blobs[SUM] = DATA
    assert await fetching == DATA
    await server.blobs.write(gradient(0), DATA)
    assert await server.replicas.fetch(gradient(0)) == DATA


@alone
async def test_a_replica_is_fetched_past_a_disk_that_hangs(server: Lone) -> None:
    async def fetched_in_s(wanted: Blob) -> float:
        began_s = now_s()
        assert await server.replicas.fetch(wanted)
        return round((now_s() - began_s) / SLOW_S, 2)

    large = Blob("state", "5", digest(content := bytes(32 << 20)))
    for name in T1, T2:
        server.others[name].blobs |= {SUM: DATA, large: content}
    server.others[T1].delay_s, server.others[T2].delay_s = 1000, 0
    assert await fetched_in_s(SUM) == await fetched_in_s(large) == 0.25
    assert len(asyncio.all_tasks()) == 1  # no read is left behind
    assert await fetched_in_s(large) == 1  # or every large blob would be sent three times
    server.others[T2].blobs.clear()
    assert await fetched_in_s(SUM) == 1000


@alone
async def test_a_sum_is_handed_over_to_and_first_sought_at_its_own_place_in_the_ring(
    server: Lone,
) -> None:
    await server.blobs.write(later := blob("sum", 7), DATA)
    await server.replicas.hand_over(later)
    assert server.holders(later) == [T0, T2, T3, T4]
    await server.blobs.drop([later])
    assert await server.replicas.fetch(later) == DATA and not server.others[T1].asked


@alone
async def test_a_replica_is_acknowledged_only_by_a_disk_that_has_it_and_stays(server: Lone) -> None:
    async def receive_payload(size: int, into: memoryview) -> None:
        into[:] = DATA

    channel = mock.AsyncMock(receive_payload=receive_payload, unread_bytes=len(DATA))
    await server.replicas.answer(channel, Store(SUM))
    with pytest.raises(DeclinedError, match="not-durable"):
        await server.replicas.answer(channel, Store(replace(SUM, digest=DIGEST)))
    server.reads(*OPENING, Drain(T0, 0))
    with pytest.raises(DeclinedError, match="not-durable"):
        await server.replicas.answer(channel, Store(gradient(0)))
    channel.send.assert_awaited_once_with(Done())


@alone
async def test_an_inventory_lists_no_gradient_and_nothing_in_doubt(server: Lone) -> None:
    channel, spoilt = mock.AsyncMock(), blob("sum", 6)
    for each in SUM, gradient(0):
        await server.blobs.write(each, DATA)
    await garble(server, spoilt)
    for message in Fetch(SUM), Fetch(spoilt), Inventory():
        await server.replicas.answer(channel, message)
    whole, none, inventory = (call.args[1] for call in channel.send.await_args_list)
    assert (whole, none, msgspec.msgpack.decode(inventory, type=list[Blob])) == (DATA, b"", [SUM])


@alone
async def test_another_server_is_told_of_gradients_too_and_believes_only_sound_names(
    server: Lone,
) -> None:
    async def send(question: Inventory) -> None:
        await server.replicas.answer(answers := mock.AsyncMock(), question)
        channel.receive_payload.return_value = answers.send.await_args.args[1]

    server.blobs.held, server.blobs.holds = lambda: [gradient(0), blob("sum", "one")], bool
    channel = server.others[T1] = mock.AsyncMock(send=send)
    assert await server.replicas.held_by(T1) == [gradient(0)]
    channel.receive.assert_awaited_once_with(Content)
    server.others[T2].is_down = True
    await started(server.replicas.held_by(T2), 10 * RETRY_S)
    assert len(server.others[T2].asked) <= 10


@alone
async def test_a_drain_waits_for_three_servers_that_stay_unless_so_many_are_absent(
    server: Lone,
) -> None:
    server.reads(*OPENING, Drain(T0, 0))
    await garble(server, SUM)
    assert await server.blobs.read(SUM) is None
    server.others[T1].is_down = server.others[T2].is_down = True
    handing = await started(server.replicas.hand_over(SUM), 3)
    server.others[T4].blobs[SUM] = DATA
    await asyncio.sleep(3)
    assert not handing.done() and len(server.others[T1].asked) < 2 * 6 / RETRY_S
    server.others[T2].is_down = False
    await handing
    assert server.holders(SUM) == [T2, T3, T4]

    await server.blobs.write(gradient(0), DATA)
    server.hears_of(T0, T3, T4)
    handing = await started(server.replicas.hand_over(gradient(0)), ABSENT_S - 1)
    assert not handing.done()
    await handing
    await server.replicas.hand_over(gradient(1))  # which it does not have


# Repairing.


@alone
async def test_a_server_fetches_its_share_and_that_of_one_that_is_absent(server: Lone) -> None:
    server.reads(*OPENING)
    close_rounds(server, 2)
    repair = await repairing(server)
    assert repair.settled and held(server, "sum") == []
    close_rounds(server, 6)
    assert not repair.settled
    server.disk.failing = 1
    await asyncio.sleep(3)
    assert not repair.settled
    server.disk.failing = 0
    await asyncio.sleep(3)
    assert repair.settled and held(server, "sum") == [3, 4, 5]
    server.hears_of(T0, T1, T2, T3)
    await asyncio.sleep(ABSENT_S + 3)
    assert repair.settled and held(server, "sum") == [2, 3, 4, 5]
    server.reads(Retire(T3))
    assert not repair.settled


@alone
async def test_a_scrub_finds_damage_and_a_replica_is_made_good_though_it_is_no_duty(
    server: Lone,
) -> None:
    server.reads(*OPENING)
    close_rounds(server, 1)
    server.archive.scrub = mock.AsyncMock(side_effect=[None, None, DamagedError])
    await repairing(server)
    await garble(server, blob("sum", 1))
    await asyncio.sleep(SCRUB_S)
    assert server.disk.blobs.visible[blob("sum", 1)] == DATA
    with pytest.raises(DamagedError):
        await server.repairing


@alone
async def test_damage_to_what_the_log_does_not_name_keeps_no_server_unsettled(server: Lone) -> None:
    await garble(server, SUM)
    assert (await repairing(server)).settled and server.blobs.doubts(SUM)


@alone
async def test_a_machine_that_is_left_alone_is_not_settled(server: Lone) -> None:
    server.reads(*OPENING)
    server.peers.give_up([T1, T2, T3, T4])
    assert not (await repairing(server)).settled


@alone
async def test_a_server_is_not_settled_before_its_first_scrub(server: Lone) -> None:
    server.archive.scrub = lambda: asyncio.sleep(10)
    assert not (await repairing(server)).settled


@alone
async def test_a_look_through_many_rounds_lets_the_server_do_its_other_work(server: Lone) -> None:
    server.reads(*OPENING)
    close_rounds(server, 101)
    repair = Repair(server.archive, server.peers, *[mock.Mock()] * 4)
    assert await lets_others_run(repair._find_duties())


@alone
async def test_the_gradients_of_a_large_round_are_not_listed_anew_for_each(server: Lone) -> None:
    server.reads(*OPENING, *(sealed(prepared(n)) for n in range(200)))
    assert len(server.state.unsummed()) == 200
    repair = Repair(server.archive, server.peers, server.replicas, server.blobs, *[mock.Mock()] * 2)
    with mock.patch.object(type(server.state), "unsummed", wraps=server.state.unsummed) as listing:
        await started(repair._refill_steps(), 20)
    assert 0 < listing.call_count < 30


@alone
async def test_a_closed_job_keeps_what_the_entries_that_only_the_ledger_has_may_name(
    server: Lone,
) -> None:
    server.reads(*OPENING)
    close_rounds(server, 4)
    repair = await repairing(server)
    logged = set(server.blobs.held())
    decided, of_other_servers = gradient(0), blob("sum", 6)
    server.others[T3].blobs |= dict.fromkeys([SUM, gradient(5), decided, of_other_servers], DATA)
    server.others[T3].is_down = True
    refilling = await started(repair.refill_unlogged(), 5)
    assert not refilling.done()
    server.others[T3].is_down = False
    await refilling
    for_a_snapshot = blob("state", 4)
    assert set(server.blobs.held()) - logged == {SUM, gradient(5), for_a_snapshot}


@alone
async def test_a_closed_job_also_keeps_the_share_of_a_server_that_is_absent(server: Lone) -> None:
    server.reads(*OPENING)
    server.peers.give_up([T1, T2])
    server.others[T3].blobs[of_the_absent := blob("sum", 6)] = DATA
    repair, server.disk.failing = await repairing(server), 1
    refilling = await started(repair.refill_unlogged(), 10 * REPAIR_S)
    assert len(server.others[T3].asked) <= 20
    server.disk.failing = 0
    await refilling
    assert server.blobs.held() == [of_the_absent] and T0 not in server.others


@alone
async def test_a_closed_job_takes_what_only_the_ledger_names_from_a_server_that_is_to_leave(
    server: Lone,
) -> None:
    server.reads(*OPENING)
    server.peers.share_among({name: f"{name}:1" for name in (T0, T1, T2)}, leaving=[T2])
    server.others[T2].blobs |= dict.fromkeys([SUM, gradient(0)], DATA)
    await (await repairing(server)).refill_unlogged()
    assert set(server.blobs.held()) == {SUM, gradient(0)}


@alone
async def test_a_closed_job_is_not_settled_on_the_one_machine_that_its_log_leaves_it(
    server: Lone,
) -> None:
    """The other server has left this job, but the installation still counts on it."""
    server = Lone(server.process, job=replace(JOB, trunk_servers=3))
    server.reads(*OPENING, Retire(T2))
    addresses = {name: f"{name}:1" for name in (T0, T1, T2)}
    server.peers.share_among(addresses, leaving=[T1])
    repair = await repairing(server)
    assert not repair.settled
    server.peers.share_among(addresses | {T3: "later:1"}, leaving=[T1])
    await asyncio.sleep(3)
    assert repair.settled


@alone
async def test_a_server_that_lacks_its_replica_of_a_gradient_is_not_settled(server: Lone) -> None:
    server.reads(*OPENING, sealed(prepared(0)))
    repair = await repairing(server)
    assert not repair.settled
    await server.blobs.write(gradient(0), DATA)
    assert repair.settled


@alone
async def test_a_gradient_that_lingers_is_brought_to_three_servers_that_stay(server: Lone) -> None:
    server.reads(*OPENING, sealed(prepared(0, (T1, T2, T3))), prepared(1, (T3, T4)))
    server.reads(prepared(2, (T2, T3, T4)))
    server.others[T3].blobs = {gradient(sequence): DATA for sequence in range(3)}
    await repairing(server)
    assert server.blobs.held() == []
    server.hears_of(T0, T1, T3, T4)
    await asyncio.sleep(5)
    assert set(server.blobs.held()) == {gradient(0), gradient(2)}
    server.reads(Drain(T1, 0))
    await asyncio.sleep(5)
    assert server.blobs.holds(gradient(1))


@alone
async def test_a_gradient_is_written_only_if_it_is_lacking_and_was_found(server: Lone) -> None:
    server.reads(*OPENING, prepared(0), prepared(1))
    await server.blobs.write(gradient(0), DATA)
    server.blobs.write, server.replicas.fetch = mock.AsyncMock(), mock.AsyncMock(return_value=None)
    await repairing(server)
    server.replicas.fetch.assert_awaited_once_with(gradient(1), (T0,))
    server.blobs.write.assert_not_awaited()


@alone
async def test_a_snapshots_trunk_is_made_again_from_a_whole_part(server: Lone) -> None:
    server = Lone(server.process, job=replace(JOB, trunk_servers=1))
    server.reads(*OPENING, Mark(0), Mark(1))
    server.reads(Part(0, TRUNK, 0, digest(DATA)), Part(1, TRUNK, 0, digest(DATA)))
    await server.parts.write(0, b"spoilt")
    repair = await repairing(server)
    assert not repair.settled
    await server.parts.write(1, DATA)
    await asyncio.sleep(3)
    assert repair.settled and held(server, "state") == [0]


# Deleting.


@alone
async def test_a_gradient_is_deleted_only_once_what_ended_its_use_is_on_this_disk(
    server: Lone,
) -> None:
    server.reads(*OPENING, sealed(prepared(0)), Refuse(step(1), "no-room"))
    for sequence in range(3):
        await server.blobs.write(gradient(sequence), DATA)
    await repairing(server)
    assert len(server.blobs.held()) == 3
    await server.writes_the_log()
    await asyncio.sleep(1)
    assert server.blobs.held() == [gradient(0), gradient(2)]


@alone
async def test_a_sum_or_state_is_deleted_only_if_the_log_can_never_name_it(server: Lone) -> None:
    server.reads(*OPENING)
    close_rounds(server, 2)
    server.reads(Mark(0))
    close_rounds(server, 3)
    await server.writes_the_log()
    losers = [replace(blob("sum", version), digest=digest(b"lost")) for version in range(1, 5)]
    for loser in losers:
        await server.blobs.write(loser, b"lost")
    for each in blob("sum", 1), *(blob("state", version) for version in range(5)):
        await server.blobs.write(each, DATA)
    await repairing(server)
    assert (held(server, "sum"), held(server, "state")) == ([1, 3, 4], [0, 2, 3, 4])


@alone
async def test_pruning_keeps_a_checkpoint_the_sums_after_it_and_the_snapshots(server: Lone) -> None:
    server = Lone(server.process, job=Job(studies=JOB.studies, trunk_servers=3))
    server.reads(*OPENING, Retire(B))
    kept = 2 * CHECKPOINT_ROUNDS
    for number, version in enumerate([2, kept + 2]):
        close_rounds(server, version)
        server.reads(Mark(number), Part(number, TRUNK, 0, digest(DATA)), Part(number, A, 1, DIGEST))
    repair = await repairing(server)
    assert held(server, "sum") == list(range(1, kept + 3))
    server.reads(Prune(1))
    assert not repair.settled
    await server.writes_the_log()
    await asyncio.sleep(3)
    assert held(server, "sum") == [kept + 1, kept + 2]
    assert repair.settled and held(server, "state") == [2, kept, kept + 2]


@alone
async def test_half_the_room_for_history_is_kept_and_whoever_fills_it_is_named(
    server: Lone,
) -> None:
    async def pruned_after(*entries: Waive) -> tuple[list[int], bool]:
        server.reads(*entries)
        await asyncio.sleep(5)
        return [call.args[0].version for call in propose.await_args_list], A in waits.describe()

    propose, waits = mock.AsyncMock(side_effect=server.reads), Waits()
    sizes = mock.Mock(weights_bytes=1 << 14, state_bytes=0)  # so that 1 MiB holds 64 rounds
    server.reads(*OPENING)
    close_rounds(server, 111)
    await started(Pruning(1, server.state, mock.Mock(propose=propose), sizes, waits).run())
    assert await pruned_after() == ([], True)
    close_rounds(server, 112)
    assert await pruned_after(Waive(A, 49)) == ([48], False)
    close_rounds(server, 127)
    assert await pruned_after(Waive(A, 127)) == ([48, 80], False)


@alone
async def test_only_a_second_copy_may_take_the_reserve_of_another_job(server: Lone) -> None:
    server.reads(*OPENING)
    close_rounds(server, 8)
    stores, is_reserved = (server.blobs, server.parts), mock.Mock(return_value=True)
    parts = server.archive, server.peers, server.replicas, *stores, Waits()
    repair = Repair(*parts, _is_room_reserved=is_reserved)
    await repair._find_duties()
    last, *others = duties = repair._lacking()
    for name in T1, T2, T3, T4:
        server.others[name].blobs = dict.fromkeys({T1: duties, T2: others}.get(name, ()), DATA)
    await started(repair.run(), 3)
    assert others and server.blobs.held() == [last] and not repair.settled
    is_reserved.return_value = False
    await asyncio.sleep(3)
    assert {*server.blobs.held()} == {*duties}
