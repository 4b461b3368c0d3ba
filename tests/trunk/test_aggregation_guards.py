"""What a server proposes as a round or a part, and which weights it will serve."""

import asyncio
import contextlib
import dataclasses
import os
import weakref
from collections.abc import Awaitable, Callable, Iterator
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from splitledger.config.job import Job
from splitledger.config.timing import REMAKE_S, RETRY_S
from splitledger.config.versions import NEWEST, THIRD
from splitledger.errors import FatalError
from splitledger.learning.adding import add_up
from splitledger.learning.layout import pack, private_memory
from splitledger.protocol import points
from splitledger.protocol.budget import SMALL_BYTES, Budget, further_subtotals
from splitledger.protocol.entries import TRUNK, Mark, Part, Round, Saved
from splitledger.protocol.messages import AddUp, CheckRound, Content, Recompute, Side, Version
from splitledger.protocol.models import ModelError, NonFiniteError
from splitledger.protocol.ports import DeclinedError
from splitledger.protocol.rounds import CHECKPOINT_ROUNDS
from splitledger.protocol.steps import Blob, digest
from splitledger.system.concurrency import Waits, every, stop
from splitledger.trunk import shared_memory
from splitledger.trunk.aggregation.checks import Check
from splitledger.trunk.aggregation.rounds import Rounds
from splitledger.trunk.aggregation.snapshots import Snapshots
from splitledger.trunk.aggregation.states import STANDBY_BYTES, States
from splitledger.trunk.aggregation.sums import Sum, Sums
from splitledger.trunk.aggregation.versions import Served, Versions
from splitledger.trunk.passes.admission import Admission
from splitledger.trunk.passes.computing import Computing
from splitledger.trunk.passes.lanes import Lanes
from splitledger.trunk.passes.serving import Passes
from tests.protocol.scripts import DIGEST, prepare, save, step
from tests.protocol.test_timetable import idle_server
from tests.simulation.model import Overflows, TrunkHashes
from tests.trunk.lone import OPENING, T0, T1, T2, T3, T4, Lone, alone, encoded, started

MODEL = TrunkHashes(Overflows())
TOTAL = b"a sum"
INITIAL = MODEL.initial_state()


async def run(function: Callable[..., object], *args: object) -> object:
    await asyncio.sleep(0.001)
    return function(*args)


def sums_of(server: Lone, further_buffers: int = 0) -> Sums:
    """Its gradients are so large that it reads the fewest at once."""
    parts = server.peers, server.replicas, server.blobs, server.network
    return Sums(MODEL, 1 << 30, *parts, mock.Mock(run=run), Waits(), None, further_buffers)


def states_of(server: Lone) -> States:
    return States(T0, MODEL, server.archive, server.replicas, mock.Mock(run=run), Waits())


def versions_of(server: Lone) -> Versions:
    parts = server.archive, server.peers, server.replicas, states_of(server), server.network
    return Versions(MODEL, *parts, mock.Mock(run=run), Waits())


def offer(versions: Versions, version: int, weights: bytes) -> None:
    versions.offer(Version(version), weights, digest(weights))


def snapshots_of(server: Lone) -> Snapshots:
    state_at = states_of(server).at
    return Snapshots(server.archive, server.reader, server.replicas, state_at, server.parts)


def filing(server: Lone) -> Awaitable[None]:
    async def confirmed(version: int) -> tuple[Blob, bytes]:
        part = await states_of(server).at(version)
        return Blob("state", str(version), digest(part)), part

    return snapshots_of(server).keep_filing(MODEL, confirmed)


def another_closes(server: Lone, before: bytes, served_digest: bytes | None = None) -> bytes:
    """A round of one step, whose blobs trunk-1 holds. Returns the state that it makes."""
    version = server.state.version + 1
    server.reads(save(step(version - 1), private_version=version - 1))
    facts = server.state.round_facts(version, server.state.unapplied)
    after = MODEL.advance(before, TOTAL, facts)
    served_digest = served_digest or digest(MODEL.served(after))
    checkpoint = None if version % CHECKPOINT_ROUNDS else digest(after)
    server.reads(entry := Round(version, version, T1, digest(TOTAL), served_digest, checkpoint))
    server.others[T1].blobs[entry.sum_blob] = TOTAL
    if entry.state_blob:
        server.others[T1].blobs[entry.state_blob] = after
    return after


