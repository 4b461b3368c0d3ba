"""A node's heap of large blocks. Each test is a program of its own, as the heap is preloaded."""

import subprocess
import sys
import textwrap

PRELUDE = """
from splitledger.heap import keep_freed_memory, set_large_blocks_apart
set_large_blocks_apart()
keep_freed_memory()
import ctypes, random, resource
MIB = 1 << 20
"""


def run(program: str) -> None:
    subprocess.run([sys.executable, "-c", PRELUDE + textwrap.dedent(program)], check=True)


def test_small_blocks_split_no_holes_and_a_step_finds_its_pages_there() -> None:
    run("""
        import numpy, psutil
        before, lasting = psutil.Process().memory_info().rss, []
        for step in range(40):
            large = [numpy.ones(16 * MIB + 64 * n, numpy.uint8) for n in (step % 2, 0, 1)]
            del large[1]
            lasting.append(numpy.empty(3 * MIB, numpy.uint8))  # untouched, so it takes no page
            del large
            if step == 0:
                faults = resource.getrusage(resource.RUSAGE_SELF).ru_minflt
        assert psutil.Process().memory_info().rss - before < 56 * MIB
        assert resource.getrusage(resource.RUSAGE_SELF).ru_minflt - faults < 100
    """)


def test_blocks_never_overlap_and_keep_their_content_when_resized() -> None:
    run("""
        from concurrent.futures import ThreadPoolExecutor
        from ctypes import c_size_t, c_void_p
        libc = ctypes.CDLL(None)
        libc.realloc.restype, libc.realloc.argtypes = c_void_p, [c_void_p, c_size_t]
        libc.posix_memalign.argtypes = [c_void_p, c_size_t, c_size_t]

        def churn(mark):
            chance = random.Random(mark)
            for _ in range(40):
                block, size = c_void_p(), chance.randrange(MIB, 9 * MIB)
                alignment, then = 1 << chance.choice([6, 12, 21]), chance.randrange(MIB, 9 * MIB)
                assert not libc.posix_memalign(ctypes.byref(block), alignment, size)
                assert block.value % alignment == 0
                ctypes.memset(block, mark, size)
                block, kept = c_void_p(libc.realloc(block, then)), min(size, then)
                assert ctypes.string_at(block, kept).count(mark) == kept
                libc.free(block)

        list(ThreadPoolExecutor(4).map(churn, range(1, 5)))
    """)


def test_a_library_may_ask_how_large_a_block_is() -> None:
    run("""
        libc = ctypes.CDLL(None)
        libc.malloc.restype = ctypes.c_void_p
        for size in (100, 5 * MIB, 6 * MIB):
            assert size <= libc.malloc_usable_size(ctypes.c_void_p(libc.malloc(size))) < 2 * size
    """)
