"""The numeric profile: what makes the same pass give the same bits again.

PyTorch picks its kernels by processor and splits its sums by thread count, and both change the last
bits. `pin` takes those choices away. *Portable* kernels give the same bits on every processor with
AVX2. A job may let its trunk have *native* ones, which do so only on processors of one kind. No
library promises any of this, so each node also proves it with a fingerprint: see `terms.py`.

The libraries read their settings once. So a process has one profile for life, and a trunk that has
another is computed in other processes: see `trunk/forks.py`.
"""

import contextlib
import os
import sys
from collections.abc import Iterator

from splitledger.config.numerics import Kernels
from splitledger.system.allocator import keep_freed_memory

_THREADS = {
    # Unlike `torch.set_num_threads`, these hold in every thread from its first instruction.
    "OMP_NUM_THREADS": "1",
    "MKL_NUM_THREADS": "1",
    "OPENBLAS_NUM_THREADS": "1",
    # A pass that asks for more threads gets as many as it asks for, however few cores there are.
    "OMP_DYNAMIC": "false",
    "MKL_DYNAMIC": "false",
    "OMP_THREAD_LIMIT": "1024",
    "GOMP_SPINCOUNT": "10000",  # a thread that waits for another soon gives its core up
}
_PORTABLE = {"ONEDNN_MAX_CPU_ISA": "AVX2", "ATEN_CPU_CAPABILITY": "avx2", "MKL_CBWR": "COMPATIBLE"}
_NATIVE = {"MKL_CBWR": "AUTO"}  # its best kernels, but the same ones at every call


def pin(kernels: Kernels = "portable") -> None:
    """Fixes this process's numerics. Call it before torch is imported and before threads start."""
    settings = _THREADS | (_PORTABLE if kernels == "portable" else _NATIVE)
    if "torch" in sys.modules and not settings.items() <= os.environ.items():
        raise RuntimeError("The numerics must be pinned before torch is imported.")
    for name in _PORTABLE.keys() - settings.keys():
        os.environ.pop(name, None)
    os.environ.update(settings)
    keep_freed_memory()


def slowness_of(kernels: Kernels) -> str | None:
    """A warning, if this processor can only imitate those kernels."""
    import torch

    has = torch.cpu.get_capabilities()
    if kernels != "bfloat16" or has.get("avx512_bf16") or has.get("amx_bf16"):
        return None
    return (
        'The job sets `numerics.trunk = "bfloat16"`, but this processor has no instructions for '
        'bfloat16. The trunk may be ten times slower than with "native". Choose "native", or use '
        "servers that have avx512_bf16 or amx_bf16."
    )


def keep_threads() -> None:
    """Makes `torch.set_num_threads` do nothing, before a user's code runs.

    More threads would change the last bits, and a process that forks after they have started hangs.
    """
    import torch

    vars(torch)["set_num_threads"] = lambda threads: None


def keep_denormals() -> None:
    """Undoes `torch.set_flush_denormal` in this thread, and makes it do nothing from now on.

    It would change the last bits only in the processes and threads that have run the call.
    """
    import torch

    vars(torch)["set_flush_denormal"] = _ignored
    torch._C.set_flush_denormal(False)


def _ignored(mode: bool) -> bool:
    return False  # as on a processor that cannot flush them


def after_users_code() -> None:
    """Keeps denormal numbers, if this process does, although a library has just been loaded."""
    import torch

    if vars(torch)["set_flush_denormal"] is _ignored:
        keep_denormals()


@contextlib.contextmanager
def with_denormals() -> Iterator[None]:
    """Meanwhile this thread computes as one that has never run a user's code."""
    if sys.float_info.min / 2:
        yield
        return
    import torch

    torch._C.set_flush_denormal(False)
    try:
        yield
    finally:
        torch._C.set_flush_denormal(True)


def share_passes(threads: int) -> None:
    """From now on each operation is divided among so many threads. It must not fork afterwards."""
    import torch

    if threads > 1:
        torch._C.set_num_threads(threads)
        # Some operations would add in the order in which their threads arrive. The public switch
        # for that imports the compiler, which takes seconds.
        torch._C._set_deterministic_algorithms(True, warn_only=True)
        torch._C._set_deterministic_fill_uninitialized_memory(False)
