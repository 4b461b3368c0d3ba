"""A sparse cut sends no zeros, and trains the same bits as the format that it wraps."""

import asyncio
from functools import partial

import pytest
import torch
from msgspec.structs import replace
from torch import nn

from splitledger import SplitNetwork
from splitledger.audit.models import held_out_results, train_step
from splitledger.config.job import Data, Job, Privacy
from splitledger.config.network import NetworkChoice
from splitledger.config.policy import Policy
from splitledger.data.opening import open_hospital
from splitledger.errors import BadInputError, FatalError
from splitledger.hospital.boundary import Boundary, Parcel
from splitledger.learning.network.building import network_of
from splitledger.learning.trunk import Trunk
from splitledger.learning.wire import wire_of
from splitledger.protocol.messages import Activations, Features, Grant, Recompute
from splitledger.protocol.models import Cut, RoundFacts
from splitledger.protocol.ports import DeclinedError
from tests.boundary.test_outlet import Witness
from tests.clusters import event, splitledger, train
from tests.faults import test_failing_trunk
from tests.learning.networks import Apply


def hooked(maps):
    if maps.requires_grad:
        maps.register_hook(lambda gradient: gradient / gradient.norm())
    return maps


ENDINGS = {
    "relu": lambda: [nn.ReLU(inplace=True)],
    "relu6": lambda: [nn.ReLU6(inplace=True)],
    "pooled": lambda: [nn.ReLU(), nn.MaxPool2d(3, stride=1, padding=1)],
    "dropout": lambda: [nn.ReLU(), nn.Dropout(0.5)],
    "whole maps dropped": lambda: [nn.ReLU(), nn.Dropout2d(0.8)],
    "transposed": lambda: [nn.ReLU(), Apply(lambda maps: maps.mT)],
    "no relu in a short batch": lambda: [Apply(lambda m: m.relu() if len(m) != 3 else m - m.abs())],
}
SPOILT = {
    "none": ("NativeBatchNorm", list),
    "clamp": ("Clamp", lambda: [Apply(lambda maps: maps.clamp(min=0))]),
    "tanh": ("Hardtanh", lambda: [nn.Hardtanh()]),
    "shrunk": ("Mul", lambda: [nn.ReLU(), Apply(lambda maps: maps * torch.tensor(1e-40))]),
    "half": ("Sin", lambda: [Apply(lambda m: torch.cat([m[:, :2].relu(), m[:, 2:].sin()], 1))]),
    "hook": ("differ in a trial", lambda: [nn.ReLU(), Apply(hooked)]),
}


def build(setting, ending):
    layers = (ENDINGS.get(ending) or SPOILT[ending][1])()
    sgd = partial(torch.optim.SGD, lr=0.1, momentum=0.9)
    return SplitNetwork(
        bottom=nn.Sequential(nn.Conv2d(1, 3, 3), nn.BatchNorm2d(3), *layers),
        trunk=nn.Sequential(nn.Dropout(0.2), nn.Flatten(), nn.Linear(3 * 9 * 9, 8)),
        head=nn.Linear(8, setting.findings),
        input_shape=(1, 11, 11),  # so that a bitmap does not end on a byte
        optimisers={"bottom": sgd, "trunk": sgd, "head": sgd},
    )


class Branching(nn.Module):
    def __init__(self, findings):
        super().__init__()
        self.left = nn.Sequential(nn.Conv2d(1, 2, 3), nn.ReLU())
        self.right = nn.Sequential(nn.Conv2d(2, 3, 1), nn.ReLU())
        self.joint, self.last = nn.Conv2d(5, 8, 9), nn.Linear(8, findings)

    def forward(self, scans):
        left = self.left(scans)
        right = self.right(left)
        return self.last(self.joint(torch.cat([left, right], 1)).flatten(1))


def branching(setting):
    return SplitNetwork(model=Branching(setting.findings), input_shape=(1, 11, 11))


def ending_in(ending, cut=None):
    return NetworkChoice(build=f"{__name__}:build", options={"ending": ending}, cut=cut)


def whole_model(kind, *cut_after):
    build = "tests.learning.whole_models:build"
    return NetworkChoice(build=build, options={"kind": kind}, cut_after=cut_after)


def trained(network, cut, **settings):
    """Returns all that came out, and how many bytes the first batch's activations weighed."""
    job = Job(studies=(67,), network=replace(network, cut=cut), data=Data(held_out=5), **settings)
    hospital, trunk = open_hospital(job, "hospital-0", b"secret"), Trunk(job)
    private, shared, gradients = hospital.initial_state(), trunk.initial_state(), []
    sent_bytes = len(hospital.begin(private, 0).activations)
    assert hospital.is_finite_alone(0)
    for batch in range(3):  # the last has three studies
        gradients += train_step(hospital, private, batch, trunk, trunk.served(shared))
        private = hospital.apply(private, gradients[-2], 0.5)
        shared = trunk.advance(shared, gradients[-1], RoundFacts(batch + 1, 1, 1.0, 0.0, 0.5))
    scored = held_out_results(hospital, private, trunk, trunk.served(shared))
    return (private, shared, gradients, scored), sent_bytes


