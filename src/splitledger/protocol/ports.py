"""The interfaces through which a node reaches the network, the ledger and its disk.

Trunk servers and hospitals are handed these and import none of the real ones, and their only clock
is the event loop's. So the code that runs on sockets, disks and etcd also runs in the simulator.
"""

from collections.abc import (
    AsyncGenerator,
    AsyncIterator,
    Awaitable,
    Callable,
    Collection,
    Iterator,
    Mapping,
    Sequence,
)
from contextlib import AbstractAsyncContextManager, contextmanager
from typing import Literal, NamedTuple, Protocol, TypeVar, TypeVarTuple

import msgspec

from splitledger.protocol.messages import Message, RaftRole
from splitledger.protocol.models import Allocate, Arriving, Buffer, NonFiniteError, Scores
from splitledger.protocol.steps import Blob, Reason

M = TypeVar("M", bound=Message)
R = TypeVar("R")
Args = TypeVarTuple("Args")


class LinkError(Exception):
    """The conversation is over: the peer is gone, is silent, or has violated the protocol."""


class OtherReleaseError(LinkError):
    """The peer speaks another wire."""

    def __init__(self, words: str = "", release: str = "") -> None:
        super().__init__(words)
        self.release = release  # that the peer runs


class DeclinedError(LinkError):
    """A request is declined. A handler sends this error as `Failure`, and the peer raises it."""

    def __init__(self, reason: Reason) -> None:
        super().__init__(reason)
        self.reason: Reason = reason


@contextmanager
def declined_if_non_finite() -> Iterator[None]:
    try:
        yield
    except NonFiniteError:
        raise DeclinedError("non-finite") from None


class LedgerUnavailableError(Exception):
    """The outcome is unknown: an entry may or may not be committed, now or later."""


class LedgerSpoiltError(LedgerUnavailableError):
    """The ledger is corrupt: several members hold data that no trunk server would write."""


class LedgerGapError(LedgerUnavailableError):
    """The ledger has deleted entries, and it is not known yet how many of them are of this log."""


class LedgerBehindError(Exception):
    """The ledger lacks entries that it had committed, which is beyond the fault model."""

    def __init__(self, position: int, read: int) -> None:
        super().__init__(f"the ledger ends at position {position}, and this server has read {read}")


class TrimmedError(Exception):
    """The ledger has deleted the entries up to `through`. Other trunk servers still have them."""

    def __init__(self, through: int) -> None:
        super().__init__(through)
        self.through = through


class DamagedError(Exception):
    """A record fails its checksum or is missing. The node must start afresh and catch up."""


class Channel(Protocol):
    """One conversation. Every call raises `LinkError` rather than wait on a silent peer."""

    @property
    def peer(self) -> str:
        """The name in the peer's certificate."""

    @property
    def peer_serial(self) -> bytes:
        """That certificate's serial number."""

    @property
    def payload_bytes_sent(self) -> int: ...

    @property
    def payload_bytes_received(self) -> int: ...

    @property
    def unread_bytes(self) -> int:
        """The size of the last message's payload, until that has been received."""

    @property
    def is_local(self) -> bool:
        """Whether the peer is known to be on this machine, so that no link lies between."""

    def silent_s(self) -> float: ...

    def bear(self, queue_s: float) -> None:
        """Bears silence for so much longer, as keepalives may wait that long behind payloads."""

    def slacken(self, is_slack: bool) -> None:
        """Sends few keepalives in this conversation, and expects few. Both ends must agree."""

    async def send(self, message: Message, payload: Buffer = b"") -> None: ...

    def post(self, message: Message) -> None:
        """Sends it at once or ends the conversation, also while another task is receiving."""

    async def receive(self, expected: type[M]) -> M: ...

    async def receive_any(self) -> Message: ...

    async def receive_payload(
        self, size: int | None = None, into: memoryview | None = None
    ) -> memoryview:
        """The last message's payload, which must be of `size` unless the peer is trusted.

        It may be put `into` memory of that size, to spare the caller a copy.
        """


Handler = Callable[[Channel, Message], Awaitable[None]]


