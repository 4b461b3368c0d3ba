"""Sends a blob, a subtotal or a version as a row of frames, so that no frame limits its size.

The first *chunk* is the payload of the opening message, and each further one that of a `Content`.
A receiver can so hash and write one chunk before it has memory for the next.
"""

from splitledger.protocol.messages import Content, Message
from splitledger.protocol.models import Buffer
from splitledger.protocol.ports import Channel

CHUNK_BYTES = 4 << 20
SPARE_CHUNKS = 8  # that a server may hold, beyond one for each server


def chunks_bytes(largest_blob_bytes: int, servers: int) -> int:
    """Returns the most memory that a server's replicas hold on their way to and from its disk."""
    return (SPARE_CHUNKS + servers) * min(CHUNK_BYTES, largest_blob_bytes)


def chunks_of(size_bytes: int) -> list[slice]:
    """Returns where each chunk lies. There is always one, though it may be empty."""
    starts = range(0, max(1, size_bytes), CHUNK_BYTES)
    return [slice(start, min(size_bytes, start + CHUNK_BYTES)) for start in starts]


def after_first_chunk(size_bytes: int) -> int:
    """Returns the `more_bytes` of the opening message."""
    return max(0, size_bytes - CHUNK_BYTES)


async def send_chunks(channel: Channel, opening: Message, data: Buffer) -> None:
    for chunk in chunks_of(len(data)):
        await channel.send(Content() if chunk.start else opening, memoryview(data)[chunk])


async def receive_chunk(channel: Channel, chunk: slice, room: memoryview) -> None:
    """Fills `room` with the next chunk. The opening message must have been received."""
    if chunk.start:
        await channel.receive(Content)
    await channel.receive_payload(len(room), room)


async def receive_chunks(channel: Channel, room: memoryview) -> memoryview:
    """Fills and returns `room`, which has the size of all the chunks together."""
    for chunk in chunks_of(len(room)):
        await receive_chunk(channel, chunk, room[chunk])
    return room


async def announced_bytes(channel: Channel) -> int:
    """Receives the `Content` that opens an answer, and returns the size of all its chunks."""
    return (await channel.receive(Content)).more_bytes + channel.unread_bytes
