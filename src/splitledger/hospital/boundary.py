"""The hospital's conversations with trunk servers. Only this and `lanes.py` touch the network.

All that leaves goes through `Outlet.send`. That lets out only the messages in `Outgoing`, which
hold small numbers, digests, signatures, reasons from a closed list and the hospital's own name and
certificate, so there is no place in them for a text. Only two have a payload: once in a pass each,
and of the size that the cut and its bitmaps give. Every message is in the egress record, and on
the disk, before it is on the wire.

A payload may then travel in pieces, which count as parts of its message: see `lanes.py`. If the
activations leave while they are being made, their first part gets a line of its own beforehand.
"""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Iterator
from dataclasses import dataclass
from typing import Any, NoReturn, Self, TypeVar

import msgspec
from blake3 import blake3

from splitledger.config.policy import Policy
from splitledger.config.timing import LONGEST_CONVERSATION_S, RETRY_SOON_S
from splitledger.errors import BadInputError, FatalError
from splitledger.hospital.lanes import Lanes, Opened
from splitledger.identity.renewals import is_well_formed
from splitledger.protocol import ports
from splitledger.protocol.entries import (
    ROUNDED_TO,
    Evaluation,
    Join,
    NoScore,
    Proposal,
    Score,
    encode,
)
from splitledger.protocol.messages import (
    MOST_NEWS,
    ActivationGradient,
    Activations,
    Ask,
    AskQueue,
    AskRenewal,
    AskRevoked,
    AskSnapshots,
    Done,
    Failure,
    FeatureGradient,
    Features,
    FetchCode,
    Follow,
    Grant,
    Lane,
    Measured,
    Message,
    Miscomputed,
    News,
    NoRoom,
    Propose,
    Recompute,
    Redirect,
    Revoked,
    Snapshots,
    Stranded,
    Submission,
    Vote,
)
from splitledger.protocol.models import Arriving, Buffer, Cut, HospitalModel, HospitalPass, Making
from splitledger.protocol.notices import SiteNotice, author_of
from splitledger.protocol.points import reach
from splitledger.protocol.ports import (
    PART,
    Channel,
    DeclinedError,
    Departure,
    Egress,
    Incoming,
    LinkError,
    M,
    Network,
    Workers,
)
from splitledger.protocol.rights import may_propose
from splitledger.protocol.signatures import vouches_for
from splitledger.protocol.steps import DIGEST_BYTES, StepId, digest
from splitledger.system.buffers import aligned_buffer
from splitledger.system.concurrency import now_s, race, stop

log = logging.getLogger(__name__)

T = TypeVar("T")

Outgoing = (
    Ask
    | Recompute
    | Activations
    | FeatureGradient
    | Lane
    | Vote
    | Follow
    | Propose
    | AskRevoked
    | AskRenewal
    | AskSnapshots
    | Failure
    | AskQueue
    | FetchCode
    | SiteNotice
)

Turn = Callable[[], Awaitable[None]]  # returns when a message may leave

# Of the activations. It takes a fast link about as long as the rest takes to be made and recorded.
_FIRST_PART, _LEAST_PART_BYTES = 1 / 4, 1 << 20
_CACHED_BYTES = 1 << 20  # so much is made at a time, and hashed while it is in the cache
_THIN_TURN = 1.1  # times a download. The next step's backward pass may overlap what is left.

_decode = msgspec.msgpack.Decoder(Outgoing).decode


class MiscomputedError(LinkError):
    """A server cannot make an old version of the trunk again, though another server may."""

    def __init__(self, said: Miscomputed) -> None:
        super().__init__(f"round {said.round}, which {said.server} made, now gives other weights")


class NoRoomError(BadInputError):
    """The servers' disks could not hold the job's history if this hospital joined."""

    def __init__(self, said: NoRoom) -> None:
        super().__init__(said.why)
        self.has_begun = said.has_begun


@dataclass(frozen=True)
class Parcel:
    """A payload with its digest. The thread that computes the payload also computes the digest."""

    data: Buffer
    digest: bytes

    @classmethod
    def of(cls, data: Buffer) -> Self:
        return cls(data, digest(data))


