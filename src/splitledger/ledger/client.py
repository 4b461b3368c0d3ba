"""A trunk server's view of the ledger: append to the log, follow it, trim it.

A write goes to the member that last answered, and to others too if it is late: see `attempts.py`.
That may append a proposal twice, which is harmless.

A watch is believed only after a write has succeeded in the same cluster, so a member of a cluster
that has been replaced is never followed. Every write and every heartbeat tells us a position that
exists. A watch that does not deliver it is stuck, whatever the cause, and is given up for another
member's. But etcd sends up to 1,000 entries as one line, so a watch is not stuck while parts of a
line still arrive. Each watch that was lately given up doubles the patience with the next, because a
busy ledger is late at every member, and a new watch costs it a handshake.

A member that the coordinator has found slow is tried last, and its watch is given up too.

A member sends each write to each watch by itself, which is most of its work and delays the next
commit. But a watch that opens behind the log is sent all that it has missed at once. So a reader
that is in no hurry `reads_in_batches`: while the log grows fast, it closes its watch for a moment,
or until it has written something itself.

What one member holds may be damaged. If two hold what no server would write, the ledger is spoilt.
"""

import asyncio
import collections
import contextlib
import functools
import ssl
from collections.abc import AsyncGenerator, Awaitable, Callable, Collection, Mapping
from typing import NamedTuple

import aiohttp

from splitledger.config.node import NodeConfig, host_of
from splitledger.config.timing import (
    GIVE_UP_S,
    REST_TICK_S,
    RETRY_S,
    WATCH_QUIET_S,
    WATCH_STUCK_S,
)
from splitledger.ledger import layout
from splitledger.ledger.attempts import Attempts
from splitledger.ledger.gateway import (
    Changes,
    Gateway,
    Header,
    MemberError,
    SpoiltError,
    Watch,
    open_session,
)
from splitledger.ledger.layout import Bootstrap
from splitledger.ledger.patience import Patience
from splitledger.protocol.messages import RaftRole
from splitledger.protocol.ports import (
    DamagedError,
    LedgerBehindError,
    LedgerSpoiltError,
    LedgerUnavailableError,
    TrimmedError,
)
from splitledger.system.concurrency import Shared, Signal, now_s
from splitledger.transport.resting import is_resting


class _Written(NamedTuple):
    """Records the member and the cluster through which a write succeeded."""

    member: Gateway
    header: Header
    bootstrap: Bootstrap
    position: int  # where the log stood after the write


Write = Callable[[Gateway], Awaitable[Header]]

FAST_ENTRIES_S = 80  # from which a new connection for each batch costs less than it saves
BATCH_S = 1.0
_LATELY_S = 2 * GIVE_UP_S


def members_nearest_first(config: NodeConfig) -> list[str]:
    """Returns the members' addresses. One on this machine saves two hops in every commit.

    The servers spread evenly over the members, and those of a failed member over the others.
    """
    members = [config.members[name].client for name in sorted(config.members)]
    if not members:
        return []
    place = [*config.servers, config.name].index(config.name)
    turn, first = divmod(place, len(members))
    rest = members[first + 1 :] + members[:first]
    second = turn % max(1, len(rest))
    members = [members[first], *rest[second:], *rest[:second]]
    own = host_of(config.servers[config.name]) if config.name in config.servers else None
    return sorted(members, key=lambda address: host_of(address) != own)


