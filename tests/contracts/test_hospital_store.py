"""Damage to one of a hospital's records costs no other."""

import asyncio
import contextlib
from pathlib import Path
from unittest import mock

import psutil
import pytest

from splitledger.errors import StartAgainError
from splitledger.hospital import keeping
from splitledger.hospital.keeping import records_of
from splitledger.hospital.store import CHECKPOINT_FACTS, Store
from splitledger.protocol.entries import Score
from splitledger.protocol.ports import DamagedError
from splitledger.protocol.steps import StepId
from splitledger.storage import records as storage
from splitledger.system.concurrency import Waits
from tests.contracts.benches import Bench, on_both


def store_on(bench: Bench) -> Store:
    job, model = mock.Mock(steps_of=lambda _: 9), mock.Mock(initial_state=lambda: b"seed")
    return Store("hospital-0", "run", job, model, b"secret", bench.records())


@on_both
async def test_a_damaged_gradient_is_only_missing(bench: Bench) -> None:
    store, steps = store_on(bench), [StepId("hospital-0", 0, sequence) for sequence in range(2)]
    for step in steps:
        await store.record(step, b"gradient")
    bench.garble_record("gradients", 0)
    own = store.digest(b"gradient")
    saves = [mock.Mock(step=mock.Mock(id=step), private_digest=own) for step in steps]
    assert [store.gradient(save) for save in saves] == [None, b"gradient"]


@on_both
async def test_going_back_for_a_snapshot_leaves_the_checkpoint(bench: Bench) -> None:
    store = store_on(bench)
    for snapshot, state in (0, b"first"), (1, b"second"), (None, b"present"):
        store.state.states = [state]
        await store.checkpoint(snapshot)
    bench.garble_record("snapshots", 1)
    with store.rewound(2):
        assert store.state.states == [b"first"]
        await store.checkpoint(1)
    assert store.state.states == store_on(bench).state.states == [b"present"]


def save_of(store: Store, step: StepId, gradient: bytes) -> mock.Mock:
    return mock.Mock(step=mock.Mock(id=step), private_digest=store.digest(gradient))


@on_both
async def test_only_the_very_gradient_that_was_saved_is_found(bench: Bench) -> None:
    store, step = store_on(bench), StepId("hospital-0", 1, 0)
    await store.record(step, b"gradient")
    assert store.gradient(save_of(store, step, b"another")) is None


@on_both
async def test_a_checkpoint_drops_the_gradients_of_decided_steps_and_no_others(
    bench: Bench,
) -> None:
    store, steps = store_on(bench), [StepId("hospital-0", *at) for at in [(1, 9), (2, 0), (2, 1)]]

    def kept() -> list[bool]:
        return [bool(store.gradient(save_of(store, step, b"gradient"))) for step in steps]

    for step in steps:
        await store.record(step, b"gradient")
    with store.rewound(0):
        store.state.incarnation = 3
        await store.checkpoint(0)
    assert kept() == [True, True, True]
    store.state.incarnation, store.state.sequence = 2, 1
    await store.checkpoint()
    assert kept() == [False, False, True]


@on_both
async def test_a_checkpoint_is_due_every_so_many_facts_but_not_while_rewound(bench: Bench) -> None:
    def is_due_at(heard: int) -> bool:
        store.state.heard = heard
        return store.is_checkpoint_due

    store = store_on(bench)
    assert is_due_at(CHECKPOINT_FACTS)
    await store.checkpoint()
    assert not store.is_checkpoint_due
    with store.rewound(0):
        assert not is_due_at(CHECKPOINT_FACTS)
        await store.checkpoint(0)
        store.state.heard = 1
        await store.checkpoint(1)
    assert [is_due_at(2 * CHECKPOINT_FACTS + more) for more in (-1, 0)] == [False, True]


@on_both
async def test_it_knows_which_snapshot_it_wrote_last(bench: Bench) -> None:
    store = store_on(bench)
    assert store.last_snapshot == -1
    await store.checkpoint(3)
    await store.checkpoint()
    assert store.last_snapshot == 3
    with store.rewound(3):
        assert store.last_snapshot == -1


