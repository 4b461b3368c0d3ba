"""A trunk server's one port, shared by the queue and by the processes of its jobs.

`serve` keeps the port open. It looks at the label in a caller's first bytes, without taking them,
and hands the socket itself to the process of that job. So no payload passes through `serve`. The
label is only a hint at this point: the handshake, which the job's process makes, checks it.

Every user of the machine can read a socket's name. So a job's process listens at no name that
another user could take first, or flood: it connects to `serve`, which checks whose process it is.
"""

import asyncio
import contextlib
import copy
import math
import os
import re
import socket
import struct
from collections.abc import Callable, Iterable

from splitledger.config.node import role_of
from splitledger.config.timing import HERE_S, RETRY_AT_ONCE_S, RETRY_SOON_S
from splitledger.identity.credentials import Credentials
from splitledger.protocol.messages import AskRenewal, Departures, Message, OtherJob, SwapRenewals
from splitledger.protocol.ports import Channel, Handler, LinkError
from splitledger.protocol.release import QUEUE, job_in
from splitledger.protocol.sightings import Roll, has_stopped
from splitledger.system.concurrency import now_s, race
from splitledger.transport.channel import TlsChannel
from splitledger.transport.network import TlsNetwork
from splitledger.transport.renewals import RenewalRelay
from splitledger.transport.routes import until_readable
from splitledger.transport.visits import Visit

_HEAD_BYTES = 5  # of a TLS record, whose last two are the length of the rest
_LONGEST_RECORD_BYTES = _HEAD_BYTES + (1 << 14)
_PEER = struct.Struct("iII")  # its process, user and group
# In OpenSSL's words. Its alert for a certificate that is not yet valid is "bad certificate".
_CLOCKS_DIFFER = re.compile("not yet valid|alert (certificate expired|bad certificate)")


class Inboxes:
    """Of this server's processes, each of which listens at `name`/LABEL."""

    def __init__(self, name: str) -> None:
        self._name = name
        self._ways: dict[str, socket.socket] = {}  # by label

    async def keep_open(self) -> None:
        with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as listener:
            listener.bind(f"\0{self._name}")
            listener.listen()
            listener.setblocking(False)
            async with asyncio.TaskGroup() as ways:
                while True:
                    await until_readable(listener)
                    try:
                        way, address = listener.accept()
                    except OSError:  # as for a lack of file descriptors
                        await asyncio.sleep(RETRY_AT_ONCE_S)
                        continue
                    if _user_of(way) == os.geteuid():
                        ways.create_task(self._keep(way, os.fsdecode(address).partition("/")[2]))
                    else:
                        way.close()

    async def _keep(self, way: socket.socket, label: str) -> None:
        with way:
            way.setblocking(False)
            self._ways[label] = way
            try:
                await until_readable(way)  # as it is once the process has closed its end
            finally:
                if self._ways.get(label) is way:
                    del self._ways[label]

    async def hand_over(self, connection: socket.socket, label: str) -> bool:
        """Returns False if that job has no process."""
        with contextlib.suppress(OSError):
            while way := self._ways.get(label):
                with contextlib.suppress(BlockingIOError):
                    return bool(socket.send_fds(way, [b"."], [connection.fileno()]))
                await asyncio.sleep(RETRY_AT_ONCE_S)
        return False


def _user_of(way: socket.socket) -> int:
    credentials = way.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _PEER.size)
    return int(_PEER.unpack(credentials)[1])


class Door(TlsNetwork):
    def __init__(
        self, credentials: Credentials, servers: dict[str, str], listen: str | None
    ) -> None:
        super().__init__(credentials, servers, listen, job=QUEUE, takes_orders=True)
        self.is_removed: Callable[[str], bool] = lambda _: False  # the job with that label
        self._visits: set[Visit] = set()
        self._departures = Departures(now_s())
        self._revoked_s: dict[str, float] = {}  # when each caller was last turned away for that
        # When any handshake last failed for these reasons, after which it shows no name.
        self._expired_s = self._clocks_differed_s = -math.inf

    def roll(self, hospitals: Iterable[str] = ()) -> Roll:
        """A hospital's `serve` keeps dialling the servers, even while it may send no message.

        Any of `hospitals` that has shown no valid certificate may be a caller with an expired one.
        Any at all may be a caller whose clock is far from ours.
        """
        since_s = now_s() - 2 * HERE_S
        present = {visit.hospital for visit in self._visits if not visit.is_over}
        turned_away = self.sightings.turned_away_since(since_s)
        revoked = (name for name, at_s in self._revoked_s.items() if at_s > since_s)
        present |= {name for name in (*turned_away, *revoked) if role_of(name) == "hospital"}
        if self._clocks_differed_s > since_s:
            present |= {*hospitals}
        elif self._expired_s > since_s:
            present |= {*hospitals} - self.trust.known_to_be_valid()
        left = copy.deepcopy(self._departures)
        lately = (name for name, at_s in left.hung_up_s.items() if at_s > since_s)
        stopped = {name for name in lately if has_stopped(name, [left])} - present
        return Roll(tuple(sorted(present)), tuple(sorted(stopped)), left, (*turned_away.items(),))

    async def _identify(self, channel: TlsChannel, address: str, job: str | None) -> None:
        try:
            await super()._identify(channel, address, job)
        except LinkError as error:
            if channel.peer and not self.trust.holds(channel):
                self._revoked_s[channel.peer] = now_s()
            elif "certificate has expired" in str(error):
                self._expired_s = now_s()
            elif job is not None and _CLOCKS_DIFFER.search(str(error)):  # so no mere port scanner
                self._clocks_differed_s = now_s()
            raise

    async def _answer(self, channel: TlsChannel, handler: Handler) -> None:
        if role_of(channel.peer) != "hospital":
            return await super()._answer(channel, handler)
        self._visits.add(visit := Visit(channel, self._departures))
        looking = asyncio.create_task(visit.keep_looking())

        async def answer(channel: Channel, opening: Message) -> None:
            with visit.conversation():
                await handler(channel, opening)

        try:
            return await super()._answer(channel, answer)
        finally:
            looking.cancel()
            self._visits.remove(visit)
            visit.end()

    async def serve_jobs(
        self,
        handler: Handler,
        inboxes: str,
        open_job: Callable[[str, str], bool],
    ) -> None:
        """`inboxes` is their name. `open_job` says whether a job's process is coming.

        Callers of other wires are turned away here, and the roll tells every job of them.
        """
        self._inboxes, self._open_job = Inboxes(inboxes), open_job
        relay = RenewalRelay(self._credentials, self.trust.revocations)

        async def answer(channel: Channel, opening: Message) -> None:
            if isinstance(opening, AskRenewal | SwapRenewals):
                await relay.answer(channel, opening)
            else:
                await handler(channel, opening)

        await race(self.serve(answer), self._inboxes.keep_open())

    async def _take(self, plain: socket.socket, address: str, handler: Handler) -> None:
        with plain, contextlib.suppress(OSError):
            async with self._limits.stranger(address):
                job = job_in(_label_in(await _first_record(plain)))
                if job not in (None, QUEUE) and await self._inboxes.hand_over(plain, job or ""):
                    return
            await self._serve_caller(plain, address, handler, job)

    def _other_job(self, caller: str, job: str) -> OtherJob:
        return OtherJob(self._open_job(caller, job), self.is_removed(job))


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
