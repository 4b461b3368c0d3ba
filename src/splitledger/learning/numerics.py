"""The numeric profile: what makes the same pass give the same bits on every machine.

PyTorch picks its kernels by processor and splits its sums by thread count, and both change the last
bits. `pin` takes those choices away. No library promises that this is enough, so each node also
proves it with a fingerprint: see `terms.py`.
"""

import os
import sys

from splitledger.allocator import keep_freed_memory

_ENVIRONMENT = {
    "ONEDNN_MAX_CPU_ISA": "AVX2",
    "ATEN_CPU_CAPABILITY": "avx2",
    "MKL_CBWR": "COMPATIBLE",
    # Unlike `torch.set_num_threads`, these hold in every thread from its first instruction.
    "OMP_NUM_THREADS": "1",
    "MKL_NUM_THREADS": "1",
    "OPENBLAS_NUM_THREADS": "1",
}


def pin() -> None:
    """Fixes this process's numerics. Call it before torch is imported and before threads start."""
    if "torch" in sys.modules and not _ENVIRONMENT.items() <= os.environ.items():
        raise RuntimeError("The numerics must be pinned before torch is imported.")
    os.environ.update(_ENVIRONMENT)
    keep_freed_memory()