NETWORKS = {
    "the stand-in": NetworkChoice(),
    "a skip round the trunk": whole_model("skips to the head", "clipped", "wide"),
    "densenet's stem": whole_model("densenet", "features.pool0", "features"),
    "two tensors": NetworkChoice(build=f"{__name__}:branching", cut_after=("right", "joint")),
    **{ending: ending_in(ending) for ending in ENDINGS},
}


@pytest.mark.parametrize("name", NETWORKS)
def test_the_weights_are_the_same_bits_as_with_float32(name) -> None:
    sparse, sparse_bytes = trained(NETWORKS[name], "sparse")
    whole, whole_bytes = trained(NETWORKS[name], "float32")
    assert sparse == whole
    assert sparse_bytes != whole_bytes


@pytest.mark.parametrize("rounding", ["bfloat16", "int8"])
def test_it_changes_no_bit_of_a_rounded_cut_or_of_noisy_scans(rounding) -> None:
    noisy = partial(trained, NetworkChoice(), privacy=Privacy(scan_noise=0.5))
    (sparse, sparse_bytes), (whole, whole_bytes) = noisy(f"sparse-{rounding}"), noisy(rounding)
    assert sparse == whole
    assert sparse_bytes < 0.8 * whole_bytes


@pytest.mark.parametrize("ending", SPOILT)
def test_a_bottom_that_may_need_its_zeros_is_sent_whole_or_refused_with_the_reason(ending) -> None:
    assert network_of(Job(studies=(1,), network=ending_in(ending))).cut_format == "float32"
    with pytest.raises(BadInputError, match=f"`network.cut` cannot be .*{SPOILT[ending][0]}"):
        network_of(Job(studies=(1,), network=ending_in(ending, "sparse")))


def test_it_is_the_default_for_a_users_network_and_not_for_the_stand_in() -> None:
    assert network_of(Job(studies=(1,), network=ending_in("relu"))).cut_format == "sparse"
    assert network_of(Job(studies=(1,))).cut_format == "float32"


def bitmap(*places: int, size_bytes: int) -> bytes:
    return sum(1 << place for place in places).to_bytes(size_bytes, "little")


def lies(cut: Cut) -> list[bytes]:
    """Each claims to be two studies."""
    of = partial(bitmap, size_bytes=cut.bitmap_bytes)
    true = of(0) + bytes(4)
    return [
        true + of(0, 1) + bytes(4),  # a value too few
        true + of() + bytes(4),  # a value too many
        true + of(cut.bitmap_bits) + bytes(4),  # a place that does not exist
        true * 3,  # more studies than memory was granted for
    ]


def test_a_false_bitmap_does_not_leave_a_hospital() -> None:
    async def upload(payload: bytes) -> None:
        async with boundary.exchange("trunk-0", studies=2) as exchange:
            await exchange.upload(Parcel.of(payload))

    cut, witness = wire_of("sparse", (20,)).cut, Witness()
    boundary = Boundary("hospital-0", witness, witness, cut, 1, Policy())
    for payload in lies(cut):
        with pytest.raises(FatalError, match="boundary has stopped"):
            asyncio.run(upload(payload))
    assert witness.events == []


def test_a_server_refuses_a_false_bitmap_or_length_and_serves_on(tmp_path, monkeypatch) -> None:
    job = replace(test_failing_trunk.JOB, network=ending_in("relu"))
    monkeypatch.setattr(test_failing_trunk, "JOB", job)
    cut = network_of(job).cut

    async def send(bench, payload: bytes, spared_bytes: int = 0) -> None:
        async with bench.dial("hospital-1") as channel:
            await channel.send(Recompute(0, 2, backward=False))
            await channel.receive(Grant)
            spared_bytes = spared_bytes or 2 * cut.activation_bytes - len(payload)
            await channel.send(Activations(spared_bytes), payload)
            await channel.receive(Features)

    async def story(bench) -> None:
        for lie in [*zip(lies(cut)), (b"", 10**6)]:
            with pytest.raises(DeclinedError, match="forbidden"):
                await send(bench, *lie)
        await send(bench, bytes(2 * cut.bitmap_bytes))

    test_failing_trunk.serve(tmp_path, story)


def test_a_cluster_trains_rebuilds_scores_and_replays_with_it(tmp_path) -> None:
    run = train(
        tmp_path,
        "studies = [640, 333]",
        '[network]\ncut = "sparse"',
        event(0.3, "kill", "trunk-0", for_s=1),
        event(0.5, "wipe", "hospital-0", for_s=1),
    )
    run.assert_promises_kept()
    assert run.report["events_fired"] == 2
    up, down, whole = run.report["activation_bytes"], run.report["gradient_bytes"], 973 << 19
    assert up - down == whole // 32 and 0.2 * whole < down < 0.7 * whole
    splitledger("leakage", run.folder.root, "--labels-only", "--steps", 4)
