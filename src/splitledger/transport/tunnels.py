"""Carries a connection between two trunk servers through a ledger member.

A member listens on no port of its own, so it dials both ends. It keeps an `OfferTunnel` open at
each server. A server that needs a *tunnel* answers with the name of the other server. The member
dials that one, passes bytes between the two conversations, and makes a new offer.

The two servers then shake hands inside the tunnel, as on any connection. So the member can neither
read what they say nor speak for either. `trunk/membership/detours.py` decides when to use one.
"""

import asyncio
import collections
import contextlib
import socket
from collections.abc import Awaitable, Callable
from typing import NoReturn

from splitledger.config.node import role_of
from splitledger.config.timing import CHECK_IN_EVERY_S, LOOK_S, REST_TICK_S, timing
from splitledger.protocol.messages import Content, OfferTunnel, Tunnel
from splitledger.protocol.ports import Channel, DeclinedError, LinkError, Network
from splitledger.system.concurrency import Signal, both, now_s, race
from splitledger.transport.resting import doze, is_resting, until_stirred

_PIECE_BYTES = 31 << 10  # a channel can receive while it sends a frame that is so small


async def keep_offering(network: Network) -> NoReturn:
    """Is a member's part, for all the servers of one job."""

    async def offer(server: str) -> None:
        is_taken = False
        while not is_taken:
            was_resting = is_resting()
            with contextlib.suppress(LinkError):  # which is also how a tunnel ends
                async with network.dial(server) as near:
                    wanted, is_taken = await _until_wanted(near), True
                    offers.create_task(offer(server))
                    async with network.dial(wanted.server) as far:
                        await far.send(Tunnel(server))
                        await race(_pass_on(near, far), _pass_on(far, near))
            await asyncio.sleep(CHECK_IN_EVERY_S * (was_resting == is_resting()))

    offered: set[str] = set()
    async with asyncio.TaskGroup() as offers:
        while True:
            for server in {*network.servers} - offered:
                offered.add(server)
                offers.create_task(offer(server))
            await doze(LOOK_S)


async def _until_wanted(near: Channel) -> Tunnel:
    """An offer is made anew whenever the member begins to rest, or is stirred."""

    async def until_outdated() -> NoReturn:
        while is_resting() == is_slack:
            await (until_stirred() if is_slack else asyncio.sleep(REST_TICK_S))
        raise LinkError("the offer is due to be made anew")

    await near.send(OfferTunnel(is_slack := is_resting()))
    near.slacken(is_slack)
    wanted = await race(near.receive(Tunnel), until_outdated())
    near.slacken(False)
    return wanted


class Tunnels:
    """Is a server's part."""

    def __init__(self) -> None:
        # By member: the ends that wait for its next offer, each with the server that it is for.
        self._wanted = collections.defaultdict[str, dict[socket.socket, str]](dict)
        self._offers: dict[str, Channel] = {}  # the latest of each member
        self._offered_s: dict[str, float] = {}  # when each of those was last seen to stand
        self._changed = Signal()

    @property
    def members(self) -> list[str]:
        """The members whose offers still seem to stand."""
        since_s = now_s() - 2 * timing().silence_s
        return [name for name, at_s in self._offered_s.items() if at_s > since_s]

    async def connect(self, member: str, server: str) -> socket.socket:
        """Returns a plain connection that leads to the server, if the member can reach that."""
        wanted = self._wanted[member]
        with contextlib.ExitStack() as unless_connected:
            inner, outer = _pair()
            unless_connected.enter_context(inner)
            wanted[outer] = server
            self._changed.notify()
            try:
                if not await self._changed.until(lambda: outer not in wanted, timing().silence_s):
                    raise LinkError(f"{member} offers no tunnel to {server}")
            finally:
                if wanted.pop(outer, None):
                    outer.close()
            unless_connected.pop_all()
        return inner

    async def answer(
        self,
        channel: Channel,
        opening: OfferTunnel | Tunnel,
        serve: Callable[[socket.socket], Awaitable[None]],
    ) -> None:
        """Holds the last conversation of a member's connection. `serve` answers a caller in it."""

        async def carry(outer: socket.socket) -> None:
            with outer, contextlib.suppress(LinkError):  # `serve` still reads what has come
                await _carry(channel, outer)

        async def serve_inside(inner: socket.socket) -> None:
            with inner:
                await serve(inner)

        if role_of(channel.peer) != "ledger":
            raise DeclinedError("forbidden")
        if isinstance(opening, OfferTunnel):
            await self._hold(channel, opening.is_slack)
        else:
            inner, outer = _pair()
            with inner, outer:
                await both(carry(outer), serve_inside(inner))

    async def _hold(self, offer: Channel, is_slack: bool) -> None:
        """Keeps an offer until it is needed, or until the member has gone or made another."""
        member, wanted = offer.peer, self._wanted[offer.peer]
        self._offers[member], patience_s = offer, timing().silence_s + 2 * REST_TICK_S * is_slack
        offer.slacken(is_slack)
        while True:
            self._offered_s[member] = now_s()
            await self._changed.until(lambda: wanted, timing().silence_s)
            if self._offers[member] is not offer or offer.silent_s() >= patience_s:
                return
            if wanted:
                break
        outer, server = wanted.popitem()
        self._changed.notify()
        offer.slacken(False)
        with outer:
            await offer.send(Tunnel(server))
            await _carry(offer, outer)


def _pair() -> tuple[socket.socket, socket.socket]:
    try:
        ends = socket.socketpair()
    except OSError as error:
        raise LinkError(f"cannot open a tunnel: {error}") from None
    for end in ends:
        end.setblocking(False)
    return ends


async def _carry(channel: Channel, end: socket.socket) -> NoReturn:
    """Passes bytes both ways, until either side hangs up."""
    loop = asyncio.get_running_loop()

    async def outwards() -> None:
        while piece := await loop.sock_recv(end, _PIECE_BYTES):
            await channel.send(Content(), piece)
            await asyncio.sleep(0)

    async def inwards() -> None:
        while True:
            await loop.sock_sendall(end, await _next_piece(channel))

    with contextlib.suppress(OSError):  # the connection inside has been closed
        await race(outwards(), inwards())
    raise LinkError("the tunnel has ended")


async def _pass_on(source: Channel, sink: Channel) -> NoReturn:
    while True:
        await sink.send(Content(), await _next_piece(source))


async def _next_piece(channel: Channel) -> memoryview:
    await asyncio.sleep(0)  # a steady stream must not hold the event loop
    await channel.receive(Content)
    if channel.unread_bytes > _PIECE_BYTES:
        raise LinkError(f"{channel.peer} violates the protocol")
    return await channel.receive_payload()
