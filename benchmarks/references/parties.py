"""The two ends of a step on another framework, which has only to carry the bytes between them.

The arithmetic is splitledger's own. Each hospital keeps to one server, and each server trains a
trunk of its own, so no weights or trunk gradients travel and nothing is written to a disk.

The allocator is set as splitledger's is. Words, for any of them: `free` lets PyTorch choose its
kernels, `crowded` lets every pass compute as soon as it can, and `turns` lets only two of a
hospital's steps upload at once, which keeps them from going in lockstep on a long link.
"""

import itertools
import os
import sys
import threading
from collections.abc import Callable, Generator
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait
from pathlib import Path

from splitledger.learning import numerics
from splitledger.system.allocator import keep_heap_small

numerics.pin()  # before torch is imported
keep_heap_small()  # as a node of splitledger does
if "free" in sys.argv:
    for variable in ("ONEDNN_MAX_CPU_ISA", "ATEN_CPU_CAPABILITY", "MKL_CBWR"):
        del os.environ[variable]

# ruff: noqa: E402
from benchmarks.references import History
from splitledger.config.job import Job
from splitledger.config.node import NodeConfig
from splitledger.data.opening import open_hospital
from splitledger.identity.credentials import Credentials
from splitledger.learning.trunk import Trunk
from splitledger.protocol.models import Buffer, RoundFacts, TrunkPass

CUT_BYTES = 16 << 20


def hospitals_of(job: Job, server: str) -> list[str]:
    return job.hospitals[job.servers.index(server) :: job.trunk_servers]


def server_of(job: Job, hospital: str) -> str:
    return job.servers[job.hospitals.index(hospital) % job.trunk_servers]


def side_by_side(count: int, work: Callable[[int], object]) -> None:
    """Runs without end, or raises what the first thread to fail has raised."""
    threads = ThreadPoolExecutor(count, "lanes")
    lanes = [threads.submit(work, lane) for lane in range(count)]
    for lane in wait(lanes, return_when=FIRST_EXCEPTION).done:
        lane.result()


def _processors(config: NodeConfig) -> threading.Semaphore:
    """As many passes at once as a node of splitledger computes."""
    return threading.Semaphore(1000 if "crowded" in sys.argv else config.threads)


class Hospital:
    def __init__(self, config: NodeConfig, job: Job) -> None:
        secret = Credentials(Path(config.credentials)).secret()
        self._model = open_hospital(job, config.name, secret)
        self._state = self._model.initial_state()
        self._computing = _processors(config)
        self._batches = itertools.count()
        self._history = History(Path(config.history))
        self._updating = threading.Lock()
        self._uplink = threading.Semaphore(2 if "turns" in sys.argv else job.in_flight)

    def lane(self) -> Generator[Buffer, Buffer, None]:
        """One step after another. It yields what goes to the server, and is sent the answer."""
        while True:
            with self._computing:
                own = self._model.begin(self._state, next(self._batches))
            with self._uplink:
                features = yield own.activations
            activation_gradient = yield own.turn(features)
            assert len(activation_gradient) == CUT_BYTES
            with self._computing:
                gradient = own.finish(activation_gradient)
            with self._updating:
                self._state = self._model.apply(self._state, gradient, 0.0)
                self._history.saved(own.loss)
            del own, activation_gradient

    def train(self, ask: Callable[[Buffer], Buffer]) -> None:
        lane = self.lane()
        request = next(lane)
        while True:
            request = lane.send(ask(request))


class Server:
    def __init__(self, config: NodeConfig, job: Job) -> None:
        self._computing = _processors(config)
        self._model = Trunk(job)
        self._trunk = Rounds(self._model, job)
        self._passes: dict[str, TrunkPass] = {}
        self._updating = threading.Lock()

    def answer(self, lane: str, request: Buffer) -> Buffer:
        """A lane's requests go forward and backward by turns."""
        if (trunk_pass := self._passes.pop(lane, None)) is None:
            assert len(request) == CUT_BYTES
            with self._computing:
                self._passes[lane] = self._model.forward(self._trunk.served, request)
            return self._passes[lane].features
        with self._computing:
            activation_gradient, gradient = trunk_pass.backward(request)
        with self._updating:
            self._trunk.add([(1, gradient)])
        return activation_gradient


class Rounds:
    """A trunk that takes a step of its optimiser for each round of gradients."""

    def __init__(self, model: Trunk, job: Job) -> None:
        self._model, self._round_steps = model, job.round_steps
        self._state = model.initial_state()
        self._total: bytes | None = None
        self._steps = 0
        self.version, self.served = 0, model.served(self._state)

    def add(self, sums: list[tuple[int, bytes]]) -> None:
        """Each is the sum of the gradients of so many steps."""
        self._total = self._model.add(self._total, [(1.0, each) for _, each in sums])
        self._steps += sum(steps for steps, _ in sums)
        if self._steps >= self._round_steps:
            facts = RoundFacts(self.version + 1, self._steps, self._steps, 0.0, 0.0)
            self._state = self._model.advance(self._state, self._total, facts)
            self.served = self._model.served(self._state)
            self._total, self._steps, self.version = None, 0, facts.number
