"""No input, and no exception in a user's network, ends a server. This file is also the network."""

import asyncio
import contextlib
import sys
from collections.abc import AsyncIterator, Awaitable, Callable
from functools import partial
from pathlib import Path

import pytest
import torch
from torch import nn

from splitledger import Setting, SplitNetwork
from splitledger.cluster.machine import free_address
from splitledger.config.job import Job
from splitledger.config.network import NetworkChoice
from splitledger.errors import BadInputError, FatalError
from splitledger.identity.authorities import Authorities
from splitledger.learning.network.check import check_network
from splitledger.learning.trunk import Trunk
from splitledger.node.process import ThreadWorkers
from splitledger.protocol.entries import Begin, Retire, encode
from splitledger.protocol.messages import (
    Activations,
    Done,
    Features,
    Grant,
    Inspect,
    Recompute,
    Status,
    Store,
)
from splitledger.protocol.models import ModelError, RoundFacts
from splitledger.protocol.ports import DamagedError, DeclinedError, LinkError
from splitledger.protocol.steps import Blob, digest
from splitledger.storage.blobs import BlobFiles, BlobStore
from splitledger.storage.files import PartFiles
from splitledger.system.concurrency import Waits, race
from splitledger.transport.network import TlsNetwork
from splitledger.trunk.keeper import ServerPorts
from splitledger.trunk.server import TrunkServer
from tests.boundary.scene import Scene, play
from tests.fuzzing.frames import Desk, ListLedger
from tests.simulation.model import TrunkHashes

SERVER = "trunk-0"
JOB = Job(
    studies=(64, 64), lease_s=10, trunk_servers=1, network=NetworkChoice(build=f"{__name__}:build")
)
failures_left = {"optimiser": 0}


class Touchy(nn.Module):
    def forward(self, features: torch.Tensor) -> torch.Tensor:
        if len(features) == 5:
            sys.exit("five")
        if len(features) == 6:
            raise StopIteration
        if len(features) == 7:
            raise ValueError("seven")
        return features


def optimiser(weights: list[torch.Tensor]) -> torch.optim.Optimizer:
    if failures_left["optimiser"]:
        failures_left["optimiser"] -= 1
        raise MemoryError
    return torch.optim.SGD(weights, lr=0.1)


def build(setting: Setting) -> SplitNetwork:
    return SplitNetwork(
        bottom=nn.Conv2d(1, 2, 4, stride=4),
        trunk=nn.Sequential(nn.Flatten(), nn.Linear(32, 4), nn.BatchNorm1d(4), Touchy()),
        head=nn.Linear(4, setting.findings),
        input_shape=(1, 16, 16),
        optimisers={"trunk": optimiser},
    )


class Bench:
    def __init__(self, folder: Path) -> None:
        self.model, self.ledger = Trunk(JOB), ListLedger()
        self._folder, self._authorities = folder, Authorities.found(folder / "authorities")
        self._address = free_address()
        disk = Desk(), BlobStore(BlobFiles(folder)), PartFiles(folder, Waits())
        network, workers = self._network(SERVER, self._address), ThreadWorkers(1, "passes")
        ports = ServerPorts(network, self.ledger, *disk, workers, workers, Waits())
        self.server = TrunkServer(SERVER, "run", JOB, Begin("job", "any"), self.model, 2, ports)

    @contextlib.asynccontextmanager
    async def dial(self, name: str) -> AsyncIterator:
        with contextlib.closing(self._network(name)) as network:
            async with network.dial(SERVER) as channel:
                yield channel

    async def recompute(self, studies: int) -> None:
        async with self.dial("hospital-1") as channel:
            await channel.send(Recompute(0, studies, backward=True))
            await channel.receive(Grant)
            await channel.send(Activations(), bytes(studies * self.model.cut.activation_bytes))
            await channel.receive(Features)

    async def inspect(self) -> None:
        async with self.dial("operator") as channel:
            await channel.send(Inspect())
            await channel.receive(Status)

    def _network(self, name: str, listen: str | None = None) -> TlsNetwork:
        credentials = self._authorities.issue(name, self._folder / "credentials" / name)
        return TlsNetwork(credentials, {SERVER: self._address}, listen)


def serve(folder: Path, story: Callable[[Bench], Awaitable[None]]) -> None:
    """Raises whatever ends the server."""

    async def once_ready(bench: Bench) -> None:
        while not bench.server._attachment.is_in_touch:
            await asyncio.sleep(0.01)
        await story(bench)

    async def live() -> None:
        bench = Bench(folder)
        await race(bench.server.run(), once_ready(bench))

    asyncio.run(asyncio.wait_for(live(), 60))


