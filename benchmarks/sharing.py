"""Times the ways in which several cores could share one pass of DenseNet-121's trunk.

    python -m benchmarks.sharing native --threads 4 --slices 1

`--slices` cuts the batch into parts, each of which could have a core and a gradient of its own.
"""

import argparse
import os
import time

parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
parser.add_argument("kernels")
parser.add_argument("--threads", type=int, default=1)
parser.add_argument("--slices", type=int, default=1)
arguments = parser.parse_args()
if arguments.kernels == "portable":
    os.environ.update(ONEDNN_MAX_CPU_ISA="AVX2", ATEN_CPU_CAPABILITY="avx2", MKL_CBWR="COMPATIBLE")

import torch  # noqa: E402
from blake3 import blake3  # noqa: E402
from monai.networks.nets import DenseNet121  # noqa: E402

torch.set_num_threads(arguments.threads)
torch.manual_seed(0)
trunk = DenseNet121(spatial_dims=2, in_channels=1, out_channels=14).features[4:]
batch = torch.rand(32, 64, 32, 32).contiguous(memory_format=torch.channels_last)
for _ in range(3):
    trunk.zero_grad()
    began_s, began_cpu_s = time.monotonic(), time.process_time()
    for part in batch.chunk(arguments.slices):
        with torch.autocast("cpu", enabled=arguments.kernels == "bfloat16"):
            features = trunk(part.requires_grad_())
        features.float().square().mean().backward()
    wall_s, cpu_s = time.monotonic() - began_s, time.process_time() - began_cpu_s
bits = blake3(b"".join(each.grad.numpy().tobytes() for each in trunk.parameters())).hexdigest(4)
print(f"{vars(arguments)}: {wall_s:.2f} s, {cpu_s:.2f} CPU s, gradient {bits}")
