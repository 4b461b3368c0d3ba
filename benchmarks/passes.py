"""CPU seconds of a real trunk's pass: in a server's own fork, and in bare PyTorch, in turn.

    python -m benchmarks.passes [--profiles portable bfloat16] [--batch 32] [NETWORK ...]

The fork's pass includes all that a server adds: mapping the weights, keying random draws, the
gradient's norm, and packing and hashing the gradient. Bare PyTorch has the processor's own kernels.
Each way has one thread, and makes one pass before any is counted.
"""

import argparse
import contextlib
import functools
import multiprocessing
import os
import statistics
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any, get_args

import psutil
from msgspec.structs import replace

from splitledger.config.job import Job
from splitledger.config.network import NetworkChoice
from splitledger.config.numerics import Kernels, Numerics
from splitledger.learning import draws
from splitledger.system.allocator import preloading_tcmalloc
from splitledger.trunk.forks import ForkedTrunk

EXAMPLE = functools.partial(
    NetworkChoice, path=str(Path(__file__).parents[1] / "examples/networks"), cut="float32"
)
NETWORKS = {
    "resnet50": EXAMPLE(
        build="resnet:build", options={"side": 224, "depth": 50}, cut_after=("maxpool", "avgpool")
    ),
    "vit-b16": EXAMPLE(
        build="vit:build", options={"side": 224, "patch": 16, "layers": 12, "width": 768}
    ),
}


@functools.cache
def bare_trunk(name: str) -> tuple[Any, tuple[int, ...]]:
    """Returns the trunk, and the shape of one study's activations with their channels last."""
    from monai.networks import nets
    from torch import nn

    from examples.networks.vit import Encoder

    if name == "vit-b16":
        return Encoder(196, 12, 768), (14, 14, 768)
    model = nets.resnet50(spatial_dims=2, n_input_channels=1)
    layers = model.layer1, model.layer2, model.layer3, model.layer4, model.avgpool
    return nn.Sequential(*layers), (56, 56, 64)


def bare_pass(name: str, studies: int, in_bfloat16: bool) -> None:
    import torch

    trunk, shape = bare_trunk(name)
    activations = torch.rand(studies, *shape).movedim(-1, 1).requires_grad_()
    with torch.autocast("cpu", torch.bfloat16, in_bfloat16):
        features = trunk(activations).float()
    torch.autograd.grad(features, [activations, *trunk.parameters()], torch.rand_like(features))


def forked_pass(trunk: ForkedTrunk, served: Any, sent: bytes) -> None:
    begun = trunk.forward(served, sent)
    begun.finish(draws.uniform((len(begun.features) // 4,), "pulled").tobytes())


def cpu_s(work: Callable[[], object]) -> float:
    """Of this process and all beneath it, of which only those that do the work are awake."""

    def so_far_s() -> float:
        own = psutil.Process()
        return sum(sum(each.cpu_times()[:2]) for each in (own, *own.children(recursive=True)))

    began_s = so_far_s()
    work()
    return so_far_s() - began_s


def compare(name: str, profiles: list[Kernels], studies: int, passes: int) -> None:
    with contextlib.ExitStack() as stack:
        ways: dict[str, Callable[[], object]] = {}
        for profile in profiles:
            job = Job(studies=(studies,), batch_size=studies, network=NETWORKS[name])
            trunk = ForkedTrunk(replace(job, numerics=Numerics(trunk=profile)))
            stack.callback(trunk.close)
            sent = draws.uniform((studies * trunk.cut.activation_bytes // 4,), "sent").tobytes()
            served = trunk.served(trunk.initial_state())
            ways[profile] = functools.partial(forked_pass, trunk, served, sent)
        bare = stack.enter_context(ProcessPoolExecutor(1, multiprocessing.get_context("spawn")))

        def in_bare_pytorch(in_bfloat16: bool) -> None:
            bare.submit(bare_pass, name, studies, in_bfloat16).result()

        ways["bare float32"] = functools.partial(in_bare_pytorch, False)
        if "bfloat16" in profiles:
            ways["bare bfloat16"] = functools.partial(in_bare_pytorch, True)
        _, *rounds = ([*map(cpu_s, ways.values())] for _ in range(1 + passes))
    for way, times in zip(ways, zip(*rounds, strict=True), strict=True):
        spread = f"{min(times):.2f} to {max(times):.2f}"
        print(f"{name}, {way}: {statistics.median(times):.2f} ({spread})", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("networks", nargs="*", default=NETWORKS, help=", ".join(NETWORKS))
    profiles = get_args(Kernels)
    parser.add_argument("--profiles", nargs="+", choices=profiles, default=profiles)
    parser.add_argument("--batch", type=int, default=32)
    parser.add_argument("--passes", type=int, default=3)
    asked = parser.parse_args()
    os.environ.update(preloading_tcmalloc(), OMP_NUM_THREADS="1", MKL_NUM_THREADS="1")
    for name in asked.networks:
        compare(name, asked.profiles, asked.batch, asked.passes)


if __name__ == "__main__":
    main()