@contextlib.contextmanager
def noting_points() -> Iterator[list[str]]:
    reached: list[str] = []
    with mock.patch.object(points, "observers", [reached.append]):
        yield reached


# Sums.


def saved_at(first: str, sequence: int) -> tuple[Saved, bytes]:
    gradient = b"gradient %d" % sequence
    entry = replace(prepare(step(sequence)), shard=(first, T1), trunk_digest=digest(gradient))
    return Saved(entry, sequence, 1 / (1 + sequence), 0.0), gradient


@alone
async def test_every_step_is_added_once_however_many_batches_a_sum_takes(server: Lone) -> None:
    shares = [[saved_at(f"lost-{n}", 9 * n + at) for at in range(9)] for n in range(25)]
    steps = [pair for share in shares for pair in share]
    server.others[T1].blobs = {saved.save.blob: gradient for saved, gradient in steps}
    subtotals = (MODEL.add(None, [(it.weight, data) for it, data in share]) for share in shares)
    expected = MODEL.add(None, [(1.0, subtotal) for subtotal in subtotals])
    summed = await sums_of(server).total([saved for saved, _ in steps], Side())
    assert summed == Sum(expected, digest(expected))


@alone
async def test_no_sum_is_made_without_a_gradient_that_cannot_be_found(server: Lone) -> None:
    (saved, gradient), sums, channel = saved_at(T0, 0), sums_of(server), mock.AsyncMock()
    with pytest.raises(DeclinedError, match="not-found"):
        await sums.answer(channel, AddUp([saved]))
    summing = await started(sums.total([saved], Side()), 10 * RETRY_S)
    assert not summing.done() and len(server.others[T1].asked) <= 10
    await server.blobs.write(saved.save.blob, gradient)
    await sums.answer(channel, AddUp([saved]))
    channel.send.assert_awaited_once_with(Content(), subtotal := MODEL.add(None, [(1.0, gradient)]))
    assert (await summing).data == MODEL.add(None, [(1.0, subtotal)])


# Rounds.

UNCHECKED = mock.AsyncMock(  # as with one server
    end_of=lambda *_: None,
    begin=lambda version, steps: Check(
        CheckRound(version, steps[0].index, steps[-1].index + 1), steps
    ),
)


async def closing(server: Lone, steps: int, round_steps: int = 1) -> mock.Mock:
    """Returns the coordinator's `Versions`, with its `states`, to show what they were given."""
    server.ledger.entries += encoded(*(save(step(at), private_version=at) for at in range(steps)))
    await server.follows_the_ledger()
    versions = mock.Mock(wraps=versions_of(server), weights_bytes=1)
    versions.states = states = mock.Mock(wraps=states_of(server))
    sums = mock.Mock(total=mock.AsyncMock(return_value=Sum(TOTAL, digest(TOTAL))))
    parts = server.archive, server.reader, server.peers, server.replicas
    rounds = Rounds(round_steps, *parts, versions, states, sums, UNCHECKED)
    server.closing = asyncio.create_task(rounds.run())
    return versions


@alone
async def test_a_round_is_proposed_only_once_its_sum_and_checkpoint_are_on_two_disks(
    server: Lone,
) -> None:
    keep, held_up = server.replicas.keep_for_good, {"sum", "state"}

    async def keep_late(blob: Blob, data: bytes) -> None:
        while blob.kind in held_up:
            await asyncio.sleep(0.1)
        await keep(blob, data)

    server.replicas.keep_for_good = keep_late
    versions = await closing(server, CHECKPOINT_ROUNDS)
    for kind, version in ("sum", 0), ("state", CHECKPOINT_ROUNDS - 1):
        await asyncio.sleep(3)
        assert server.state.version == version
        held_up.remove(kind)
    await asyncio.sleep(3)
    entry = server.state.newest
    assert server.archive.closed(1).round.state_blob is None
    assert len(server.holders(entry.sum_blob)) == len(server.holders(entry.state_blob)) == 3
    versions.states.catch_up.assert_called_once_with(0)  # each round was built on the one before