@on_both
async def test_only_a_checkpoint_of_the_present_counts_for_the_mirror(bench: Bench) -> None:
    store = store_on(bench)
    assert (store.checkpointed_steps, store.most_heard, store.is_checkpoint_wanted) == (0, 0, False)
    store.state.batches.add(0)
    store.state.heard, store.is_checkpoint_wanted = 1, True
    with store.rewound(0):
        await store.checkpoint(0)
    store.state.heard += 1
    assert store.is_checkpoint_due
    await store.checkpoint()
    assert (store.checkpointed_steps, store.is_checkpoint_wanted) == (1, False)


@on_both
async def test_the_first_score_of_a_turn_stands_also_after_a_restart(bench: Bench) -> None:
    first, second = Score("hospital-0", 1, 500), Score("hospital-0", 1, 600)
    for turn, score, stands in (1, first, first), (1, second, first), (2, second, second):
        assert await store_on(bench).first_score(turn, score) == stands


@on_both
async def test_a_first_score_that_cannot_be_read_is_not_taken_for_none(bench: Bench) -> None:
    store, first = store_on(bench), Score("hospital-0", 1, 500)
    await store.first_score(0, first)
    bench.garble_record("scores", 0)
    with pytest.raises(DamagedError):
        await store.first_score(0, Score("hospital-0", 1, 600))


def test_finding_a_gradient_reads_no_snapshot(tmp_path: Path) -> None:
    async def find() -> None:
        with contextlib.closing(storage.SqliteRecords(tmp_path, Waits())) as records:
            await records.write([("snapshots", number, bytes(1 << 20)) for number in range(20)])
            await records.write([("gradients", 0, b"gradient")])
            before = psutil.Process().io_counters().read_chars
            assert records.read("gradients", 0) == b"gradient"
            assert psutil.Process().io_counters().read_chars - before < 1 << 19

    asyncio.run(find())


@pytest.mark.parametrize("trains_on", [False, True])
def test_a_restart_checks_many_snapshots_only_later(tmp_path, monkeypatch, trains_on) -> None:
    async def restart() -> None:
        config = mock.Mock(state=str(tmp_path), credentials=str(tmp_path), run="run")
        config.name = "hospital-0"
        async with records_of(config, Waits()) as records:
            await records.write([("snapshots", n, b"weights %d." % n) for n in range(100)])
        path = storage.records_path(tmp_path)
        path.write_bytes(path.read_bytes().replace(b"weights 3.", b"weightz 3."))
        async with records_of(config, Waits(), is_urgent=True) as records:
            started.append(records)
            if trains_on:
                await keeping.keep_checking(records)

    started = []
    monkeypatch.setattr(keeping, "_FIRST_CHECK_S", 0)
    with pytest.raises(DamagedError):
        asyncio.run(restart())
    assert started


def test_no_loop_of_restarts_can_put_the_check_off_for_ever(tmp_path) -> None:
    async def restart() -> None:
        config = mock.Mock(state=str(tmp_path), credentials=str(tmp_path), run="run")
        config.name = "hospital-0"
        async with records_of(config, Waits()) as records:
            await records.write([("snapshots", n, b"weights") for n in range(100)])
        path = storage.records_path(tmp_path)
        path.write_bytes(b"snapwhots".join(path.read_bytes().rsplit(b"snapshots", 1)))
        async with records_of(config, Waits(), is_urgent=True):
            raise ExceptionGroup("", [StartAgainError("its mirror has given that record back")])

    with pytest.raises(DamagedError):
        asyncio.run(restart())


def test_records_are_checked_again_after_the_wait_for_the_log(tmp_path, monkeypatch) -> None:
    calls = mock.AsyncMock(mend_history=mock.Mock(), ask_the_log=mock.AsyncMock(return_value=[]))
    for name in "mend_history", "mend_with_mirror", "ask_the_log":
        monkeypatch.setattr(keeping, name, getattr(calls, name))
    asyncio.run(keeping.keep_unfinished(mock.Mock(credentials=str(tmp_path)), asks=True))
    assert [call[0] for call in calls.mock_calls][-2:] == ["ask_the_log", "mend_with_mirror"]