class Unfinished:
    """A step's activations, of which the `first` part leaves while the rest is being made."""

    def __init__(self, data: memoryview, make: Making, first_bytes: int) -> None:
        self.data, self._make, self._hasher = data, make, blake3()
        self.first = self._made(0, first_bytes)

    @property
    def digest(self) -> bytes:
        """Of all that has been made so far."""
        return self._hasher.digest(DIGEST_BYTES)

    def finish(self) -> Parcel:
        """It is for a worker's thread."""
        return self._made(len(self.first.data), len(self.data))

    def _made(self, done_bytes: int, size_bytes: int) -> Parcel:
        for start in range(done_bytes, size_bytes, _CACHED_BYTES):
            self._make(end := min(size_bytes, start + _CACHED_BYTES))
            self._hasher.update(self.data[start:end])
        return Parcel(self.data[:size_bytes], self.digest)


def begin_step(
    model: HospitalModel, state: bytes, batch: int, has_lanes: bool
) -> tuple[HospitalPass, Parcel | Unfinished]:
    """Like `begin_pass`, but it leaves what it can to be computed behind the wire."""
    own = model.begin(state, batch)
    data, make = own.leaving()
    if has_lanes and len(data) >= 2 * _LEAST_PART_BYTES:
        return own, Unfinished(data, make, max(int(_FIRST_PART * len(data)), _LEAST_PART_BYTES))
    return own, Unfinished(data, make, len(data)).first


def begin_pass(model: HospitalModel, state: bytes, batch: int) -> tuple[HospitalPass, Parcel]:
    """Runs the bottom forward. It blocks, so it is for a worker's thread."""
    own = model.begin(state, batch)
    return own, Parcel.of(own.activations)


class Outlet:
    """The sending half of one conversation."""

    def __init__(
        self, hospital: str, channel: Channel, egress: Egress, payload_bytes: dict[type, int]
    ) -> None:
        self._hospital = hospital
        self._channel = channel
        self._egress = egress
        self.payload_bytes = payload_bytes  # of the payloads that may yet be sent
        self._step = "-"

    async def send(
        self, message: Outgoing, parcel: Parcel | None = None, turn: Turn | None = None
    ) -> None:
        """It is recorded before it waits for its turn, so the link never waits for the disk."""
        message = self._checked(message, memoryview(parcel.data).nbytes if parcel else None)
        await self._note(type(message).__name__, parcel or Parcel.of(encode(message)))
        if turn:
            await turn()
        await self._channel.send(message, parcel.data if parcel else b"")

    async def send_in_pieces(
        self,
        pool: ports.Outgoing,
        ticket: int,
        message: Activations,
        payload: Parcel | Unfinished,
        workers: Workers | None,
    ) -> None:
        """The message leaves with the first part of its payload. `workers` make the rest."""
        whole_bytes = memoryview(payload.data).nbytes
        checked = self._checked(message, whole_bytes)
        first = payload if isinstance(payload, Parcel) else payload.first

        async def finish(unfinished: Unfinished) -> Parcel:
            assert workers
            await asyncio.sleep(0)  # in which the first part's line goes to the disk
            return await workers.run(unfinished.finish)

        async def recorded() -> AsyncIterator[int]:
            await self._note(PART if rest else Activations.__name__, first)
            await self._channel.send(checked)
            yield len(first.data)
            if rest:
                await self._note(Activations.__name__, await rest[0])
                yield whole_bytes

        rest = [] if isinstance(payload, Parcel) else [asyncio.create_task(finish(payload))]
        try:
            await pool.send(ticket, payload.data, cleared=recorded())
        finally:
            await stop(*rest)

    def _checked(self, message: Outgoing, size_bytes: int | None) -> Outgoing:
        message, kind = self._declared(message), type(message)
        if size_bytes is not None and isinstance(message, Activations):
            size_bytes += message.spared_bytes  # which `Exchange.upload` has held to the bitmaps
        if size_bytes != self.payload_bytes.pop(kind, None):
            raise _stopped(kind)
        if isinstance(message, Activations) and message.submission:
            self._step = message.submission.step.id.local_text
        return message

    async def _note(self, kind: str, content: Parcel) -> None:
        size_bytes, peer = len(content.data), self._channel.peer
        await self._egress.note(Departure(peer, kind, self._step, size_bytes, content.digest))

    def _declared(self, message: Outgoing) -> Outgoing:
        """Encodes it and decodes it again, because only decoding checks its types and bounds."""
        try:
            read: Outgoing = _decode(encode(message))
        except (msgspec.MsgspecError, TypeError, OverflowError):
            raise _stopped(type(message)) from None
        if (
            read != message
            or any(step.hospital != self._hospital for step in _step_ids(read))
            or (isinstance(read, Propose) and not self._is_own(read))
            or (isinstance(read, SiteNotice) and author_of(read, None) != self._hospital)
            or (isinstance(read, AskRenewal) and not is_well_formed(read))
        ):
            raise _stopped(type(message))
        return read

    def _is_own(self, proposal: Propose) -> bool:
        entry = proposal.entry
        voucher = entry.voucher if isinstance(entry, Join) else None
        is_vouched = voucher is None or vouches_for(self._hospital, voucher, authority=None)
        return is_vouched and may_propose(self._hospital, entry)


