"""The numeric profile: what makes the same pass give the same bits on every machine.

PyTorch picks its kernels by processor and splits its sums by thread count, and both change the last
bits. `pin` takes those choices away. No library promises that this is enough, so each node also
proves it with `fingerprint`. This module imports torch only when asked for a fingerprint.
"""

import ctypes
import os
import sys
from importlib.metadata import version

from blake3 import blake3

from splitledger.config.network import NetworkChoice

_ENVIRONMENT = {
    "ONEDNN_MAX_CPU_ISA": "AVX2",
    "ATEN_CPU_CAPABILITY": "avx2",
    "MKL_CBWR": "COMPATIBLE",
    # Unlike `torch.set_num_threads`, these hold in every thread from its first instruction.
    "OMP_NUM_THREADS": "1",
    "MKL_NUM_THREADS": "1",
    "OPENBLAS_NUM_THREADS": "1",
}

# Options of glibc's `mallopt`, from <malloc.h>.
_M_TRIM_THRESHOLD = -1
_M_MMAP_THRESHOLD = -3
_M_ARENA_MAX = -8


def pin() -> None:
    """Fixes this process's numerics. Call it before torch is imported and before threads start."""
    if "torch" in sys.modules and not _ENVIRONMENT.items() <= os.environ.items():
        raise RuntimeError("The numerics must be pinned before torch is imported.")
    os.environ.update(_ENVIRONMENT, THP_MEM_ALLOC_ENABLE="1")  # huge pages change no bit
    reuse_large_buffers()


def reuse_large_buffers() -> None:
    """Keeps freed 16 MiB tensors for the next step, which would otherwise fault them in again."""
    _tune_malloc(map_from_bytes=32 << 20, keep_bytes=1 << 30)  # 32 MiB is the most that it accepts


def return_large_buffers() -> None:
    """The opposite, for a node: its heap would grow to several times what it holds.

    Small blocks split the holes that large ones leave. Huge pages make mapping afresh cheap.
    """
    _tune_malloc(map_from_bytes=4 << 20, keep_bytes=8 << 20)


def _tune_malloc(map_from_bytes: int, keep_bytes: int) -> None:
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
        mallopt(_M_ARENA_MAX, 1)
        mallopt(_M_MMAP_THRESHOLD, map_from_bytes)
        mallopt(_M_TRIM_THRESHOLD, keep_bytes)


def fingerprint(network: NetworkChoice | None = None) -> str:
    """Names the profile, and digests one small step and one round of the network under it."""
    from splitledger.learning.probe import rehearse

    release = version("torch").partition("+")[0]
    bits = blake3(rehearse(network or NetworkChoice())).hexdigest(8)
    return f"torch-{release}/avx2/1-thread/channels-last/{bits}"