@alone
async def test_a_round_is_offered_proposed_until_it_lands_and_remembered(server: Lone) -> None:
    with noting_points() as reached:
        versions = await closing(server, 1)
        server.ledger.is_down = True
        await asyncio.sleep(3)
        server.ledger.is_down = False
        await asyncio.sleep(3)
    assert reached == ["trunk.round-summed", "trunk.round-recorded", "trunk.round-proposed"]
    after = MODEL.advance(INITIAL, TOTAL, server.archive.closed(1).facts)
    said, served = Version(1, (T1, T2, T3, T4)), MODEL.served(after)
    versions.offer.assert_called_once_with(said, served, digest(served))
    assert versions.states.at_hand(1) == after


@alone
async def test_a_new_coordinator_is_not_blamed_for_a_round_that_was_overdue(server: Lone) -> None:
    server.reads(*OPENING, save(step(0)))
    parts = server.archive, server.reader, server.peers, server.replicas
    rounds = Rounds(1, *parts, versions_of(server), states_of(server), sums_of(server), UNCHECKED)
    await started(rounds.watch(), 1000)
    assert not rounds.keeps_up
    await started(rounds.run())
    assert rounds.keeps_up


@alone
async def test_a_round_grows_only_while_the_one_before_is_being_computed(server: Lone) -> None:
    server.replicas.keep_for_good = lambda *_: asyncio.sleep(1)
    await closing(server, 0, round_steps=2)
    for at, pause_s in enumerate([0.1, 0.1, 0.1, 0.1, 5, 0.1, 5]):
        await server.reader.propose(save(step(at), private_version=at))
        await asyncio.sleep(pause_s)
    assert [server.archive.closed(version).round.steps for version in (1, 2, 3)] == [2, 5, 7]


@alone
async def test_a_state_whose_round_has_lost_is_neither_remembered_nor_built_on(
    server: Lone,
) -> None:
    async def lose(entry: Round, **_: object) -> None:
        await asyncio.sleep(0.01)
        server.reads(replace(entry, server=T1, sum_digest=DIGEST))

    versions = await closing(server, 2)
    server.reader.propose = mock.AsyncMock(side_effect=lose)
    await asyncio.sleep(0.5)
    assert server.state.version == 1 and not versions.states.at_hand(1)
    assert [call.args[0].version for call in server.reader.propose.await_args_list] == [1]


# Versions.


@alone
async def test_only_the_newest_offer_that_the_log_vouches_for_is_served(server: Lone) -> None:
    server.reads(*OPENING)
    versions = versions_of(server)
    first = MODEL.served(state := another_closes(server, INITIAL))
    second = MODEL.served(state := another_closes(server, state))
    offer(versions, 1, first)
    offer(versions, 2, second)
    versions.newest = await versions._until_offered()
    assert versions.newest == Served(2, 2, second)
    third = MODEL.served(another_closes(server, state))
    taking = await started(versions._until_offered())
    for version, weights in (2, second), (3, b"other weights"), (4, third):
        offer(versions, version, weights)
        await asyncio.sleep(0.1)
        assert not taking.done()
    offer(versions, 3, third)
    assert await taking == Served(3, 3, third)


@alone
async def test_an_old_version_is_made_again_unless_it_is_pruned(server: Lone) -> None:
    server.reads(*OPENING)
    versions = versions_of(server)
    first = another_closes(server, INITIAL)
    versions.newest = Served(2, 2, MODEL.served(another_closes(server, first)))
    assert await versions.served_at(2) is versions.newest
    assert await versions.served_at(0) == Served(0, 0, MODEL.served(INITIAL))
    server.state.pruned = 1
    assert await versions.served_at(1) == Served(1, 1, MODEL.served(first))
    with pytest.raises(DeclinedError, match="pruned"):
        await versions.served_at(0)


@alone
async def test_a_state_is_made_from_the_nearest_before_it_and_from_no_sum_before_its_checkpoint(
    server: Lone,
) -> None:
    """Those may be pruned."""
    server.reads(*OPENING)
    states, versions, blobs = [INITIAL], versions_of(server), server.others[T1].blobs
    for _ in range(CHECKPOINT_ROUNDS + 3):
        states.append(another_closes(server, states[-1]))
    for version, then_lost in (2, [1, 2]), (1, []), (3, range(3, CHECKPOINT_ROUNDS + 1)):
        assert await versions._states.at(version) == states[version]
        for lost in then_lost:
            del blobs[server.archive.closed(lost).round.sum_blob]
    for version in CHECKPOINT_ROUNDS + 1, CHECKPOINT_ROUNDS, CHECKPOINT_ROUNDS + 3:
        assert await versions._states.at(version) == states[version]
        blobs.pop(server.archive.closed(CHECKPOINT_ROUNDS).round.state_blob, None)