def _step_ids(value: object) -> Iterator[StepId]:
    if isinstance(value, StepId):
        yield value
    elif isinstance(value, tuple | msgspec.Struct):
        for part in value if isinstance(value, tuple) else msgspec.structs.astuple(value):
            yield from _step_ids(part)


def _stopped(kind: type) -> FatalError:
    return FatalError(
        f"The boundary has stopped a {kind.__name__} message that is not of a declared type and "
        "shape. The message did not leave the hospital. Have this hospital's code and model "
        "checked."
    )


class Exchange:
    """One pass through the trunk. Its methods are called in this order."""

    def __init__(
        self,
        outlet: Outlet,
        channel: Channel,
        lanes: Lanes,
        cut: Cut,
        longest_s: float,
        held: contextlib.AsyncExitStack,
    ) -> None:
        """What it adds to `held` is let go of when the conversation ends."""
        self._outlet, self._channel, self._lanes = outlet, channel, lanes
        self._cut, self._longest_s = cut, longest_s
        self._studies = self._gradient_bytes = 0  # known once the activations are
        self._ticket = 0  # that the server has given the pass
        self._up: Opened[ports.Outgoing] | None = None
        self._down: Opened[Incoming] | None = None
        self._held, self._comes_back, self._takes_pieces = held, False, False
        self._turn = held.push_async_exit(contextlib.AsyncExitStack())  # of a whole payload
        self._answer: asyncio.Task[Message] | None = None  # to activations that travel in pieces
        self.upload_s = self.download_s = 0.0  # on the link, without any wait for it
        self.were_slow = False, False
        # What the server says that it read and computed, once the pass has turned back.
        self.said = ActivationGradient(0, b"")

    @property
    def has_lanes(self) -> bool:
        """Whether its pass has used lanes, which are quick only while they are warm."""
        return bool(self._up)

    @property
    def is_local(self) -> bool:
        return self._channel.is_local

    def of_studies(self, studies: int) -> None:
        """Lets out the two payloads of a batch of this size."""
        assert not self._studies, "a pass has one batch"
        self._studies = studies
        self._outlet.payload_bytes = {
            Activations: studies * self._cut.activation_bytes,
            FeatureGradient: studies * self._cut.feature_bytes,
        }

    def bounded(self, lease_s: float) -> contextlib.AbstractAsyncContextManager[None]:
        """Limits the time of a stage of a step, which may be in a task of its own."""
        return _within(self._longest_s + lease_s, self._channel.peer)

    async def ask(self, request: Ask | Recompute) -> Redirect | None:
        self._channel.bear(self._lanes.queue_s)
        self._comes_back = not isinstance(request, Recompute) or request.backward
        accepted = self._lanes.accepted_by(self._channel.peer)
        await self._outlet.send(request)
        reach("hospital.asked")
        answer, server = await self._channel.receive_any(), self._channel.peer
        if isinstance(answer, Redirect) and isinstance(request, Ask):
            return answer
        if isinstance(answer, Miscomputed) and isinstance(request, Recompute):
            raise MiscomputedError(answer)
        if not isinstance(answer, Grant):
            raise LinkError(f"{server} sent {type(answer).__name__}, not Grant")
        for lane, opened in accepted.items():
            if lane not in answer.pools:
                opened.retire()
        self._ticket, self._takes_pieces = answer.ticket or 0, answer.ticket is not None
        return None

    async def _open_lanes(self, sent_bytes: int) -> Opened[ports.Outgoing] | None:
        """Returns the pool for its activations, if they can travel in pieces."""
        lanes, up = self._lanes, None
        self._gradient_bytes = (
            self._cut.gradient_bytes(self._studies, sent_bytes) * self._comes_back
        )
        if self._takes_pieces:
            up = lanes.up(self._channel, self._ticket, sent_bytes)
            self._down = lanes.down(self._channel, self._ticket, self._gradient_bytes)
        for opened in up, self._down:
            if opened:
                self._held.callback(opened.let_go)
        self._up = up if up and await up.is_usable() else None
        lanes.are_in_use = bool(self._up)
        return self._up

    async def upload(
        self,
        activations: Parcel | Unfinished,
        submission: Submission | None = None,
        workers: Workers | None = None,
    ) -> None:
        """Returns once all of them are on their way. `workers` finish any that are unfinished."""
        reach("hospital.granted")
        cut, sent_bytes, lanes = self._cut, memoryview(activations.data).nbytes, self._lanes
        if len(cut.split(activations.data)) != self._studies:
            raise _stopped(Activations)
        spared_bytes = self._studies * cut.activation_bytes - sent_bytes
        if up := await self._open_lanes(sent_bytes):
            message = Activations(spared_bytes, submission, up.name)
            sending = self._outlet.send_in_pieces(
                up.pool, self._ticket, message, activations, workers
            )
            await self._explained(self._unless_answered(sending))
        else:
            if isinstance(activations, Unfinished):
                assert workers
                activations = await workers.run(activations.finish)
            async with contextlib.AsyncExitStack() as writing:

                async def turn() -> None:
                    if not self._channel.is_local:
                        await writing.enter_async_context(lanes.uploads.writing)
                        await self._turn.enter_async_context(lanes.uploads.turn(1.0))

                await self._outlet.send(Activations(spared_bytes, submission), activations, turn)
        reach("hospital.uploaded")

    async def _unless_answered(self, sending: Coroutine[Any, Any, None]) -> None:
        """Listens to the server meanwhile, which may end the pass, or fall silent."""
        self._answer = answer = asyncio.create_task(self._channel.receive_any())
        self._held.push_async_callback(stop, answer)
        task = asyncio.create_task(sending)
        try:
            await asyncio.wait([task, answer], return_when=asyncio.FIRST_COMPLETED)
            if answer.done():
                answer.result()
            await task
        finally:
            await stop(task)

    async def _explained(self, moving: Awaitable[T]) -> T:
        """Moves pieces. If the server has ended the pass meanwhile, this raises its reason."""
        try:
            return await moving
        except DeclinedError:
            raise
        except LinkError:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(RETRY_SOON_S):
                    await (self._answer or self._channel.receive_any())
            raise

    async def _answered(self, expected: type[M]) -> M:
        if not self._answer:
            return await self._channel.receive(expected)
        answer, self._answer = await self._answer, None
        if not isinstance(answer, expected):
            raise LinkError(f"{self._channel.peer} violates the protocol")
        return answer

    async def features(self) -> memoryview:
        is_in_pieces, said = bool(self._answer), await self._answered(Features)
        self.upload_s = self._lanes.uploads.note(said.upload_us / 1e6, is_in_pieces)
        self.were_slow = self._lanes.uploads.was_slow, False
        await self._turn.aclose()
        return await self._channel.receive_payload(self._studies * self._cut.feature_bytes)

    async def measured(self) -> bytes:
        """Comes in place of the features, and ends the pass."""
        return (await self._answered(Measured)).statistics

    async def turn_back(
        self,
        feature_gradient: bytes,
        arriving_in: Callable[[memoryview], Arriving | None] = lambda _: None,
    ) -> memoryview:
        """Has the trunk run backward, and returns the activations' gradient."""
        began_s, ticket, into = now_s(), self._ticket, aligned_buffer(self._gradient_bytes)

        async def turn_back(pool: int | None = None) -> None:
            await self._outlet.send(FeatureGradient(pool), Parcel.of(feature_gradient))
            reach("hospital.turned")

        async def hear() -> None:
            nonlocal began_s
            self.said, began_s = await self._channel.receive(ActivationGradient), now_s()

        async def in_pieces(down: Opened[Incoming]) -> None:
            await turn_back(down.name)  # first, as the rest has a round trip in which to get ready
            receiving = asyncio.create_task(down.pool.receive(ticket, into, arriving_in(into)))
            try:
                await hear()
                if not receiving.done():  # nothing else may come now, and a `Failure` raises
                    await race(asyncio.wait([receiving]), self._channel.receive(Failure))
                await receiving
            finally:
                await stop(receiving)

        down = self._down if self._down and await self._down.is_usable() else None
        if down:
            with self._lanes.expecting(self._channel.peer, ticket):
                await self._explained(in_pieces(down))
        else:
            # Those that overlap on a thin link lose packets, until their servers seem silent.
            if self._lanes.downloads.is_thin:
                await self._turn.enter_async_context(self._lanes.downloads.turn(_THIN_TURN))
            await turn_back()
            await hear()
            await self._channel.receive_payload(self._gradient_bytes, into)
        if into:  # with one model there is none, which says nothing of the link
            self.download_s = self._lanes.downloads.note(now_s() - began_s, bool(down))
            self.were_slow = self.were_slow[0], self._lanes.downloads.was_slow
        await self._turn.aclose()
        reach("hospital.downloaded")
        return into

    async def dispute(self) -> NoReturn:
        """Declines the step, as the server's receipt is for other payloads than these."""
        log.error(
            "declines a step, as %s has checked other bytes than have crossed the wire. Test the "
            "memory of that server, and then this machine's",
            self._channel.peer,
        )
        await self._outlet.send(Failure("miscomputed"))
        raise DeclinedError("miscomputed")

    async def vote(self, vote: Vote, turn: Turn) -> None:
        """Sends the vote. `turn` must return only once the hospital's gradient is durable."""
        await self._outlet.send(vote, turn=turn)
        reach("hospital.voted")

    async def until_decided(self) -> None:
        await self._channel.receive(Done)


