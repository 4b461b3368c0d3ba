"""Damage to one of a hospital's records costs no other."""

from unittest import mock

from splitledger.hospital.store import Store
from splitledger.protocol.steps import StepId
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
    bench.garble_record("markers", 1)
    with store.rewound(2):
        assert store.state.states == [b"first"]
        await store.checkpoint(1)
    assert store.state.states == store_on(bench).state.states == [b"present"]