class EtcdLedger:
    """Implements `Ledger`. It uses only an etcd cluster of the given `generation`."""

    def __init__(
        self,
        addresses: list[str],
        tls: ssl.SSLContext,
        generation: int = 0,
        names: Mapping[str, str] | None = None,
        reads_in_batches: bool = False,
    ) -> None:
        """`names` says which member has each address."""
        self._reads_in_batches, self._written = reads_in_batches, Signal()
        self._names, self._avoided = names or {}, set[str]()
        self._addresses = list(addresses)  # in the order in which we try them
        self._tls = tls
        self._generation = generation
        # A server that a recovery went without may still write. Entries without this are void.
        self._mark = f"generation {generation}:".encode() if generation else b""
        self._spoilt: dict[str, str] = {}  # how members have seemed so, since the last entry
        self._bootstraps: dict[int, Bootstrap] = {}  # by cluster ID
        self._highest = 0  # the furthest position that is known to exist
        self._carried_patience = Patience(GIVE_UP_S)
        self._attempts = Attempts[_Written](lambda at: Gateway(self._session, at).status())
        self._probes = Shared(lambda: self._write(Gateway.probe))
        self._given_up_s = collections.deque[float](maxlen=3)  # the last watches that were late

    async def append(self, proposal: bytes) -> int:
        """Returns the proposal's position. `LedgerUnavailableError` means unknown: ask again."""
        value = layout.add_checksum(self._mark + proposal)
        return (await self._write(lambda member: member.append(value))).position

    async def end(self) -> int:
        """Returns the last position that was committed before this call, or a later one."""
        return (await self._probes.next()).position

    async def follow(self, after: int) -> AsyncGenerator[list[bytes], None]:
        """Yields consecutive entries from `after` + 1, until it raises."""
        source = await self._write(Gateway.probe)
        if source.position < after:
            raise LedgerBehindError(source.position, after)
        self._highest = source.position
        try:
            async with contextlib.aclosing(self._entries(source, after)) as batches:
                async for entries in batches:
                    self._spoilt.clear()
                    mark = self._mark
                    yield [each[len(mark) :] if each.startswith(mark) else b"" for each in entries]
        except (MemberError, DamagedError, TimeoutError) as error:
            self._note_failure(source.member, error)
            if isinstance(error, TimeoutError):
                self._given_up_s.append(now_s())
            # That member is tried last next time.
            self._addresses.sort(key=lambda address: address == source.member.address)
            raise self._unavailable(str(error) or "a member did not answer") from error

    async def trim(self, through: int) -> None:
        source = await self._write(Gateway.probe)
        if through <= source.bootstrap.position:
            return  # carried entries are one value, and go together at the next bootstrap
        try:
            async with asyncio.timeout(GIVE_UP_S):
                await source.member.compact(
                    source.bootstrap.revision_of(through), source.header.cluster_id
                )
        except (MemberError, TimeoutError) as error:
            if "has been compacted" not in str(error):
                raise LedgerUnavailableError(f"could not trim the log: {error}") from error

    def heed(self, position: int, slow: Collection[str]) -> None:
        self._highest = max(self._highest, position)
        self._avoided = {address for address, name in self._names.items() if name in slow}

    async def raft_roles(self) -> dict[str, RaftRole]:
        """Whether each member that answers is the leader, a follower and so on, by its name."""
        return dict(filter(None, await asyncio.gather(*map(self._raft_role_at, self._addresses))))

    async def _raft_role_at(self, address: str) -> tuple[str, RaftRole] | None:
        member = Gateway(self._session, address)
        try:
            async with asyncio.timeout(WATCH_QUIET_S):
                status, peers = await member.status(), await member.peers()
        except (MemberError, TimeoutError):
            return None
        for peer in peers:
            if peer.id == status.header.member_id:
                if not status.leader:
                    return peer.name, "leaderless"
                if peer.id == status.leader:
                    return peer.name, "leader"
                return peer.name, "learner" if peer.learner else "follower"
        return None

    async def close(self) -> None:
        await self._session.close()
        await self._attempts.close()

    @functools.cached_property
    def _session(self) -> aiohttp.ClientSession:
        return open_session(self._tls, remembers=[*map(host_of, self._addresses)])

    async def _write(self, write: Write) -> _Written:
        addresses = sorted(self._addresses, key=self._avoided.__contains__)
        try:
            written = await self._attempts.write(addresses, functools.partial(self._attempt, write))
        except MemberError as error:
            raise self._unavailable(str(error)) from None
        self._note(written)
        return written

    async def _attempt(self, write: Write, address: str) -> _Written:
        member = Gateway(self._session, address)
        try:
            header = await write(member)
            if header.cluster_id not in self._bootstraps:
                self._bootstraps[header.cluster_id] = await member.bootstrap_of(header.cluster_id)
        except MemberError as error:
            self._note_failure(member, error)
            raise
        if header.revision < layout.BOOTSTRAP_REVISION:
            raise MemberError("the ledger is being bootstrapped")
        bootstrap = self._bootstraps[header.cluster_id]
        if bootstrap.job:
            raise MemberError(f"{address}: its cluster is of release 0.2.0")
        if bootstrap.generation != self._generation:
            raise MemberError(f"{address}: its cluster is of another generation")
        return _Written(member, header, bootstrap, bootstrap.position_at(header.revision))

    def _note_failure(self, member: Gateway, error: Exception) -> None:
        if isinstance(error, SpoiltError | DamagedError):
            self._spoilt[member.address] = str(error)

    def _unavailable(self, problem: str) -> LedgerUnavailableError:
        if len(self._spoilt) > 1:
            return LedgerSpoiltError(f"the ledger is corrupt ({min(self._spoilt.values())})")
        return LedgerUnavailableError(problem)

    def _note(self, written: _Written) -> None:
        """The member that has answered is tried first next time."""
        self._addresses.sort(key=lambda address: address != written.member.address)
        self._highest = max(self._highest, written.position)
        self._written.notify()

    async def _carried(self, member: Gateway, cluster_id: int) -> list[bytes]:
        """They are one large value, which every server may be reading over one thin link."""
        async with self._carried_patience.attempt():
            value = await member.read_constant(layout.CARRIED_KEY, cluster_id)
        return layout.read_carried(value)

    async def _entries(self, source: _Written, position: int) -> AsyncGenerator[list[bytes], None]:
        member, header, bootstrap, _ = source
        if position < bootstrap.trimmed:
            raise TrimmedError(through=bootstrap.trimmed)
        if position < bootstrap.position:
            yield (await self._carried(member, header.cluster_id))[position - bootstrap.trimmed :]
            position = bootstrap.position
        while True:
            async with contextlib.aclosing(self._watched(source, position)) as batches:
                since, since_s = position, now_s()
                async for entries in batches:
                    position += len(entries)
                    yield entries
                    is_fast = position - since > FAST_ENTRIES_S * (now_s() - since_s + BATCH_S)
                    if self._reads_in_batches and is_fast and position >= self._highest:
                        break
                    if now_s() > since_s + 3 * BATCH_S:
                        since, since_s = position, now_s()
            await self._written.until(lambda: self._highest > position, BATCH_S)  # noqa: B023

    @property
    def _patience(self) -> int:
        """Returns by how much the timeouts of a watch are multiplied."""
        return 1 << sum(now_s() < at_s + _LATELY_S for at_s in self._given_up_s)

    async def _watched(self, source: _Written, position: int) -> AsyncGenerator[list[bytes], None]:
        """Yields what one watch delivers, until it raises."""
        member, bootstrap = source.member, source.bootstrap
        async with contextlib.AsyncExitStack() as stack:
            async with asyncio.timeout(WATCH_QUIET_S * self._patience):
                opening = member.watch(bootstrap.revision_of(position + 1))
                watch = await stack.enter_async_context(opening)
            timer, is_last_resort = _WatchTimer(), member.address in self._avoided
            while True:
                if member.address in self._avoided and not is_last_resort:
                    raise MemberError(f"{member.address}: it is slow")
                changes, waited_s = await _read_briefly(watch, position < self._highest)
                if changes == []:
                    timer.quiet_s = timer.overdue_s = 0
                    continue
                entries = _consecutive(changes or [], source, position)
                position += len(entries)
                if entries:
                    yield entries
                timer.note(waited_s, position, self._highest)
                if timer.overdue_s > WATCH_STUCK_S * self._patience:
                    raise TimeoutError(f"{member.address}: stuck at position {position}")
                if timer.quiet_s > WATCH_QUIET_S:
                    await self._write(Gateway.probe)
                    timer.quiet_s = 0


