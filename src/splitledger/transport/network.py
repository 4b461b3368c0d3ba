"""A node's connections: those that it dials to trunk servers and, on a server, those it answers.

Either way a connection begins with a handshake, in which both ends show a certificate and name
their release and job. It then carries one conversation after another. One that ends in an error
closes the connection, so the next never reads what is left of it.

An *order* is a notice for the queue, or an entry that an operator or a server proposes. It takes
effect at every node, and for good. So a server that may have missed a revocation, while it was down
or cut off, asks the other servers for their lists before it takes one. An
order to prune deletes, so it also waits for the lists of the members, which it needs in any case.
"""

import asyncio
import collections
import contextlib
import logging
import math
import re
import socket
import weakref
from collections.abc import AsyncIterator, Callable, Mapping

from msgspec.structs import replace

from splitledger.config.job import MEMBERS
from splitledger.config.limits import Limits
from splitledger.config.node import NodeConfig, role_of
from splitledger.config.own_limits import own_limits
from splitledger.config.timing import (
    CORE_REVOCATIONS_EVERY_S,
    LINGER_S,
    LOOK_S,
    OPENING_S,
    RETRY_AT_ONCE_S,
    REUSE_S,
    SERVER_SILENCE_S,
    timing,
)
from splitledger.errors import BadInputError, FatalError
from splitledger.identity.credentials import Credentials
from splitledger.protocol.entries import Drain, Prune, PruneAround, Retire, Stop, StopWaiting
from splitledger.protocol.machines import Machines
from splitledger.protocol.messages import (
    MOST_ORDER_BYTES,
    AskRevoked,
    Failure,
    Message,
    OfferTunnel,
    OtherJob,
    OtherRelease,
    Propose,
    Revoked,
    Store,
    SwapRevoked,
    Tunnel,
)
from splitledger.protocol.notices import Notice, SiteNotice
from splitledger.protocol.ports import (
    DamagedError,
    DeclinedError,
    Handler,
    LinkError,
    OtherReleaseError,
)
from splitledger.protocol.release import NUMBERS, RELEASE, RUNNING, job_in, label_of, release_in
from splitledger.protocol.sightings import Sightings
from splitledger.system.concurrency import every, first_cause, now_s
from splitledger.transport import session
from splitledger.transport.allowance import Allowance
from splitledger.transport.bypass import Bypass
from splitledger.transport.channel import MAX_MESSAGE_BYTES, TlsChannel
from splitledger.transport.crowding import Crowding, close_idle
from splitledger.transport.incoming import Incoming
from splitledger.transport.limits import CORE_ANSWER_BYTES, ConnectionLimits
from splitledger.transport.link import Link
from splitledger.transport.outgoing import Outgoing
from splitledger.transport.routes import Routes, accept, listener_at, without_delay
from splitledger.transport.tls import Tls
from splitledger.transport.trust import Trust, handshake_failure
from splitledger.transport.tunnels import Tunnels
from splitledger.transport.valve import Valve

log = logging.getLogger(__name__)

_MAX_IDLE = 16  # connections kept to each peer for each purpose


class OtherJobError(LinkError):
    """The server has accepted this node's certificate, but does not run its job."""


class OpeningError(OtherJobError):
    """The server is starting the process of a job that has ended."""