@pytest.mark.parametrize("studies", [1, 5, 6, 7])
def test_an_exception_in_the_trunk_ends_only_its_pass(tmp_path: Path, studies: int) -> None:
    async def story(bench: Bench) -> None:
        with pytest.raises(DeclinedError, match="model-failed"):
            await bench.recompute(studies)
        await bench.recompute(2)

    serve(tmp_path, story)


def test_a_retired_hospital_recomputes_nothing(tmp_path: Path) -> None:
    async def story(bench: Bench) -> None:
        await bench.ledger.append(encode(Retire("hospital-1")))
        await bench.server.archive.until(lambda: bench.server.archive.state.retired)
        with pytest.raises(DeclinedError, match="fenced"):
            await bench.recompute(2)

    serve(tmp_path, story)


@pytest.mark.parametrize("blob", [Blob("sum", "x", digest(b"1")), Blob("gradient", "1", bytes(16))])
def test_a_blob_whose_name_cannot_be_read_is_not_stored(tmp_path: Path, blob: Blob) -> None:
    async def story(bench: Bench) -> None:
        with pytest.raises(DeclinedError, match="forbidden"):
            async with bench.dial("trunk-1") as channel:
                await channel.send(Store(blob), b"1")
                await channel.receive(Done)

    serve(tmp_path, story)


async def fail(error: Exception, _: object) -> None:
    raise error


def test_a_bug_in_a_conversation_ends_only_that(
    tmp_path: Path, caplog: pytest.LogCaptureFixture
) -> None:
    async def story(bench: Bench) -> None:
        bench.server._inspection.status = partial(fail, KeyError("planted"))
        with pytest.raises(LinkError):
            await bench.inspect()
        await bench.recompute(2)

    serve(tmp_path, story)
    assert "planted" in caplog.text


@pytest.mark.parametrize("kind", [FatalError, DamagedError])
def test_what_is_wrong_with_the_server_itself_still_ends_it(tmp_path: Path, kind: type) -> None:
    async def story(bench: Bench) -> None:
        bench.server._inspection.status = partial(fail, kind())
        with contextlib.suppress(LinkError):
            await bench.inspect()
        await asyncio.Future()

    with pytest.raises(ExceptionGroup) as ended:
        serve(tmp_path, story)
    assert ended.group_contains(kind)


def test_a_round_outlasts_an_optimiser_that_fails_for_a_while(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(Waits, "NOTICE_S", 0.01)

    async def story(bench: Bench) -> None:
        model, before = bench.model, bench.model.initial_state()
        begun = model.forward(model.served(before), bytes(2 * model.cut.activation_bytes))
        _, total = begun.backward(bytes(2 * model.cut.feature_bytes))
        facts, failures_left["optimiser"] = RoundFacts(1, 1, 1.0, 0.0, 0.0), 2
        after, *_ = await bench.server._states.advance(total, facts)
        assert not failures_left["optimiser"]
        assert after == model.advance(before, total, facts)

    serve(tmp_path, story)


def test_a_hospital_is_told_of_its_own_last_batch_and_of_no_other() -> None:
    job = JOB.grown([33, 39, 40])
    for hospital, studies in [("hospital-2", 1), ("hospital-3", 7)]:
        with pytest.raises(BadInputError, match=f"cannot train on a batch of {studies}"):
            check_network(job, node=hospital)
    check_network(job, node="hospital-4")


@pytest.mark.parametrize(
    ("error", "reasons"),
    [(ModelError(), ["model-failed"]), (KeyError(), ["server-lost", "hospital-lost"])],
)
def test_a_step_whose_pass_raises_is_refused_and_trained_again(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, error: Exception, reasons: list[str]
) -> None:
    forward, errors = TrunkHashes.forward, [error]

    def failing_once(*arguments):
        if errors:
            raise errors.pop()
        return forward(*arguments)

    async def story(scene: Scene) -> None:
        await scene.hospital()
        assert scene.refusals()[0] in reasons
        assert not scene.server._passes._proposals._open

    monkeypatch.setattr(TrunkHashes, "forward", failing_once)
    monkeypatch.setattr("splitledger.hospital.servers.AVOID_S", -1)
    play(tmp_path, story)