class Pool(Protocol):
    """One end of the lanes in one direction: see `pieces.py`.

    If a lane fails they all end, and every payload that is on its way raises `LinkError`. A call
    that is cancelled or fails returns only once nothing can touch its payload's memory.
    """

    @property
    def is_open(self) -> bool: ...

    @property
    def is_worn(self) -> bool:
        """Whether its keys have carried so much that further passes should take a new pool."""

    async def carry(self, channel: Channel) -> None:
        """Makes a lane of this conversation at once, and returns when the pool has been closed."""

    def close(self) -> None: ...


class Outgoing(Pool, Protocol):
    async def send(
        self,
        ticket: int,
        data: Buffer,
        rank: float = 0.0,
        cleared: AsyncIterator[int] | None = None,
    ) -> None:
        """Returns once it needs the memory no more, and all of it is on its way.

        `cleared` yields how many of the first bytes may leave, and at last the whole size.
        Of a node's payloads, the one of the lowest `rank` has the link first, and then the oldest.
        """


class Incoming(Pool, Protocol):
    async def receive(
        self, ticket: int, into: memoryview, arriving: Arriving | None = None
    ) -> None: ...


class Network(Protocol):
    @property
    def servers(self) -> list[str]:
        """Those that it has an address for."""

    def learn(self, addresses: Mapping[str, str]) -> None:
        """Learns the addresses of added servers. An address in the node's file takes priority."""

    def dial(self, peer: str, purpose: str = "") -> AbstractAsyncContextManager[Channel]:
        """Holds a conversation, on a connection that was last used for this `purpose` if it can."""

    @property
    def has_pools(self) -> bool:
        """Whether the next two can be used."""

    def outgoing(self) -> Outgoing: ...

    def incoming(self, is_expected: Callable[[int], bool]) -> Incoming:
        """It keeps pieces that come early if their ticket `is_expected`, and drops any others."""

    @property
    def link_bytes_s(self) -> float:
        """What this node's own link carries, or infinity unless it has lately been the limit."""

    async def serve(self, handler: Handler) -> None:
        """Calls `handler` with the first message of each conversation, until cancelled."""


class Ledger(Protocol):
    """An ordered log of opaque entries, numbered from 1 without gaps. Every entry is final."""

    async def append(self, proposal: bytes) -> int:
        """Returns its position, or raises `LedgerUnavailableError`."""

    def follow(self, after: int) -> AsyncGenerator[list[bytes], None]:
        """Yields consecutive entries until it raises one of the errors above."""

    async def trim(self, through: int) -> None: ...

    def heed(self, position: int, slow: Collection[str]) -> None:
        """Takes advice: another server has read this far, and these nodes are best avoided."""

    async def raft_roles(self) -> dict[str, RaftRole]:
        """Returns the role of each member that answers. The roles are only for people to read."""


Row = tuple[str, int, bytes]  # table, key, value


class Records(Protocol):
    """Stores small values with checksums. A read raises `DamagedError` if a value is damaged."""

    def read(self, table: str, key: int) -> bytes | None: ...

    def listed(self) -> list[tuple[str, int]]:
        """Returns the table and the key of every record, in order. It reads no value."""

    async def write(self, rows: Sequence[Row], drop_below: tuple[str, int] | None = None) -> None:
        """Durable on return, and all or nothing. It waits out a full or failing disk."""


Fill = Callable[[slice, memoryview], Awaitable[None]]  # puts that chunk of a blob into the memory
Take = Callable[[Buffer, int], Awaitable[None]]  # is given a chunk, and the whole blob's size