@alone
async def test_hospitals_that_score_in_turn_have_their_versions_made_once(server: Lone) -> None:
    server.reads(*OPENING)
    states, versions = [INITIAL], versions_of(server)
    for _ in range(CHECKPOINT_ROUNDS - 1):
        states.append(another_closes(server, states[-1]))
    with mock.patch.object(versions._states, "_remake", wraps=versions._states._remake) as remake:
        for hospital, version in [("early", 3), ("late", 14)] * 10 + [("early", 15)]:
            served = await versions.to_score_on(hospital, version)
            assert served == Served(version, version, MODEL.served(states[version]))
    assert remake.call_count == 15


@alone
async def test_a_version_that_was_lately_served_is_scored_on_as_it_is(server: Lone) -> None:
    server.reads(*OPENING)
    states, versions = [INITIAL], dataclasses.replace(versions_of(server), _has_epochs=True)
    await started(versions.run(lambda: None))
    for version in range(1, 5):
        states.append(another_closes(server, states[-1]))
        offer(versions, version, MODEL.served(states[-1]))
        await asyncio.sleep(0.1)
    with mock.patch.object(versions._states, "_remake", side_effect=AssertionError):
        assert await versions.to_score_on("any", 2) == Served(2, 2, MODEL.served(states[2]))


@alone
async def test_a_server_that_computes_another_version_than_the_log_has_stops(server: Lone) -> None:
    server.reads(*OPENING)
    another_closes(server, INITIAL, served_digest=DIGEST)
    with pytest.raises(FatalError, match="computes version 1 of the trunk differently"):
        await versions_of(server).served_at(1)


# The standby.


@alone
async def test_a_successor_is_not_blamed_while_it_makes_earlier_rounds_again(server: Lone) -> None:
    async def slowly(function, *args):
        await asyncio.sleep(2)
        return function(*args)

    server.reads(*OPENING)
    state = INITIAL
    for _ in range(CHECKPOINT_ROUNDS - 1):
        state = another_closes(server, state)
    server.reads(save(step(15), private_version=15))
    states = dataclasses.replace(states_of(server), _workers=mock.Mock(run=slowly))
    parts = server.archive, server.reader, server.peers, server.replicas
    sums = mock.Mock(total=lambda *_: asyncio.Event().wait())
    rounds = Rounds(1, *parts, versions_of(server), states, sums, UNCHECKED)
    await started(rounds.watch())
    await started(rounds.run())
    while CHECKPOINT_ROUNDS - 1 not in states._latest:
        assert rounds.keeps_up
        await asyncio.sleep(0.1)
    await asyncio.sleep(10)  # in which it only waits for the sum of its own round
    assert not rounds.keeps_up


