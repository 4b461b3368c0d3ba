"""The few calls that we make to one etcd member, through its JSON gateway.

The structs are etcd's own replies, cut down to the fields that we read.
Nothing here retries or has a deadline. Every failure is a `MemberError`.
"""

import asyncio
import contextlib
import re
import socket
import ssl
from collections.abc import AsyncIterator, Iterable, Iterator
from typing import TypeVar

import aiohttp
import msgspec
from aiohttp.abc import AbstractResolver, ResolveResult
from msgspec import Struct

from splitledger.ledger.layout import (
    BOOTSTRAP_KEY,
    BOOTSTRAP_REVISION,
    LOG_KEY,
    PROBE_KEY,
    Bootstrap,
    read_bootstrap,
)
from splitledger.protocol.ports import DamagedError, LinkError
from splitledger.system.concurrency import race
from splitledger.transport.routes import Names

Reply = TypeVar("Reply")

_OVERTAKING_WRITES, _OVERTAKING_APART_S = 3, 0.25
_SYNCS = re.compile(
    rb"\netcd_disk_wal_fsync_duration_seconds_sum ([\d.e+-]+)\n\w+_count ([\d.e+]+)"
)
_ALARMS = (b"database space exceeded", b"corrupt cluster")


class MemberError(Exception):
    """The member was unreachable, or rejected the call. A write may still have happened."""


class SpoiltError(MemberError):
    """The member's etcd is corrupt: it has data that no server would write, or an alarm."""


class Header(Struct):
    cluster_id: int = 0
    member_id: int = 0
    revision: int = 0
    raft_term: int = 0


class KeyValue(Struct):
    mod_revision: int
    value: bytes = b""


class Event(Struct):
    kv: KeyValue


class Changes(Struct):
    header: Header
    events: list[Event] = []
    canceled: bool = False
    compact_revision: int = 0


class Peer(Struct, rename={"id": "ID", "urls": "peerURLs", "learner": "isLearner"}):
    """One etcd process, as its cluster lists it. A member's etcd has a new `id` at every start."""

    id: int
    urls: list[str]
    name: str = ""  # empty until it has started
    learner: bool = False


class Status(Struct, rename="camel"):
    header: Header
    leader: int = 0
    raft_index: int = 0


class Syncs(Struct):
    """Counts the syncs of one etcd's write-ahead log since it started."""

    total_s: float
    number: float


class _Done(Struct):
    header: Header


class _Range(Struct):
    header: Header
    kvs: list[KeyValue] = []


class _Peers(Struct):
    members: list[Peer]


class _Added(Struct):
    member: Peer
    members: list[Peer]


class _Line(Struct):
    result: Changes


class _Remembering(AbstractResolver):
    """Looks the members up before they are needed, as the name server may be away by then."""

    def __init__(self, hosts: Iterable[str]) -> None:
        self._names = Names()
        for host in hosts:
            self._names.ask_for(host)

    async def resolve(
        self, host: str, port: int = 0, family: socket.AddressFamily = socket.AF_INET
    ) -> list[ResolveResult]:
        try:
            number = await self._names.number_of(host)
        except LinkError as error:
            raise OSError(None, str(error)) from None
        found = ResolveResult(
            hostname=host, host=number, port=port, family=socket.AF_INET, proto=0, flags=0
        )
        return [found]

    async def close(self) -> None:
        pass


def open_session(
    tls: ssl.SSLContext, dials_afresh: bool = False, remembers: Iterable[str] = ()
) -> aiohttp.ClientSession:
    """A call that `dials_afresh` reaches whichever machine the address leads to at that time."""
    if dials_afresh:
        connector = aiohttp.TCPConnector(ssl=tls, force_close=True, use_dns_cache=False)
    else:
        names = _Remembering(remembers) if remembers else None
        connector = aiohttp.TCPConnector(
            ssl=tls,
            limit=0,
            limit_per_host=64,
            keepalive_timeout=60,
            resolver=names,
            use_dns_cache=not names,
        )
    return aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout())


