"""Takes the digest of a large blob without stopping the event loop.

This is for what a server does now and then. A step's gradient and a version's weights are hashed by
the worker that makes or takes them.
"""

import asyncio

from blake3 import blake3

from splitledger.protocol.models import Buffer
from splitledger.protocol.steps import DIGEST_BYTES

_CHUNK_BYTES = 8 << 20  # which takes a millisecond or two


async def digest_by_chunks(data: Buffer) -> bytes:
    """Returns what `digest` would, and lets other tasks run between the chunks."""
    view = memoryview(data)
    so_far = blake3(view[:_CHUNK_BYTES])
    for start in range(_CHUNK_BYTES, len(view), _CHUNK_BYTES):
        await asyncio.sleep(0)
        so_far.update(view[start : start + _CHUNK_BYTES])
    return so_far.digest(DIGEST_BYTES)
