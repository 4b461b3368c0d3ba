"""A large server's passes, which other processes compute."""

import os
import signal
from collections.abc import Iterator

import numpy as np
import psutil
import pytest

from splitledger.config.job import Job
from splitledger.config.network import NetworkChoice
from splitledger.learning.network.building import network_of
from splitledger.learning.trunk import Trunk
from splitledger.protocol.models import ModelError, NonFiniteError
from splitledger.trunk.forks import ForkedTrunk
from tests.clusters import wait_until

JOB = Job(studies=(32,))


@pytest.fixture
def forks() -> Iterator[tuple[ForkedTrunk, list[psutil.Process]]]:
    others = set(psutil.Process().children())
    trunk = ForkedTrunk(JOB, None, forks=2)
    [nursery] = set(psutil.Process().children()) - others
    wait_until(lambda: len(nursery.children()) == 2)
    yield trunk, nursery.children()
    nursery.kill()
    nursery.wait()


def floats(size_bytes: int, seed: int) -> memoryview:
    return np.random.default_rng(seed).random(size_bytes // 4, np.float32).data.cast("B")


def side_by_side(trunk: Trunk, count: int) -> list[tuple[bytes, bytes, bytes, float]]:
    """On two versions by turns. All go forward, then backward, and only then is any result read."""
    first = trunk.served(trunk.initial_state())
    versions = first, first[:-4] + np.float32(0.5).tobytes()
    passes = [
        trunk.forward(versions[seed % 3 % 2], floats(2 * trunk.cut.activation_bytes, seed))
        for seed in range(count)
    ]
    results = [
        (each.features, *each.backward(floats(len(each.features), 0)), each.gradient_norm)
        for each in reversed(passes)
    ]
    del passes
    trunk.forward(first, floats(2 * trunk.cut.activation_bytes, count))
    return [(features, bytes(view), *rest) for features, view, *rest in results]


def test_they_give_the_same_bits_as_threads_also_when_the_slots_run_out(forks) -> None:
    assert side_by_side(forks[0], 11) == side_by_side(Trunk(JOB), 11)


def test_a_sparse_gradient_is_as_short_from_a_fork_as_from_a_thread() -> None:
    job, others = (
        Job(studies=(2,), network=NetworkChoice(cut="sparse")),
        psutil.Process().children(),
    )
    trunks, network = [ForkedTrunk(job, None, forks=1), Trunk(job)], network_of(job)
    [nursery] = set(psutil.Process().children()) - set(others)
    sent = network.wire.pack(network.bottom.infer(network.bottom.initial, network.made_up_scans(2)))
    passes = [each.forward(each.served(each.initial_state()), sent) for each in trunks]
    forked, own = (each.backward(each.features) for each in passes)
    nursery.kill()
    nursery.wait()
    assert forked == own and len(own[0]) < len(sent)


def test_a_pass_that_fails_or_is_dropped_leaves_its_slot_and_a_lost_fork_is_told(forks) -> None:
    trunk, processes = forks
    served, size_bytes = trunk.served(trunk.initial_state()), trunk.cut.activation_bytes
    for seed in range(10):
        trunk.forward(served, floats(size_bytes, seed))
        with pytest.raises(NonFiniteError, match="activations"):
            trunk.forward(served, memoryview(bytearray(b"\xff" * size_bytes)))
    held = trunk.forward(served, floats(size_bytes, 0))
    for process in processes:
        os.kill(process.pid, signal.SIGKILL)
    with pytest.raises(ModelError, match="is lost"):  # without a slot it would not have been asked
        held.backward(floats(len(held.features), 0))


def test_a_killed_fork_fails_only_its_own_pass_and_its_successor_has_the_same_bits(forks) -> None:
    trunk, processes = forks
    served, size_bytes = trunk.served(trunk.initial_state()), trunk.cut.activation_bytes
    held = [trunk.forward(served, floats(size_bytes, seed)) for seed in range(2)]  # one in each
    processes[0].kill()
    failures = 0
    for each in held:
        try:
            each.backward(floats(len(each.features), 0))
        except ModelError:
            failures += 1
    assert failures == 1
    assert side_by_side(trunk, 6) == side_by_side(Trunk(JOB), 6)
    assert len(processes[1].parent().children()) == 2
