"""Makes the memory into which a payload is received."""

import numpy


def aligned_buffer(size_bytes: int) -> memoryview:
    """Returns memory that is not zeroed, and is aligned so that it can be a tensor as it is."""
    block = numpy.empty(size_bytes + 64, numpy.uint8)
    start = -block.ctypes.data % 64
    return block[start : start + size_bytes].data
