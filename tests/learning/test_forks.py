"""A server's trunk, which other processes compute."""

import asyncio
import contextlib
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import psutil
import pytest
from torch import Tensor, nn

from splitledger import Setting, SplitNetwork
from splitledger.config.job import Job
from splitledger.config.network import NetworkChoice
from splitledger.config.numerics import Numerics
from splitledger.errors import is_passing
from splitledger.learning.network.building import network_of
from splitledger.learning.trunk import Trunk
from splitledger.node.process import ThreadWorkers
from splitledger.protocol.models import ModelError, NonFiniteError, RoundFacts, TrunkModel
from splitledger.protocol.steps import digest
from splitledger.system.buffers import aligned_buffer
from splitledger.system.concurrency import race
from splitledger.trunk.calls import AwaitedWorkers
from splitledger.trunk.forks import ForkedTrunk
from tests.clusters import wait_until

JOB = Job(studies=(32,))


@contextlib.contextmanager
def forked(job: Job) -> Iterator[tuple[ForkedTrunk, psutil.Process]]:
    others = set(psutil.Process().children())
    with contextlib.closing(ForkedTrunk(job)) as trunk:
        [fork_server] = set(psutil.Process().children()) - others
        yield trunk, fork_server


@pytest.fixture
def forks() -> Iterator[tuple[ForkedTrunk, psutil.Process]]:
    with forked(JOB) as made:
        yield made