@pytest.mark.parametrize(
    ("is_next", "weights_bytes", "versions_at_hand"),
    [(True, STANDBY_BYTES, 5), (True, STANDBY_BYTES // 2, 4), (True, 1, 0), (False, 1 << 40, 0)],
)
@alone
async def test_the_next_in_line_keeps_up_as_far_as_a_failover_needs(
    server: Lone, is_next, weights_bytes, versions_at_hand
) -> None:
    server.reads(*OPENING)
    made, states = [INITIAL], states_of(server)
    await started(states.stand_by(lambda: is_next, weights_bytes))
    for _ in range(5):
        made.append(another_closes(server, made[-1]))
        await asyncio.sleep(1)
    assert states._latest == (
        {versions_at_hand: made[versions_at_hand]} if versions_at_hand else {}
    )


@pytest.mark.parametrize("trouble", ["a sum is away", "a round is wrong"])
@alone
async def test_a_standby_outlives_a_round_that_it_cannot_make(server: Lone, trouble) -> None:
    server.reads(*OPENING)
    states = states_of(server)
    state = another_closes(server, INITIAL, DIGEST if "wrong" in trouble else None)
    if "away" in trouble:
        server.others[T1].blobs.clear()
    standing_by = await started(states.stand_by(lambda: True, STANDBY_BYTES), 5)
    assert not standing_by.done() and not states.at_hand(1) and 1 not in states._latest
    for _ in range(CHECKPOINT_ROUNDS):
        state = another_closes(server, state)
    await asyncio.sleep(5)
    assert states._latest == {CHECKPOINT_ROUNDS + 1: state}


# A large state, which is changed in place.


async def large_states_at(server: Lone, version: int) -> tuple[States, list[bytes]]:
    """The log then has three more rounds. Returns every version's state too."""
    server.reads(*OPENING)
    made, states = [INITIAL], states_of(server)
    states.state_bytes = 1 << 30
    for _ in range(version + 3):
        made.append(another_closes(server, made[-1]))
    await states.catch_up(version)
    return states, made


@alone
async def test_later_rounds_do_not_change_a_state_that_was_given_out(server: Lone) -> None:
    states, made = await large_states_at(server, 2)
    with mock.patch.object(states, "_remake", side_effect=AssertionError):
        given = await states.at(2)
    latest = states._latest[2]
    await states.catch_up(5)
    assert given == made[2] and latest == made[5]


@alone
async def test_a_copy_that_a_round_has_overtaken_is_not_used(server: Lone) -> None:
    async def copying_slowly(function, *args):
        await asyncio.sleep(1 if function == MODEL.set_aside else 0.001)
        return function(*args)

    states, made = await large_states_at(server, 2)
    states._workers = mock.Mock(run=copying_slowly)
    asking = await started(states.at(2), 0.1)
    await states.catch_up(5)
    assert await asking == made[2]


@pytest.mark.parametrize("error", [ModelError, NonFiniteError])
@alone
async def test_a_spoilt_state_is_made_again_once(server: Lone, error) -> None:
    def spoil(state, *_):
        state.reverse()
        raise error

    states, made = await large_states_at(server, 9)
    states._model = model = mock.Mock(wraps=MODEL, advance_in_place=spoil)
    await states.catch_up(12)
    assert states._latest == {12: made[12]} and model.advance.call_count == 12


# Snapshots.


@alone
async def test_a_part_is_proposed_only_once_its_trunk_is_on_two_disks(
    server: Lone,
) -> None:
    server.ledger.entries += encoded(Mark(0))
    await server.follows_the_ledger()
    [snapshot] = server.state.snapshots
    with noting_points() as reached:
        for name in T1, T2, T3, T4:
            server.others[name].is_down = True
        await started(filing(server), 3)
        assert not snapshot.trunk_blob and not reached
        server.others[T1].is_down, server.ledger.is_down = False, True
        await asyncio.sleep(3)
        server.ledger.is_down = False
        await asyncio.sleep(3)
    assert reached == ["trunk.part-recorded"]
    assert snapshot.trunk_blob == Blob("state", "0", digest(INITIAL))
    assert server.holders(snapshot.trunk_blob) == [T0, T1]
    await server.reader.propose(Mark(1))
    await asyncio.sleep(3)
    assert server.state.snapshots[1].trunk_blob


@alone
async def test_a_part_that_another_server_has_filed_holds_up_no_later_one(server: Lone) -> None:
    """Its history may then be pruned, and this server would wait for those sums for ever."""

    async def state_at(_: States, version: int) -> bytes:
        return INITIAL if server.state.snapshots[0].trunk_blob else await asyncio.Future()

    server.ledger.entries += encoded(Mark(0))
    await server.follows_the_ledger()
    with mock.patch.object(States, "at", state_at):
        await started(filing(server), 3)
        await server.reader.propose(Part(0, TRUNK, 0, digest(INITIAL)))
        await server.reader.propose(Mark(1))
        await asyncio.sleep(3)
    assert server.state.snapshots[1].trunk_blob


@alone
async def test_a_part_is_held_only_once_the_trunk_that_was_filed_is_on_the_disk(
    server: Lone,
) -> None:
    trunks = b"here", b"elsewhere", INITIAL, b"what it does not compute"
    server.reads(*OPENING, *(Mark(number) for number in range(4)))
    await server.parts.write(0, b"here")
    await server.parts.write(1, b"spoilt")
    server.others[T1].blobs[Blob("state", "0", digest(b"elsewhere"))] = b"elsewhere"
    snapshots = snapshots_of(server)
    holding = await started(snapshots.keep_holding())
    for number, trunk in enumerate(trunks):
        assert snapshots.held == number
        server.reads(Part(number, TRUNK, 0, digest(trunk)))
        await asyncio.sleep(1)
    assert [await server.parts.read(number) for number in range(4)] == [*trunks[:3], None]
    with pytest.raises(FatalError, match="trunk of snapshot 3 differently"):
        holding.result()


@alone
async def test_the_trunk_of_a_snapshot_is_served_after_its_version_is_pruned(server: Lone) -> None:
    server.reads(*OPENING, Mark(0), Part(0, TRUNK, 0, digest(b"filed")))
    server.others[T1].blobs[Blob("state", "0", digest(b"filed"))] = b"filed"
    versions = versions_of(server)
    versions.newest = Served(1, 1, MODEL.served(another_closes(server, INITIAL)))
    server.state.pruned = 1
    assert await versions.served_at(0) == Served(0, 0, MODEL.served(b"filed"))


# Memory.


async def most_at_once(server: Lone, work: Callable[[], Awaitable[object]]) -> int:
    """How many blobs are being fetched, when none can be had for the present."""
    fetching: list[Blob] = []

    async def never(blob: Blob, *_: object) -> None:
        fetching.append(blob)
        await asyncio.Future()

    with mock.patch.object(server.replicas, "fetch", never):
        await stop(await started(work(), 1))
    return len(fetching)


@alone
async def test_the_sums_of_a_large_trunk_hold_only_a_few_gradients_at_once(server: Lone) -> None:
    steps = [saved_at(f"lost-{n % 12}", n)[0] for n in range(96)]
    sums = sums_of(server)
    assert (
        0
        < await most_at_once(server, lambda: every(sums.total(steps, Side()) for _ in range(3)))
        <= 8
    )


@alone
async def test_further_buffers_take_subtotals_and_no_fetched_gradient(server: Lone) -> None:
    steps = [saved_at(f"lost-{n % 8}", n)[0] for n in range(64)]
    for further, subtotals in (0, 2), (4, 6):
        sums, turns = sums_of(server, further), list[asyncio.Event]()
        assert await most_at_once(server, lambda: sums.total(steps, Side())) == 1  # noqa: B023

        async def never(_: object, __: object, turn: asyncio.Event, ___: object) -> None:
            turns.append(turn)  # noqa: B023
            await asyncio.Future()

        with mock.patch.object(sums, "_subtotal", never):
            await stop(await started(sums.total(steps, Side()), 1))
        assert sum(turn.is_set() for turn in turns) == subtotals


@pytest.mark.parametrize(
    ("servers", "weights_mib", "versions", "further"),
    [
        (6, 90, NEWEST, 0),
        (7, 90, NEWEST, 1),
        (16, 90, NEWEST, 4),
        (64, 90, NEWEST, 4),
        (16, 6, NEWEST, 0),
        (16, 90, THIRD, 0),
    ],
)
def test_only_many_servers_with_a_large_trunk_have_them(
    servers, weights_mib, versions, further
) -> None:
    job = Job(studies=(32,), trunk_servers=servers, versions=versions)
    assert further_subtotals(job, weights_mib << 20) == further


@alone
async def test_a_large_sum_has_its_pages_before_its_subtotals_have_come(server: Lone) -> None:
    sums, gradient = (
        sums_of(server),
        bytes(pack({"w": np.ones(SMALL_BYTES, np.float32)}, private_memory)),
    )
    sums._model, steps = mock.Mock(add=add_up), [saved_at("lost-0", 0)[0]]
    with mock.patch.object(shared_memory, "allocate", wraps=shared_memory.allocate) as allocate:

        async def subtotal(*_: object) -> bytes:
            await asyncio.sleep(1)
            early.append(allocate.call_count)
            return gradient

        with mock.patch.object(sums, "_subtotal", subtotal):
            early: list[int] = []
            first, second = [await sums.total(steps, Side()) for _ in range(2)]
    assert early == [0, 2] and allocate.call_count == 2
    assert first.data == second.data == gradient and first.data.obj is not second.data.obj


@alone
async def test_old_versions_are_made_one_at_a_time_however_many_hospitals_ask(server: Lone) -> None:
    server.reads(*OPENING)
    another_closes(server, another_closes(server, INITIAL))
    versions = versions_of(server)
    assert await most_at_once(server, lambda: every(versions.served_at(1) for _ in range(40))) == 1
    asking = (versions.prepare(1, is_to_score_on=bool(n % 2)) for n in range(40))
    assert await most_at_once(server, lambda: every(asking)) == 1


@alone
async def test_passes_whose_versions_were_pushed_out_do_not_queue_with_their_memory(
    server: Lone,
) -> None:
    """Steps would find no room until each of those versions had been made again."""
    server.reads(*OPENING)
    states, versions, fetch = [INITIAL], versions_of(server), server.replicas.fetch
    for _ in range(12):
        states.append(another_closes(server, states[-1]))
    admission, can_fetch = (
        Admission(Budget(12, 1, 1), 1, 10.0, idle_server, lanes=Lanes(mock.Mock())),
        asyncio.Event(),
    )
    other = mock.Mock()
    computing = Computing(other, admission, versions, other, other, other, None, other)
    parts = admission, versions, other, other, mock.MagicMock(), mock.AsyncMock(), other
    passes = Passes(T0, server.archive, other, *parts, computing, None)
    computing._pass_again = computing._infer = computed = mock.AsyncMock()
    passes._require_caught_up = versions.prepare = mock.AsyncMock()  # and so none is at hand

    async def slowly(blob: Blob) -> bytes | None:
        await can_fetch.wait()
        return await fetch(blob)

    asking = (
        passes.recompute(mock.Mock(peer=f"site-{n}", silent_s=float), Recompute(n, 1, n > 6))
        for n in range(1, 13)
    )
    with mock.patch.object(server.replicas, "fetch", slowly):
        all_of_them = await started(every(asking), 1)
        assert admission.budget.held_bytes == 1
        can_fetch.set()
        await all_of_them
    assert [call.args[1].version for call in computed.await_args_list] == list(range(1, 13))


@alone
async def test_an_old_version_that_hangs_makes_way_and_a_slow_one_is_made(server: Lone) -> None:
    server.reads(*OPENING)
    first = another_closes(server, INITIAL)
    another_closes(server, first)
    versions, fetch = versions_of(server), server.replicas.fetch

    async def slowly(blob: Blob) -> bytes | None:
        await asyncio.sleep(1.5 * REMAKE_S)
        return await fetch(blob)

    with mock.patch.object(server.replicas, "fetch", slowly):
        with pytest.raises(DeclinedError, match="not-ready"):
            await versions.served_at(1)
        assert await versions.served_at(1) == Served(1, 1, MODEL.served(first))


@alone
async def test_a_sum_that_cannot_be_had_keeps_no_other_old_version_waiting(server: Lone) -> None:
    server.reads(*OPENING)
    first = another_closes(server, INITIAL)
    second = another_closes(server, first)
    another_closes(server, second)
    versions, blobs = versions_of(server), server.others[T1].blobs
    del blobs[away := server.archive.closed(2).round.sum_blob]
    stuck = await started(every([versions.prepare(2, True), versions.served_at(2)]), 0.1)
    versions._states._older.clear()  # as the versions of other hospitals would
    assert (await started(every([versions.prepare(1, True), versions.served_at(1)]), 1)).done()
    with pytest.raises(DeclinedError, match="not-ready"):
        await stuck
    stuck = await started(versions.served_at(2), 1)
    blobs[away] = TOTAL
    assert await stuck == Served(2, 2, MODEL.served(second))


@pytest.mark.parametrize("is_full", [False, True])
@alone
async def test_no_old_version_is_kept_in_memory_for_want_of_disk(server: Lone, is_full, tmp_path):
    made, versions = [], versions_of(server)

    async def set_aside(_: bytes) -> memoryview:
        buffer = shared_memory.allocate_aside(str(tmp_path), SMALL_BYTES + 1)
        made.append(weakref.ref(buffer.obj))
        return buffer

    versions._states.set_aside = set_aside
    reserve = mock.Mock(side_effect=OSError if is_full else os.ftruncate)
    with mock.patch.object(shared_memory, "_reserve", reserve):
        await started(versions._keep_the_late())
        for hospital in "ABC":
            await versions.to_score_on(hospital, 0)
    assert [each() is None for each in made] == [is_full] * 4