class Gateway:
    def __init__(self, session: aiohttp.ClientSession, address: str) -> None:
        self._session = session
        self.address = address

    async def append(self, value: bytes) -> Header:
        # `ignore_lease` makes a put fail if the key is absent: until the cluster is bootstrapped.
        request = {"key": LOG_KEY, "value": value, "ignore_lease": True}
        return (await self._call("kv/put", request, _Done)).header

    async def probe(self) -> Header:
        """A write that needs a quorum like any other, and changes nothing."""
        return (await self._call("kv/deleterange", {"key": PROBE_KEY}, _Done)).header

    async def bootstrap(self, values: dict[bytes, bytes]) -> None:
        """Writes `values` at once, unless the cluster is bootstrapped already."""
        request = {
            "compare": [{"key": BOOTSTRAP_KEY, "target": "VERSION", "version": 0}],
            "success": [{"request_put": {"key": k, "value": v}} for k, v in values.items()],
        }
        await self._call("kv/txn", request, _Done)

    async def bootstrap_of(self, cluster_id: int) -> Bootstrap:
        with _as_member_error(self.address):
            return read_bootstrap(await self.read_constant(BOOTSTRAP_KEY, cluster_id))

    async def read_constant(self, key: bytes, cluster_id: int) -> bytes:
        """Reads a key that never changes within a cluster, and so cannot be stale."""
        reply = await self._call("kv/range", {"key": key, "serializable": True}, _Range)
        if cluster_id != reply.header.cluster_id or reply.header.revision < BOOTSTRAP_REVISION:
            raise MemberError(f"{self.address}: the ledger is being bootstrapped")
        if [each.mod_revision for each in reply.kvs] != [BOOTSTRAP_REVISION]:
            raise SpoiltError(f"{self.address}: a stray write has changed {key!r}")
        return reply.kvs[0].value

    async def compact(self, revision: int, cluster_id: int) -> None:
        """A revision means another position in another cluster, and the request can name none.

        So the cluster is checked once the request has its connection, which ends with that etcd.
        """

        async def request() -> AsyncIterator[bytes]:
            if (await self.status()).header.cluster_id != cluster_id:
                raise MemberError(f"{self.address}: it is in another cluster now")
            yield msgspec.json.encode({"revision": revision})

        await self._call("kv/compaction", request(), _Done)

    async def status(self) -> Status:
        return await self._call("maintenance/status", {}, Status)

    async def syncs(self) -> Syncs:
        with _as_member_error(self.address):
            plain = {"Accept-Encoding": "identity"}
            async with self._session.get(f"https://{self.address}/metrics", headers=plain) as page:
                found = _SYNCS.search(await page.read())
        if not found:
            raise MemberError(f"{self.address}: it does not report its syncs")
        return Syncs(float(found[1]), float(found[2]))

    async def cluster_line(self) -> tuple[int, ...]:
        """Returns the oldest line of etcd that could join, such as (3, 5), once that is decided."""
        with _as_member_error(self.address):
            async with self._session.get(f"https://{self.address}/version") as page:
                found = re.search(rb'"etcdcluster":"(\d+)\.(\d+)', await page.read())
        return tuple(map(int, found.groups())) if found else ()

    async def hand_over(self, peer_id: int) -> None:
        """Has the leader pass the lead on."""
        await self._call("maintenance/transfer-leadership", {"targetID": str(peer_id)}, dict)

    async def peers(self) -> list[Peer]:
        return (await self._call("cluster/member/list", {}, _Peers)).members

    async def remove(self, peer_id: int) -> None:
        await self._change_members("remove", {"ID": str(peer_id)}, _Done)

    async def readdress(self, peer_id: int, url: str) -> list[Peer]:
        request = {"ID": str(peer_id), "peerURLs": [url]}
        return (await self._change_members("update", request, _Peers)).members

    async def add_learner(self, url: str) -> tuple[int, list[Peer]]:
        """Returns the learner's ID, and the cluster's etcds."""
        request = {"peerURLs": [url], "isLearner": True}
        added = await self._change_members("add", request, _Added)
        return added.member.id, added.members

    async def add_voter(self, url: str) -> list[Peer]:
        return (await self._change_members("add", {"peerURLs": [url]}, _Added)).members

    async def promote(self, peer_id: int) -> None:
        await self._change_members("promote", {"ID": str(peer_id)}, _Done)

    @contextlib.asynccontextmanager
    async def watch(self, revision: int) -> AsyncIterator["Watch"]:
        """The changes to the log from `revision` on."""
        request = {"create_request": {"key": LOG_KEY, "start_revision": revision}}
        with _as_member_error(self.address):
            response = await self._post("watch", request)
        try:
            yield Watch(self.address, response.content)
        finally:
            response.close()

    async def _change_members(self, change: str, request: object, kind: type[Reply]) -> Reply:
        """Asks for a change of the cluster's members, once the leader has finished the last one.

        etcd answers a change just before its Raft counts that as applied. Raft drops another that
        comes in between, and etcd never answers it. A write commits only after that moment.

        Another member's change may still come in between. Later writes then overtake this one.
        """

        async def until_overtaken() -> Reply:
            for _ in range(_OVERTAKING_WRITES):
                await asyncio.sleep(_OVERTAKING_APART_S)
                await self.probe()
            raise MemberError(f"{self.address}: it has dropped a change of members")

        await self.probe()
        return await race(self._call(f"cluster/member/{change}", request, kind), until_overtaken())

    async def _call(self, path: str, request: object, kind: type[Reply]) -> Reply:
        with _as_member_error(self.address):
            async with await self._post(path, request) as response:
                body = await response.read()
            if response.status != 200:
                error = SpoiltError if any(words in body for words in _ALARMS) else MemberError
                raise error(f"{self.address}: {body[:200].decode(errors='replace')}")
            return msgspec.json.decode(body, type=kind, strict=False)

    async def _post(self, path: str, request: object) -> aiohttp.ClientResponse:
        """The session may be closed before or during this, as when a generation ends."""
        url = f"https://{self.address}/v3/{path}"
        data = request if isinstance(request, AsyncIterator) else msgspec.json.encode(request)
        try:
            if not self._session.closed:
                return await self._session.post(url, data=data)
        except asyncio.CancelledError:
            # Closing cancels the wait for a host's address or for a free connection, not our task.
            task = asyncio.current_task()
            if not self._session.closed or (task and task.cancelling()):
                raise
        raise MemberError(f"{self.address}: this client has been closed")


class Watch:
    def __init__(self, address: str, stream: aiohttp.StreamReader) -> None:
        self._address = address
        self._stream = stream
        self._unfinished = b""

    async def read(self) -> list[Changes]:
        """Waits for more of the stream. Nothing is lost if this is cancelled."""
        with _as_member_error(self._address):
            received = await self._stream.readany()
            if not received:
                raise MemberError(f"{self._address}: the watch was closed")
            *lines, self._unfinished = (self._unfinished + received).split(b"\n")
            return [msgspec.json.decode(line, type=_Line, strict=False).result for line in lines]


@contextlib.contextmanager
def _as_member_error(address: str) -> Iterator[None]:
    try:
        yield
    except (aiohttp.ClientError, OSError, msgspec.DecodeError, DamagedError) as error:
        raise MemberError(f"{address}: {str(error) or type(error).__name__}") from error