class Blobs(Protocol):
    """Stores large values, checked against the digest in each name. Writes may raise `OSError`."""

    def held(self) -> Sequence[Blob]:
        """All that are on the disk, also those in doubt."""

    def holds(self, blob: Blob) -> bool:
        """Whether it is on the disk, and not in doubt."""

    def doubts(self, blob: Blob) -> bool:
        """Whether its last read failed. It is kept all the same, as the next may succeed."""

    async def look_again(self) -> None:
        """Doubts those whose files somebody has deleted. It reads no others."""

    async def read(self, blob: Blob, allocate: Allocate = ...) -> Buffer | None:
        """None if it is missing, damaged, or cannot be read just now."""

    async def scan(self, blob: Blob, take: Take | None = None, peer: str = "") -> bool:
        """Reads it chunk by chunk, for a `peer` or for this server, and says whether it is whole.

        The last chunk of one that is not whole is withheld.
        """

    async def write(self, blob: Blob, data: Buffer) -> None:
        """Durable on return. Once it is cancelled, it no longer holds on to `data`."""

    async def receive(self, blob: Blob, size_bytes: int, fill: Fill, peer: str) -> None:
        """Does what `write` does, with chunks that come from `peer` as there is memory for them."""

    async def drop(self, blobs: Sequence[Blob]) -> None: ...


class Parts(Protocol):
    """Stores a party's own parts of snapshots."""

    async def read(self, snapshot: int) -> bytes | None: ...

    async def write(self, snapshot: int, data: Buffer) -> None:
        """Durable on return, and all or nothing. It waits out a full or failing disk."""


class MirrorFiles(Protocol):
    """Stores a second copy of a hospital's checkpoints. Any call may raise `OSError`, or hang."""

    async def names(self) -> list[str]: ...

    async def read(self, name: str) -> bytes: ...

    async def write(self, name: str, data: bytes) -> None:
        """Durable on return, and all or nothing."""

    async def remove(self, name: str) -> None: ...

    async def set_aside(self, names: list[str], why: str) -> object:
        """Moves those files to where no hospital looks for them."""

    async def shares_the_state_disk(self) -> bool:
        """Whether one lost disk would take both copies."""


class JobRecords(Protocol):
    """What a hospital keeps beside its weights and could not make again, for its mirror to copy."""

    def stamps(self) -> dict[str, int]:
        """Of each that is there, by name. Its stamp changes whenever it is written."""

    def among(self, names: Sequence[str]) -> list[str]:
        """Returns the names that belong to job records, in the order to take them back in."""

    def of_the_model(self, names: Sequence[str]) -> list[str]:
        """Returns the names of the job records that would be false for other weights."""

    async def lacks(self, name: str) -> bool:
        """Whether the hospital has no copy that it can trust."""

    async def read(self, name: str) -> bytes | None:
        """None if it is missing or damaged."""

    async def take_back(self, name: str, data: bytes) -> None:
        """Takes whatever is better in the mirror's copy. That is durable on return."""


class Workers(Protocol):
    async def run(self, function: Callable[[*Args], R], *args: *Args) -> R:
        """Computes off the event loop. Cancelled, it returns only once its memory is free."""


# The kind of a line that lets out the first bytes of activations, before the rest has been made.
PART = "ActivationsPart"


class Departure(NamedTuple):
    """A message that is about to leave a hospital."""

    peer: str
    kind: str
    step: str  # "-" if it belongs to none
    size_bytes: int
    digest: bytes


class Egress(Protocol):
    async def note(self, departure: Departure) -> None:
        """Durable on return. It waits out a full or failing disk."""


class HistoryLine(msgspec.Struct, omit_defaults=True):
    time: float
    step_id: str
    event: Literal["submitted", "saved", "refused"]
    clock_set_s: float = 0.0  # how far the clock has been set ahead since `run` started


class HistoryStore(Protocol):
    async def resume(self) -> bytes:
        """Before any `tell`. The `open_steps` that go with the history's last line, or nothing."""

    async def tell(self, lines: Sequence[HistoryLine], open_steps: bytes) -> None:
        """Durable on return, and both or neither. It waits out a full or failing disk."""


class MetricsLog(Protocol):
    """A hospital's losses and scores. They stay in the hospital."""

    def has_lost_scores(self, epochs: int | None) -> bool:
        """Whether it was opened without a note of those after so many epochs, or the final ones."""

    async def note_no_scores(self, epochs: int, final: bool) -> None:
        """So that they are not taken for lost."""

    def note_loss(self, index: int, loss: float) -> None:
        """`index` is the step's place among all saved steps of the job."""

    async def note_scores(self, epochs: int, version: int, final: bool, scores: Scores) -> None: ...
