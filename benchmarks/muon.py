"""The processor time of Muon's steps in one round, beside the least that its products could take.

    python -m benchmarks.muon vit [--first]

It times one matrix of each shape in the network's trunk, on one core with the portable kernels.
The roofline is the products' operations at the rate of one large product. `--first` times the first
release's arithmetic, which takes minutes for `vit`. See journal/muon.md.
"""

import argparse
import functools
import json
import time
from collections import Counter
from collections.abc import Callable
from unittest import mock

from splitledger.learning import numerics

numerics.pin()  # before torch is imported

# ruff: noqa: E402
import torch
from torch.utils.flop_counter import FlopCounterMode

from benchmarks import processor
from splitledger.learning import first_muon, muon
from splitledger.learning.products import reroute_products


def resnet_50() -> Counter[tuple[int, int]]:
    shapes, inputs = Counter[tuple[int, int]](), 64
    for width, blocks in (64, 3), (128, 4), (256, 6), (512, 3):
        shapes[4 * width, inputs] += 1  # the shortcut
        for _ in range(blocks):
            shapes.update([(width, inputs), (width, 9 * width), (4 * width, width)])
            inputs = 4 * width
    return shapes


SHAPES = {
    "stand-in": Counter([(32, 512), (64, 288), (96, 576), (128, 1536)]),
    "resnet": resnet_50(),
    "vit": Counter([(2304, 768), (768, 768), (3072, 768), (768, 3072)] * 12),
    "vit-lora": Counter([(8, 768), (2304, 8)] * 12),
}


def least_s(work: Callable[[], object], repeats: int) -> float:
    times_s = []
    for _ in range(repeats):
        began_s = time.thread_time()
        work()
        times_s.append(time.thread_time() - began_s)
    return min(times_s)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("network", choices=SHAPES)
    parser.add_argument("--first", action="store_true")
    parser.add_argument("--repeats", type=int, default=3)
    asked = parser.parse_args()
    reroute_products()
    print(processor.described())
    step, square = (first_muon if asked.first else muon).step, torch.randn(1024, 1024)
    multiply = functools.partial(torch.mm, square, square.T)
    if not asked.first:
        multiply = functools.partial(muon._product, square.numpy(), square.numpy())
    peak_flops = 2 * 1024**3 / least_s(multiply, repeats=10)
    operations, total_s, longest_s = 0, 0.0, 0.0
    for shape, count in SHAPES[asked.network].items():
        with (
            FlopCounterMode(display=False) as counter,
            mock.patch.object(muon, "_product", wraps=muon._product) as product,
        ):
            work = functools.partial(step, torch.randn(shape), torch.randn(shape), 0.8)
            work()
        chains = sum(call.args[0].size * call.args[1].shape[1] for call in product.call_args_list)
        operations += count * (counter.get_total_flops() + 2 * chains)
        one_s = least_s(work, asked.repeats)
        total_s, longest_s = total_s + count * one_s, max(longest_s, one_s)
    figures = {"cpu_s": total_s, "longest_matrix_s": longest_s, "gflop": operations / 1e9}
    figures |= {"peak_gflop_s": peak_flops / 1e9, "roofline_s": operations / peak_flops}
    print(json.dumps({name: round(value, 4) for name, value in figures.items()}))


if __name__ == "__main__":
    main()
