"""A trunk server's one port, shared by the queue and by the processes of its jobs.

`serve` keeps the port open. It looks at the label in a caller's first bytes, without taking them,
and hands the socket itself to the process of that job. So no payload passes through `serve`. The
label is only a hint at this point: the handshake, which the job's process makes, checks it.
"""

import asyncio
import contextlib
import socket
from collections.abc import Callable

from splitledger.config.timing import RETRY_SOON_S
from splitledger.identity.credentials import Credentials
from splitledger.protocol.messages import OtherJob
from splitledger.protocol.ports import Handler
from splitledger.protocol.release import QUEUE, job_in
from splitledger.transport.network import TlsNetwork
from splitledger.transport.routes import hand_over, until_readable

_HEAD_BYTES = 5  # of a TLS record, whose last two are the length of the rest
_LONGEST_RECORD_BYTES = _HEAD_BYTES + (1 << 14)


class Door(TlsNetwork):
    def __init__(
        self, credentials: Credentials, servers: dict[str, str], listen: str | None
    ) -> None:
        super().__init__(credentials, servers, listen, job=QUEUE, takes_orders=True)

    async def serve_jobs(
        self, handler: Handler, inbox_of: Callable[[str], str], open_job: Callable[[str, str], bool]
    ) -> None:
        """`inbox_of` is where a job's process takes callers. `open_job` says if one is coming."""
        self._inbox_of, self._open_job = inbox_of, open_job
        await self.serve(handler)

    async def _take(self, plain: socket.socket, address: str, handler: Handler) -> None:
        with plain, contextlib.suppress(OSError):
            async with self._limits.stranger(address):
                job = job_in(_label_in(await _first_record(plain)))
                if job not in (None, QUEUE) and await hand_over(plain, self._inbox_of(job or "")):
                    return
            await self._serve_caller(plain, address, handler, job)

    def _other_job(self, caller: str, job: str) -> OtherJob:
        return OtherJob(is_opening=self._open_job(caller, job))


async def _first_record(plain: socket.socket) -> bytes:
    """As much of it as there will be."""
    await until_readable(plain)
    while True:
        seen = plain.recv(_LONGEST_RECORD_BYTES, socket.MSG_PEEK)
        size_bytes = _HEAD_BYTES + int.from_bytes(seen[_HEAD_BYTES - 2 : _HEAD_BYTES])
        if not seen or len(seen) >= min(size_bytes, _LONGEST_RECORD_BYTES):
            return seen
        await asyncio.sleep(RETRY_SOON_S)  # the socket is readable all along


def _label_in(hello: bytes) -> str:
    """The label follows a byte that gives its length."""
    start = hello.find(b"splitledger ", 1)
    return hello[start : start + hello[start - 1]].decode("ascii", "ignore") if start > 0 else ""
