"""Times a forward and a backward pass of real networks, with oneDNN and with the chains in turn.

    python -m benchmarks.chains [--threads 4] [--kernels native] [--plain] [NETWORK ...]

It prints the median and the range of the milliseconds on the clock, and a digest of the chains'
gradients. With portable kernels, that digest must be the same on every machine.
"""

import argparse
import statistics
import time
from collections.abc import Callable
from typing import Any

from blake3 import blake3

from splitledger.learning import draws, numerics

LANES = {"oneDNN": 0, "AVX2": 8, "AVX-512": 16}


def networks() -> dict[str, tuple[Callable[[], Any], tuple[int, ...]]]:
    """Returns how to build each network, and the shape of its batch."""
    from monai.networks import nets
    from torch import nn

    from examples.networks.vit import Encoder

    resnet = {"conv1_t_stride": 2, "spatial_dims": 2, "n_input_channels": 1, "num_classes": 14}
    vit = {"hidden_size": 192, "mlp_dim": 768, "num_layers": 6, "num_heads": 3, "spatial_dims": 2}
    unet = {"channels": (16, 32, 64, 128, 256), "strides": (2, 2, 2, 2), "num_res_units": 2}
    flat = (32, 1, 128, 128)
    return {
        "resnet18": (lambda: nets.resnet18(**resnet), flat),
        "resnet50": (lambda: nets.resnet50(**resnet), flat),
        "densenet121": (lambda: nets.DenseNet121(2, 1, 14), flat),
        "vit": (lambda: nets.ViT(1, 112, 8, **vit), (32, 1, 112, 112)),
        "vit-b16": (
            lambda: nn.Sequential(nn.Conv2d(1, 768, 16, 16), Encoder(196, 12, 768)),
            (2, 1, 224, 224),
        ),
        "unet": (lambda: nets.UNet(2, 1, 2, **unet), flat),
        "unet3d": (lambda: nets.UNet(3, 1, 2, **unet), (2, 1, 64, 64, 64)),
    }


def compare(name: str, asked: argparse.Namespace) -> str:
    import torch

    from splitledger.learning.chains.layers import kernel
    from splitledger.learning.chains.routing import using_chains

    build, shape = networks()[name]
    torch.manual_seed(0)
    model, scans = build(), torch.from_numpy(draws.uniform(shape, "scans") - 0.5)
    if not asked.plain:
        layout = torch.channels_last if len(shape) == 4 else torch.channels_last_3d
        scans = torch.empty(shape, memory_format=layout).copy_(scans)
    ways = [way for way, lanes in LANES.items() if lanes <= kernel().limit_lanes(16)]
    taken: dict[str, list[float]] = {way: [] for way in ways}
    digests = set()
    for way in ways * (1 + asked.repeats):
        kernel().limit_lanes(LANES[way])
        model.zero_grad()
        began = time.perf_counter()
        with using_chains(way != "oneDNN"):
            output = model(scans)
            (output[0] if isinstance(output, tuple) else output).relu().mean().backward()
        taken[way].append(1000 * (time.perf_counter() - began))
        if way != "oneDNN":
            found = [each.grad for each in model.parameters() if each.grad is not None]
            digests.add(blake3(b"".join(each.numpy().tobytes() for each in found)).hexdigest(4))
    assert len(digests) == 1, "the chains' bits depend on the vectors"
    times = (
        f"{way} {statistics.median(ms):.0f} ({min(ms):.0f}-{max(ms):.0f})"
        for way, (_, *ms) in taken.items()
    )
    return f"{name} x{asked.threads}: {', '.join(times)}; {digests.pop()}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("networks", nargs="*")
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--kernels", choices=["portable", "native"], default="portable")
    parser.add_argument("--plain", action="store_true", help="the scans do not lie channels last")
    asked = parser.parse_args()
    numerics.pin(asked.kernels)
    numerics.share_passes(asked.threads)
    from splitledger.learning.chains.routing import reroute_layers
    from splitledger.learning.products import reroute_products

    reroute_layers()
    reroute_products()
    for name in asked.networks or networks():
        print(compare(name, asked), flush=True)


if __name__ == "__main__":
    main()