class TlsNetwork:
    """`protocol.ports.Network`. `servers` has the address of each trunk server, by name.

    It talks only to nodes of the same `job`, which is by default that of its credentials. If a
    server dials with a ledger member's name as the purpose, that member carries the connection.
    """

    def __init__(
        self,
        credentials: Credentials,
        servers: dict[str, str],
        listen: str | None = None,
        proxy: str | None = None,
        job: str | None = None,
        takes_orders: bool = False,
        trust: Trust | None = None,
        own_limits: Callable[[], Limits] = Limits,
    ) -> None:
        job = credentials.job if job is None else job
        self._credentials, self._label = credentials, label_of(job)
        self._tls = Tls(credentials, is_server=False, label=self._label)
        self._servers = dict(servers)
        self._listen = listen
        self._valve = Valve(own_limits, Allowance(credentials.enrolment / "allowance"))
        self._routes, self._tunnels = Routes(proxy, self._valve.prepare), Tunnels()
        self.bypass: Bypass | None = None  # only in a trunk server's `serve`
        self._limits, self._link = ConnectionLimits(), Link()
        self.trust = trust or Trust(credentials)
        self.sightings = Sightings()
        self._is_of_the_core = role_of(self.trust.own.name) != "hospital"
        # The connections that are kept for reuse, by peer and purpose, and since when each is idle.
        self._idle = collections.defaultdict[tuple[str, str], list[tuple[TlsChannel, float]]](list)
        self._sockets = weakref.WeakKeyDictionary[
            TlsChannel, socket.socket
        ]()  # that it has dialled
        self._swept_s, self._closings = -math.inf, 0
        self._crowding = Crowding(self._idle, self._routes.connect) if proxy else None
        self._takes_orders = takes_orders
        self._swapping, self._swapped_s = asyncio.Lock(), -math.inf

    @classmethod
    def of(
        cls,
        config: NodeConfig,
        credentials: Credentials,
        servers: dict[str, str] | None = None,
        job: str | None = None,
    ) -> "TlsNetwork":
        """Returns one that only dials, through the node's proxy and within a hospital's limit."""
        is_hospital = role_of(config.name) == "hospital"
        limits = own_limits(config, credentials.enrolment) if is_hospital else Limits
        servers = config.servers if servers is None else servers
        return cls(credentials, servers, proxy=config.proxy, job=job, own_limits=limits)

    @property
    def servers(self) -> list[str]:
        return list(self._servers)

    @property
    def addresses(self) -> Mapping[str, str]:
        return self._servers

    def learn(self, addresses: Mapping[str, str]) -> None:
        for server, address in addresses.items():
            if re.fullmatch("trunk-[0-9]{1,3}", server):  # so no liar can make these grow for ever
                self._servers.setdefault(server, address)

    def move(self, addresses: Mapping[str, str]) -> None:
        """Like `learn`, but these addresses replace those that it has."""
        self.learn(addresses)
        self._servers |= {name: at for name, at in addresses.items() if name in self._servers}

    @contextlib.asynccontextmanager
    async def dial(self, peer: str, purpose: str = "") -> AsyncIterator[TlsChannel]:
        if peer not in self._servers:
            raise LinkError(f"no address is known for {peer}")
        self._valve.look()
        reused, closings = self._reuse(peer, purpose), self._closings
        channel, way = (reused, purpose) if reused else await self._connect_somehow(peer, purpose)
        try:
            with channel.conversation(is_opened=False):
                yield channel
        except BaseException as error:
            channel.close()
            if isinstance(error, LinkError) and (why := self.trust.note_rejection(peer, error)):
                raise LinkError(why) from None
            if type(error) is LinkError:
                self._close_idle(peer)  # whatever broke this one has likely broken them all
            raise
        self.trust.note_answer()
        # A worn one is not used again, but closing it now could lose the end of its last frame.
        # Nor is a bypass used again, or it would outlast the cut.
        idle = self._idle[peer, "worn" if channel.is_worn else purpose]
        if way == purpose and len(idle) < _MAX_IDLE and closings == self._closings:
            idle.append((channel, now_s()))
        else:
            channel.close()
        self._close_expired()

    @property
    def has_pools(self) -> bool:
        """A pool steers by TCP's own counters, which a valve hides."""
        return bool(session.compiled()) and not self._valve.is_limited

    def outgoing(self) -> Outgoing:
        return Outgoing(self.trust.holds, self._link)

    def incoming(self, is_expected: Callable[[int], bool]) -> Incoming:
        return Incoming(self.trust.holds, is_expected)

    @property
    def link_bytes_s(self) -> float:
        return self._link.bytes_s

    async def swap_lists(self, server: str) -> Revoked:
        """Returns a server's revocation lists, and gives it this node's."""
        own, nonce = self.trust.revocations.lists, self.trust.revocations.succession.nonce
        async with self.dial(server) as channel:
            await channel.send(
                SwapRevoked(own.core, own.edge, NUMBERS, nonce, self.trust.can_run())
            )
            return await channel.receive(Revoked)

    async def swap_lists_with_all(self) -> None:
        """Takes the lists of every server that answers, unless it has only just done so."""
        revocations = self.trust.revocations

        async def swap(server: str) -> None:
            with contextlib.suppress(LinkError, TimeoutError):
                async with asyncio.timeout(timing().silence_s):
                    lists = await self.swap_lists(server)
                await revocations.take(lists)
                revocations.told_by[server] = now_s()

        async with self._swapping:
            if now_s() > self._swapped_s + CORE_REVOCATIONS_EVERY_S:
                others = {*self._servers} - {self.trust.own.name}
                await every(swap(server) for server in others if not self.trust.has_left(server))
                self._swapped_s = now_s()
        revocations.read_again()

    def close(self) -> None:
        """A connection that is in use is closed after its conversation. It can still dial anew."""
        self._closings += 1
        for peer in self._servers:
            self._close_idle(peer)

    def _close_idle(self, peer: str) -> None:
        for (to, _), idle in self._idle.items():
            while to == peer and idle:
                idle.pop()[0].close()

    def _close_expired(self) -> None:
        """The newest connection is reused first, so the oldest would keep their descriptors."""
        if now_s() - self._swept_s > LOOK_S:
            self._swept_s = now_s()
            close_idle(self._idle, now_s() - REUSE_S)

    def _reuse(self, peer: str, purpose: str) -> TlsChannel | None:
        while idle := self._idle[peer, purpose]:
            channel, since_s = idle.pop()
            is_fresh = now_s() - since_s < REUSE_S and self._valve.suits(self._sockets[channel])
            if is_fresh and self.trust.holds(channel) and channel.is_idle():
                return channel
            channel.close()
        return None

    def new_bypass(self, can_do_without: Callable[[set[str]], bool]) -> Bypass:
        """Returns one for any network of this process, through the tunnels that this is offered."""
        return Bypass(self._tunnels, can_do_without)

    async def _connect_somehow(self, peer: str, purpose: str) -> tuple[TlsChannel, str]:
        """Also returns the member that carries the connection, or else the purpose."""
        if purpose or not self.bypass or peer == self.trust.own.name:
            return await self._connect_once_open(peer, purpose), purpose
        errors: dict[str, LinkError] = {}
        for way in self.bypass.ways_to(peer):
            try:
                channel = await self._connect_once_open(peer, way)
            except LinkError as error:
                self.bypass.note(peer, way, has_answered := isinstance(error, OtherJobError))
                if has_answered:
                    raise
                errors[way] = error
            else:
                self.bypass.note(peer, way, has_answered=True)
                return channel, way
        raise errors[purpose]

    async def _connect_once_open(self, peer: str, purpose: str) -> TlsChannel:
        until_s = now_s() + OPENING_S
        while now_s() < until_s:
            with contextlib.suppress(OpeningError):
                return await self._connect(peer, purpose)
            await asyncio.sleep(LOOK_S)
        return await self._connect(peer, purpose)

    async def _connect(self, peer: str, purpose: str) -> TlsChannel:
        if pause_s := self.trust.pause_s(peer):
            await asyncio.sleep(pause_s)
        with contextlib.ExitStack() as unless_connected:
            try:
                plain = await self._open_plain(peer, purpose)
                secure = self._tls.secure(unless_connected.enter_context(plain))
                channel = TlsChannel(secure, timing().silence_s)
                unless_connected.callback(channel.close)
                channel.is_local = self._routes.ends_here(plain) and not self._valve.is_limited
                self._sockets[channel] = plain
                if self._is_of_the_core:
                    channel.most_message_bytes = CORE_ANSWER_BYTES
                await self._greet(channel, peer)
            except LinkError as error:
                if purpose not in MEMBERS:  # it is the direct link that a person must mend
                    self.trust.note_unreached(peer, error)
                raise
            unless_connected.pop_all()
        return channel

    async def _open_plain(self, peer: str, purpose: str) -> socket.socket:
        if purpose in MEMBERS:
            tunnels = self.bypass.tunnels if self.bypass else self._tunnels
            return await tunnels.connect(purpose, peer)
        if self._crowding:
            plain = await self._crowding.connect(self._servers[peer], is_lane=bool(purpose))
        else:
            plain = await self._routes.connect(self._servers[peer])
        return self._valve.fitted_to(plain)

    async def _greet(self, channel: TlsChannel, peer: str) -> None:
        try:
            shown = await channel.shake_hands()
        except LinkError as error:
            raise handshake_failure(peer, error) from None
        if shown.name != peer:
            raise LinkError(f"name mismatch: {shown.name} answers for {peer}. Check its address")
        if not self.trust.admit(channel, shown):
            raise LinkError(f"the certificate shown for {peer} is revoked")
        if channel.peer_release == self._label:
            return
        match await channel.receive_any():
            case OtherJob(is_opening=True):
                raise OpeningError(f"{peer} has not reopened this job yet. See its log")
            case OtherJob(is_removed=True):
                raise OtherJobError(f"{peer} has deleted this job, as the operator has removed it")
            case OtherRelease(own=theirs) if theirs != RELEASE:
                with contextlib.suppress(LinkError):  # it hears the same at its next call
                    await self._hear_other_release(channel, theirs)
                raise OtherReleaseError(_other_release(peer, theirs), theirs)
        raise OtherJobError(
            f"{peer} accepts no message for this job, as it is starting or runs another job. See "
            "`splitledger jobs DIR`"
        )

    async def _hear_other_release(self, channel: TlsChannel, theirs: str) -> None:
        """Takes the order to switch and the revocations, as a member that is late still votes."""
        revocations = self.trust.revocations
        if 0 < channel.unread_bytes <= MOST_ORDER_BYTES:
            order = bytes(await channel.receive_payload())
            await revocations.take(replace(revocations.lists, switch=order))
        if (release := release_in(theirs)) and release.wire > RUNNING.wire:
            await channel.receive(OtherRelease)
            if channel.unread_bytes <= MAX_MESSAGE_BYTES:
                core = bytes(await channel.receive_payload())
                await revocations.take(replace(revocations.lists, core=core))

    async def serve(self, handler: Handler) -> None:
        self._answering = Tls(self._credentials, is_server=True, label=self._label)
        with self._open_listener() as listener:
            async with asyncio.TaskGroup() as connections:
                while True:
                    try:
                        plain, (address, _) = await accept(listener)
                        if self._limits.turns_away(address):
                            plain.close()
                        else:
                            connections.create_task(self._take(plain, address, handler))
                    except OSError as error:
                        log.warning("could not accept a connection: %s", error)
                        await asyncio.sleep(RETRY_AT_ONCE_S)
                    await asyncio.sleep(0)  # a flood of callers must not hold the event loop

    def _open_listener(self) -> socket.socket:
        try:
            listener = listener_at(self._listen or "")
        except (OSError, ValueError, OverflowError) as error:
            raise BadInputError(
                f"cannot listen on {self._listen}: {error}. Set `listen` to a free local address."
            ) from None
        listener.setblocking(False)
        return listener

    async def _take(self, plain: socket.socket, address: str, handler: Handler) -> None:
        with plain:
            await self._serve_caller(plain, address, handler)

    def _other_job(self, caller: str, job: str) -> OtherJob:
        return OtherJob(is_opening=False)

    async def _serve_caller(
        self, plain: socket.socket, address: str, handler: Handler, job: str | None = None
    ) -> None:
        """Whatever a caller brings about ends its connection, and never the server."""
        try:
            secure = self._answering.secure(without_delay(plain))
        except (OSError, MemoryError) as error:
            return log.warning("could not accept a connection: %s", error)
        channel = TlsChannel(secure, SERVER_SILENCE_S)
        channel.is_local = self._routes.ends_here(plain)
        try:
            with contextlib.closing(channel), contextlib.suppress(LinkError, TimeoutError):
                async with self._limits.stranger(address):
                    await self._identify(channel, address, job)
                with self._limits.known(channel, address):
                    if channel.peer_release == self._label:
                        await self._answer(channel, handler)
                    else:
                        await asyncio.sleep(LINGER_S)
        except Exception as error:
            if isinstance(first_cause(error), FatalError | DamagedError):
                raise  # which is news of this server, and not of its caller
            log.exception("a connection with %s has failed", channel.peer or address)

    async def _identify(self, channel: TlsChannel, address: str, job: str | None) -> None:
        """Shakes hands. A caller that is turned away is told why. It may be known to want `job`."""
        try:
            with self._limits.charged_if_failed(channel, address):
                if not self.trust.admit(channel, await channel.shake_hands()):
                    await channel.send(Failure("revoked"))
                    raise LinkError(f"{channel.peer} is revoked")
                if (theirs := channel.peer_release or "another release") == self._label:
                    return
                if (job := job_in(theirs) if job is None else job) is None:
                    # Its handshake has not failed, so others at its address must not pay for it.
                    self.sightings.note_other_wire(channel.peer, theirs, now_s())
                    self._limits.tell(address, _other_release(channel.peer, theirs))
                    revocations = self.trust.revocations
                    await channel.send(OtherRelease(RELEASE), revocations.switch.content)
                    with contextlib.suppress(LinkError):  # as it need not wait for this
                        await channel.send(OtherRelease(RELEASE), revocations.core.content)
                else:
                    await channel.send(self._other_job(channel.peer, job))
        except LinkError as error:
            self._limits.tell(address, str(error))
            await asyncio.sleep(LINGER_S)
            raise

    async def _answer(self, channel: TlsChannel, handler: Handler) -> None:
        """Holds one conversation after another, until one of them fails."""

        async def serve_tunnelled(plain: socket.socket) -> None:
            await self._take(plain, f"a tunnel of {channel.peer}", handler)

        while True:
            async with asyncio.timeout(SERVER_SILENCE_S):  # however slowly it drips
                opening = await channel.receive_any()
            if not self.trust.holds(channel):
                return
            with channel.conversation():
                try:
                    if isinstance(opening, AskRevoked | SwapRevoked):
                        self.sightings.note(channel.peer, opening.release, now_s(), opening.can_run)
                    if isinstance(opening, AskRevoked | SwapRevoked | Revoked):
                        await self.trust.revocations.answer(channel, opening)
                        continue
                    if isinstance(opening, OfferTunnel | Tunnel):
                        await self._tunnels.answer(channel, opening, serve_tunnelled)
                        return
                    if self._takes_orders and _is_order(channel.peer, opening):
                        await self._require_unrevoked(channel, opening)
                    serials = opening.serials if isinstance(opening, Store) else ()
                    if any(map(self.trust.revocations.has, serials)):
                        raise DeclinedError("forbidden")
                    await handler(channel, opening)
                except DeclinedError as declined:
                    await channel.send(Failure(declined.reason))
                    return

    async def _require_unrevoked(self, channel: TlsChannel, order: Message) -> None:
        # The servers that know may all be away, but no order reaches the log without the members.
        since_s = now_s() - 2 * (CORE_REVOCATIONS_EVERY_S + timing().silence_s)
        told_by = self.trust.revocations.told_by
        fresh = [name for name in told_by if role_of(name) == "ledger" and told_by[name] > since_s]
        if _cannot_be_undone(order) and len(fresh) < 2:
            raise DeclinedError("not-ready")
        await self.swap_lists_with_all()
        if not self.trust.holds(channel):
            raise DeclinedError("revoked")
        if isinstance(order, Propose) and role_of(channel.peer) == "operator" and len(fresh) < 2:
            heard = {self.trust.own.name, *(name for name in told_by if told_by[name] > since_s)}
            if not all(map(self.trust.has_left, {*self._servers} - heard)):
                raise DeclinedError("not-ready")
        # One member is not enough, as it may have been away with this server, on its machine.
        machines = Machines.at(self._servers)
        servers = {self.trust.own.name, *told_by} & {*self._servers}
        members = [name for name in told_by if role_of(name) == "ledger"]
        if not (machines.survive_a_loss(servers, among=self._servers) or len(members) > 1):
            raise DeclinedError("not-ready")


def _cannot_be_undone(order: Message) -> bool:
    final = Prune | PruneAround | Stop | StopWaiting | Retire | Drain
    return isinstance(order, Propose) and isinstance(order.entry, final)


def _is_order(caller: str, opening: Message) -> bool:
    if isinstance(opening, Propose):
        return role_of(caller) != "hospital"
    return isinstance(opening, Notice | SiteNotice)


def _other_release(peer: str, release: str) -> str:
    return f"{peer} runs {release}, but this node runs {RELEASE}. Upgrade the older of the two"