def floats(size_bytes: int, seed: int) -> memoryview:
    return np.random.default_rng(seed).random(size_bytes // 4, np.float32).data.cast("B")


def side_by_side(trunk: TrunkModel, count: int) -> list[tuple[bytes, bytes, bytes, float]]:
    """On two versions by turns. All go forward, then backward, and only then is any result read."""
    first = trunk.served(trunk.initial_state())
    versions = first, trunk.shared(bytes(first[:-4]) + np.float32(0.5).tobytes())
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


def test_passes_scoring_and_rounds_have_the_same_bits_as_in_one_process(forks) -> None:
    def everything(trunk: TrunkModel) -> list[object]:
        passes = side_by_side(trunk, 11) + side_by_side(trunk, 5)
        total = trunk.add(None, [(0.5, gradient) for _, _, gradient, _ in passes])
        state = trunk.advance(trunk.initial_state(), total, RoundFacts(1, 16, 8.0, 3.0, 0.5))
        scored = trunk.infer(trunk.served(state), floats(trunk.cut.activation_bytes, 0))
        return [passes, state, scored]

    assert everything(forks[0]) == everything(Trunk(JOB))


def test_a_sparse_gradient_is_as_short_from_a_fork_as_from_a_thread() -> None:
    job = Job(studies=(2,), network=NetworkChoice(cut="sparse"))
    network = network_of(job)
    sent = network.wire.pack(network.bottom.infer(network.bottom.initial, network.made_up_scans(2)))
    with forked(job) as (trunk, _):
        passes = [
            each.forward(each.served(each.initial_state()), sent) for each in (trunk, Trunk(job))
        ]
        theirs, own = (each.backward(each.features) for each in passes)
    assert theirs == own and len(own[0]) < len(sent)


def test_a_pass_that_fails_or_is_dropped_leaves_its_fork_for_the_next(forks) -> None:
    trunk, fork_server = forks
    served, size_bytes = trunk.served(trunk.initial_state()), trunk.cut.activation_bytes
    for seed in range(10):
        trunk.room(size_bytes)
        trunk.forward(served, floats(size_bytes, seed))
        with pytest.raises(NonFiniteError, match="activations"):
            trunk.forward(served, memoryview(bytearray(b"\xff" * size_bytes)))
    assert len(fork_server.children()) == 1


def test_a_killed_fork_fails_only_its_own_pass_and_its_successor_has_the_same_bits(forks) -> None:
    trunk, fork_server = forks
    served, size_bytes = trunk.served(trunk.initial_state()), trunk.cut.activation_bytes
    held = [trunk.forward(served, floats(size_bytes, seed)) for seed in range(6)]
    fork_server.children()[0].kill()
    failures = []
    while held:
        try:
            held.pop().backward(floats(trunk.cut.feature_bytes, 0))
        except ModelError as error:
            failures.append(str(error))
    assert len(failures) == 1
    assert "was lost" in failures[0]
    assert side_by_side(trunk, 6) == side_by_side(Trunk(JOB), 6)
    assert len(fork_server.children()) == 6  # as a gradient that is yet to be sent keeps no fork


def test_a_gradient_in_shared_memory_stays_as_it_is_while_later_passes_run(forks) -> None:
    trunk, workers = forks[0], AwaitedWorkers(2)
    served, pulled = trunk.served(trunk.initial_state()), floats(trunk.cut.feature_bytes, 0)

    async def gradient_of(seed: int) -> tuple[memoryview, bytes]:
        begun = await workers.run(trunk.forward, served, floats(trunk.cut.activation_bytes, seed))
        return (await workers.run(begun.finish, pulled))[1:]

    async def in_turn() -> list[tuple[memoryview, bytes]]:
        return [await gradient_of(seed) for seed in range(3)]

    for seed, (gradient, named) in enumerate(asyncio.run(in_turn())):
        begun = Trunk(JOB).forward(served, floats(trunk.cut.activation_bytes, seed))
        assert gradient == begun.backward(pulled)[1] and digest(gradient) == named


def test_a_pass_that_gives_up_its_fork_has_the_same_bits_in_another(forks) -> None:
    trunk, fork_server = forks
    served, sent = trunk.served(trunk.initial_state()), floats(2 * trunk.cut.activation_bytes, 0)
    room = trunk.room(len(sent))
    room[:] = sent
    features = trunk.forward(served, room).features
    usurper = trunk.forward(served, floats(len(sent), 1))
    again = trunk.forward(served, room)
    usurper.backward(features)
    assert again.backward(features) == Trunk(JOB).forward(served, sent).backward(features)
    assert len(fork_server.children()) == 2


class Damping(nn.Module):
    """Writes to its input, but only for values that the made-up scans never cause."""

    def forward(self, inputs: Tensor) -> Tensor:
        return inputs.mul_(0.5) if inputs.max() > 10 else inputs


def damping(setting: Setting) -> SplitNetwork:
    trunk, head = nn.Sequential(Damping(), nn.Flatten()), nn.Linear(16, setting.findings)
    return SplitNetwork(bottom=nn.Conv2d(1, 4, 2, 2), trunk=trunk, head=head, input_shape=(1, 4, 4))


def test_a_pass_of_the_one_model_leaves_its_activations_for_a_repeat() -> None:
    network = NetworkChoice(build=f"{__name__}:damping", cut="float32", one_model=True)
    trunk = Trunk(Job(studies=(32,), network=network))
    served, room = trunk.served(trunk.initial_state()), aligned_buffer(trunk.cut.activation_bytes)
    np.frombuffer(room, np.float32).fill(100)
    first, again = (trunk.forward(served, room, may_overwrite=True) for _ in range(2))
    assert first.features == again.features


def test_idle_forks_and_idle_rooms_make_way_for_each_other(forks) -> None:
    trunk, fork_server = forks
    trunk.limit_bytes, size_bytes = 2 * trunk.held_bytes(1), trunk.cut.activation_bytes
    served = trunk.served(trunk.initial_state())
    for _ in range(2):
        passes = [trunk.forward(served, floats(size_bytes, seed)) for seed in range(2)]
        assert len(fork_server.children()) == len(trunk._rooms) == 2
        passes.clear()
        rooms = [trunk.room(size_bytes) for _ in range(4)]
        wait_until(lambda: len(fork_server.children()) == 1)
        rooms.clear()


def test_a_suspended_fork_does_not_stop_the_event_loop_however_much_it_is_sent(forks) -> None:
    trunk, fork_server = forks
    served = bytes(trunk.served(trunk.initial_state()))  # which goes through the socket
    activations = floats(trunk.cut.activation_bytes, 0)
    features = trunk.infer(served, activations)
    fork_server.children()[0].suspend()
    with pytest.raises(ModelError, match="has been killed"):
        asyncio.run(AwaitedWorkers(1).run(trunk.infer, served, activations))
    assert trunk.infer(served, activations) == features


HANGING = """
import os, time
from torch import nn
from splitledger import SplitNetwork


class Trunk(nn.Linear):
    def forward(self, x):
        if os.path.exists(__file__ + ".hang"):
            os.rename(__file__ + ".hang", __file__ + ".hung")
            time.sleep(3600)
        return super().forward(x)


def build(setting):
    bottom = nn.Sequential(nn.Flatten(), nn.Linear(16, 4))
    head = nn.Linear(4, setting.findings)
    return SplitNetwork(bottom=bottom, trunk=Trunk(4, 4), head=head, input_shape=(1, 4, 4))
"""


@pytest.mark.parametrize("is_awaited", [True, False])
def test_a_fork_that_hangs_is_ended_once_its_pass_is_given_up(
    tmp_path: Path, is_awaited: bool
) -> None:
    (tmp_path / "hanging.py").write_text(HANGING)
    job = Job(studies=(2,), network=NetworkChoice(build="hanging:build", path=str(tmp_path)))

    async def give_up(trunk: ForkedTrunk, fork_server: psutil.Process) -> None:
        served, size_bytes = trunk.served(trunk.initial_state()), trunk.cut.activation_bytes
        workers = AwaitedWorkers(1) if is_awaited else ThreadWorkers(1, "passes")
        activations = floats(size_bytes, 0)
        (tmp_path / "hanging.py.hang").touch()
        hung = asyncio.create_task(workers.run(trunk.infer, served, activations))
        while not (tmp_path / "hanging.py.hung").exists():
            await asyncio.sleep(0.05)
        [fork] = fork_server.children()
        hung.cancel()
        if not (await asyncio.wait([hung], timeout=60))[0]:
            fork.kill()
            pytest.fail("the pass keeps its thread")
        assert await workers.run(trunk.infer, served, activations)
        while fork.is_running():
            await asyncio.sleep(0.05)

    with forked(job) as (trunk, fork_server):
        asyncio.run(race(give_up(trunk, fork_server), trunk.end_with_the_fork_server()))


def test_a_fork_that_is_killed_during_the_fingerprint_is_outlasted(monkeypatch) -> None:
    def killed(trunk: ForkedTrunk, work: str) -> object:
        fork = make(trunk, work)
        wait_until(fork_server.children)
        fork_server.children()[0].kill()
        return fork

    make = ForkedTrunk._fork
    monkeypatch.setattr(ForkedTrunk, "_fork", killed)
    job = Job(studies=(32,), batch_size=2, numerics=Numerics(threads_a_pass=2))
    with forked(job) as (trunk, fork_server), pytest.raises((ModelError, MemoryError)) as raised:
        trunk.terms()
    assert is_passing(raised.value)