class Boundary:
    def __init__(
        self,
        hospital: str,
        network: Network,
        egress: Egress,
        cut: Cut,
        usual_lease_s: float,
        policy: Policy,
    ) -> None:
        self._hospital = hospital
        self._egress = egress
        self._cut = cut
        self._policy = policy
        self.seen: Callable[[], tuple[int, bytes] | None] = lambda: None  # as in `Propose`
        self.does_without = False  # likewise
        self.until_working: Turn | None = None  # within the hospital's hours
        self._longest_s = usual_lease_s + LONGEST_CONVERSATION_S
        self._longest_unleased_s = self._longest_s + usual_lease_s
        self.lanes = Lanes(
            network, lambda channel, lane: Outlet(hospital, channel, egress, {}).send(lane)
        )

    @contextlib.asynccontextmanager
    async def step_at(self, server: str) -> AsyncIterator[Exchange]:
        """Holds a step's conversation, which may begin in one task and end in another.

        So it has no time limit, and each stage must be `Exchange.bounded`.
        """
        async with contextlib.AsyncExitStack() as conversation:
            async with _within(self._longest_s, server):
                channel = await conversation.enter_async_context(self.lanes.dial(server))
            yield await conversation.enter_async_context(self._pass_on(channel))

    @contextlib.asynccontextmanager
    async def exchange(self, server: str, studies: int) -> AsyncIterator[Exchange]:
        """Holds the conversation of a pass that is no step, and so has no lease.

        Nothing says how long that should take, so after one that is given up the next gets twice as
        long.
        """
        if self.until_working:
            await self.until_working()
        longest_s = self._longest_unleased_s
        try:
            async with (
                asyncio.timeout(longest_s),
                self.lanes.dial(server) as channel,
                self._pass_on(channel) as exchange,
            ):
                exchange.of_studies(studies)
                yield exchange
        except TimeoutError:
            self._longest_unleased_s = max(self._longest_unleased_s, 2 * longest_s)
            raise _unfinished(server, longest_s) from None

    @contextlib.asynccontextmanager
    async def _pass_on(self, channel: Channel) -> AsyncIterator[Exchange]:
        outlet = Outlet(self._hospital, channel, self._egress, {})
        try:
            async with contextlib.AsyncExitStack() as held:
                yield Exchange(outlet, channel, self.lanes, self._cut, self._longest_s, held)
        except DeclinedError as declined:
            if declined.reason == "non-finite":  # so that the log gets the true reason
                with contextlib.suppress(LinkError):
                    await outlet.send(Failure(declined.reason))
            raise

    async def infer(
        self, server: str, version: int, activations: Parcel, statistics: bytes | None = None
    ) -> bytes:
        """The features that this version of the trunk gives, for studies that are not trained."""
        studies = len(self._cut.split(activations.data))
        async with self.exchange(server, studies) as exchange:
            await exchange.ask(Recompute(version, studies, backward=False, statistics=statistics))
            await exchange.upload(activations)
            return bytes(await exchange.features())

    async def measure(
        self, server: str, version: int, activations: Parcel, so_far: bytes | None
    ) -> bytes:
        """Adds a batch to the statistics that this server has `so_far`, and names the new ones."""
        studies = len(self._cut.split(activations.data))
        async with self.exchange(server, studies) as exchange:
            await exchange.ask(Recompute(version, studies, False, so_far, measures=True))
            await exchange.upload(activations)
            return await exchange.measured()

    async def follow(
        self,
        server: str,
        follow: Follow,
        note: Callable[[Stranded], None] = lambda _: None,
        note_earlier: Callable[[News], None] = lambda _: None,
    ) -> News:
        """Returns the conversation's last news. If the hospital `stays`, there may be earlier."""
        async with self._dial(server) as (outlet, channel):
            await outlet.send(follow)
            if isinstance(said := await channel.receive_any(), Stranded):
                note(said)
                said = await channel.receive_any()
            for _ in range(MOST_NEWS - 1 if follow.stays else 0):
                if not (isinstance(said, News) and said.goes_on):
                    break
                note_earlier(said)
                said = await channel.receive_any()
            if not isinstance(said, News) or said.goes_on:
                raise LinkError(f"{server} violates the protocol")
            return said

    async def propose(self, server: str, entry: Proposal) -> None:
        has_failed = isinstance(entry, NoScore) and entry.why == "failed"  # which its labels decide
        if (isinstance(entry, Score) or has_failed) and not self._policy.share_scores:
            raise _stopped(type(entry))
        if isinstance(entry, Evaluation) and not self._may_share(entry):
            raise _stopped(Evaluation)
        async with self._dial(server) as (outlet, channel):
            does_without = self.does_without and isinstance(entry, Join)
            await outlet.send(Propose(entry, self.seen(), does_without))
            said = await channel.receive_any()
            if isinstance(said, NoRoom) and isinstance(entry, Join) and entry.incarnation == 1:
                raise NoRoomError(said)
            if not isinstance(said, Done):
                raise LinkError(f"{server} violates the protocol")

    def _may_share(self, evaluation: Evaluation) -> bool:
        """No count may be small or exact, whatever the code that made it has done."""
        counts = [count for each in evaluation.findings if each for count in each.counts or [0]]
        fewest = self._policy.fewest_shared_patients // ROUNDED_TO * ROUNDED_TO
        are_coarse = all(count >= fewest and not count % ROUNDED_TO for count in counts)
        return self._policy.share_evaluation and are_coarse

    async def snapshots(self, server: str) -> Snapshots:
        async with self._dial(server) as (outlet, channel):
            await outlet.send(AskSnapshots())
            return await channel.receive(Snapshots)

    async def revoked(self, server: str) -> Revoked:
        async with self._dial(server) as (outlet, channel):
            await outlet.send(AskRevoked())
            return await channel.receive(Revoked)

    @contextlib.asynccontextmanager
    async def _dial(self, server: str) -> AsyncIterator[tuple[Outlet, Channel]]:
        """Holds a conversation that is no pass."""
        try:
            async with _within(self._longest_s, server), self.lanes.dial(server) as channel:
                yield Outlet(self._hospital, channel, self._egress, {}), channel
        except DeclinedError as declined:
            if declined.reason in ("non-finite", "pruned"):
                raise LinkError(
                    f"{server} answered {declined.reason} to a request that is not a pass"
                ) from None
            raise


@contextlib.asynccontextmanager
async def _within(longest_s: float, server: str) -> AsyncIterator[None]:
    """Ends a conversation in time, even with a server that sends only keepalives for ever."""
    try:
        async with asyncio.timeout(longest_s):
            yield
    except TimeoutError:
        raise _unfinished(server, longest_s) from None


def _unfinished(server: str, longest_s: float) -> LinkError:
    return LinkError(f"{server} has not finished in {longest_s:g} s")
