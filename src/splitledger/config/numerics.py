"""The `[numerics]` table of a job: how the servers compute the trunk. Hospitals stay portable."""

import math
from typing import Annotated, Literal

from msgspec import Meta

from splitledger.config.files import Section

Kernels = Literal["portable", "native", "bfloat16"]


class Numerics(Section, frozen=True, kw_only=True):
    # "native" speeds up only the layers that the chains leave to PyTorch: see journal/chains.md.
    # "bfloat16" is quicker: a pass through DenseNet-121's trunk took 0.90 CPU seconds with it, and
    # 1.41 with oneDNN's native float32, in single runs. The two are off by default because
    # only the same kind of processor can then replace a server or replay the run, and bfloat16
    # changes what is learned. Choose one if the trunk is large and all servers are alike. See
    # journal/native-kernels.md.
    trunk: Kernels = "portable"
    """With `"native"` or `"bfloat16"`, the servers use their own fastest kernels, and all need the
    same kind of processor."""

    # The bits depend on how many threads share a pass, and not on how many cores run those threads.
    # Four threads cut a native pass through DenseNet-121's trunk from 1.41 s to between 0.48 and
    # 0.95 s. Sharing is off because it costs at least a third more processor time. Raise this if
    # the servers have more cores than steps to run. See journal/workers.md.
    threads_a_pass: Annotated[int, Meta(ge=1, le=64)] = 1
    """How many of a server's cores share one step. For a large network, splitledger may choose more
    if you leave this key out."""

    def passes_at_once(self, cores: int) -> int:
        return math.ceil(cores / self.threads_a_pass)


PORTABLE = Numerics()  # as a hospital computes, and every command