class _WatchTimer:
    """Times only the waits for a member, so that this server's slowness is not blamed on it."""

    def __init__(self) -> None:
        self.quiet_s = 0.0  # since the watch last delivered anything
        self.overdue_s = 0.0  # since it has owed us `_due`
        self._position = 0
        self._due = 0  # a position that exists

    def note(self, waited_s: float, position: int, highest: int) -> None:
        self.quiet_s = self.quiet_s + waited_s if position == self._position else 0
        self._position = position
        if position < self._due:
            self.overdue_s += waited_s
        else:
            self._due, self.overdue_s = highest, 0


async def _read_briefly(watch: Watch, is_behind: bool) -> tuple[list[Changes] | None, float]:
    """The lines that the watch ends within `RETRY_S`, and the wait. None if no byte has come.

    A server at rest waits for longer, unless it knows of an entry that it lacks.
    """
    started = asyncio.get_running_loop().time()
    changes = None
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(REST_TICK_S if is_resting() and not is_behind else RETRY_S):
            changes = await watch.read()
    return changes, min(asyncio.get_running_loop().time() - started, RETRY_S)


def _consecutive(changes: list[Changes], source: _Written, after: int) -> list[bytes]:
    """The entries in `changes`. Raises unless they follow on from `after` without a gap."""
    entries: list[bytes] = []
    for change in changes:
        if change.header.cluster_id != source.header.cluster_id:
            raise MemberError(f"{source.member.address}: it is in another cluster now")
        if change.compact_revision:
            raise TrimmedError(through=source.bootstrap.position_at(change.compact_revision) - 1)
        if change.canceled:
            raise MemberError(f"{source.member.address}: the watch was cancelled")
        for event in change.events:
            if source.bootstrap.position_at(event.kv.mod_revision) != after + len(entries) + 1:
                raise SpoiltError(
                    f"{source.member.address}: a stray write lies between two entries"
                )
            entries.append(layout.strip_checksum(event.kv.value))
    return entries
