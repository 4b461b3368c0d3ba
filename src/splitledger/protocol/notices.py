"""The signed notices that make up an alliance's queue, and who may sign each kind.

The queue is a log of signed *notices*. The ledger puts them in order, and `alliance.py` reads them.
Any server's key can write to the ledger, so a notice counts only by its own signature.

An *attempt* is the number of a job's latest offer. To try a failed job again is to offer it again.
"""

import functools
from typing import Annotated, Literal, NamedTuple

import msgspec
from blake3 import blake3
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import NameOID
from msgspec.structs import replace

from splitledger.config.job import Job
from splitledger.config.node import Address, role_of
from splitledger.config.zones import Zones
from splitledger.protocol.entries import Tagged, encode
from splitledger.protocol.steps import Blob, Digest, Number
from splitledger.protocol.turns import Turn

# Commands take a run ID in place of a name, so no name may look like one.
JOB_NAME = r"^(?![0-9a-f]{8,12}\Z)[A-Za-z0-9][A-Za-z0-9_-]{0,63}\Z"
MOST_WORDS = 500  # characters
MOST_REPLACED = 32  # so a hospital's copy that is cut off is remembered for this many starts

RunId = Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{8,12}\Z", max_length=12)]
ServerName = Annotated[str, msgspec.Meta(pattern=r"^trunk-[0-9]{1,3}\Z")]
Words = Annotated[str, msgspec.Meta(max_length=MOST_WORDS)]
FullDigest = Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)]
Certificate = Annotated[bytes, msgspec.Meta(max_length=1024)]
Proof = Annotated[bytes, msgspec.Meta(max_length=139)]
Count = Annotated[int, msgspec.Meta(ge=0, le=1 << 62)]

_NOTICING, _WARRANTING = b"splitledger: notice ", b"splitledger: warrant "
_SIGNING = ec.ECDSA(hashes.SHA256(), deterministic_signing=True)
_CHECKING = ec.ECDSA(hashes.SHA256())


class CodeFile(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    size_bytes: Annotated[int, msgspec.Meta(ge=0)]
    digest: FullDigest


class Inheritance(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The snapshot of an earlier job from which a job starts. Each party has its own part."""

    run: RunId
    snapshot: Number
    trunk: Blob
    parts: dict[str, Digest]  # of the hospitals, as the earlier log has them
    trained: tuple[str, ...] = ()  # those with saved steps in it: one that was retired has no part

    def was_trained_by(self, site: str) -> bool:
        return site in self.parts or site in self.trained


class Plan(msgspec.Struct, frozen=True, dict=True, forbid_unknown_fields=True):
    """All that a site approves. The job's run ID follows from it."""

    alliance: RunId
    name: Annotated[str, msgspec.Meta(pattern=JOB_NAME)]
    job_file: str  # its text, which names no path on any machine
    code: Annotated[str, msgspec.Meta(pattern=r"^(stand-in|[0-9a-f]{32})\Z")]  # its digest
    files: dict[str, CodeFile]  # that go with the job, unless its code is installed
    servers: dict[ServerName, Address]
    start: Inheritance | None = None

    @functools.cached_property
    def digest(self) -> bytes:
        return blake3(encode(self)).digest()

    @property
    def run(self) -> str:
        return self.digest.hex()[:12]

    @functools.cached_property
    def job(self) -> Job:
        return msgspec.toml.decode(self.job_file, type=Job)


# What an operator says.


class Offer(Tagged, frozen=True):
    run: RunId
    attempt: Count  # higher than that of any job that the operator knew of
    plan: Plan | None  # every kit has the job that was provisioned


class LeftOut(Tagged, frozen=True):
    run: RunId
    site: str


class Invited(Tagged, frozen=True):
    """A site that the job's plan does not name may join it: see `Queued.awaited_for`."""

    run: RunId
    site: str
    studies: Annotated[int, msgspec.Meta(ge=1, le=10**9)]


class Cancelled(Tagged, frozen=True):
    run: RunId
    attempt: Count
    was_waiting: bool = False  # unused, but release 0.2.0 has signed it


class StopAt(Tagged, frozen=True):
    """`stop` has reached a job's log. If the log loses that order, the job ends there again."""

    run: RunId
    saved: Count  # steps


# These two cannot be taken back, so no stolen key may say them. The edge authority signs a warrant.


class Removed(Tagged, frozen=True):
    """The servers and members are to delete all that they have of a job, unless it is needed."""

    run: RunId
    attempt: Count
    warrant: Proof = b""
    is_final: bool = False  # unused, but release 0.2.0 has signed it


class Dismissed(Tagged, frozen=True):
    """A trunk server is to leave the installation for good. `run` is the first job's."""

    run: RunId
    server: ServerName
    has_left: bool  # until then it still answers, so that the others can copy what it holds
    warrant: Proof = b""
    turn: Count = 0  # `Alliance.dismissals`, so that it counts only if no other has come between
    stays: bool = False  # after all. Only release 0.2.0 has said that.


Warranted = Removed | Dismissed


# What a site says. It crosses the boundary, so there is no place in it for a text.


class Answer(Tagged, frozen=True):
    """The operator can make a certificate in any name, so a site believes only its own `seal`."""

    run: RunId
    says: Literal["approved", "declined"]  # neither replaces the other: to say both is to withdraw
    seal: Digest  # of what it says and the plan's whole digest, keyed by the site's secret


class SiteReport(Tagged, frozen=True):
    run: RunId
    attempt: Count
    turn: Count
    says: Literal["running", "failing", "done"]


class Asks(Tagged, frozen=True):
    """Whether a newcomer to this site's jobs needs its approval. `run` is the first job's."""

    run: RunId
    turn: Count  # one more than that of its last
    asks: bool


class Welcomed(Tagged, frozen=True):
    run: RunId
    newcomer: Count  # its place among those who were invited, from 0


class Serving(Tagged, frozen=True):
    """What a site's `serve` tells any other copy of the site. `run` is the first job's.

    A process stops only if it is named or has started earlier, so an old notice stops none.
    """

    run: RunId
    turn: Number  # after every other that it has heard of
    process: Digest  # drawn at random when it starts
    replaces: Annotated[tuple[Digest, ...], msgspec.Meta(max_length=MOST_REPLACED)]  # latest first
    has_joined: bool  # some job, with the secret that made the seal
    seal: Digest = b""  # of all the rest, keyed by the site's secret
    started_s: Count = 0  # the time of day. It orders two copies that had not heard of each other.


# What a trunk server says.


class Enrolled(Tagged, frozen=True):
    """Where a server is that the first node files did not name. `run` is the first job's."""

    run: RunId
    address: Address


class ZonesNamed(Tagged, frozen=True):
    """A server's node file has later zones than the queue. `run` is the first job's."""

    run: RunId
    zones: Zones


class Revoke(Tagged, frozen=True):
    """Nothing counts that these lists' certificates sign from here on. `run` is the first job's."""

    run: RunId
    core: bytes
    edge: bytes


class RevokeOnly(Revoke, frozen=True):
    """A `Revoke` that brings no site back into a job, as those of release 0.3.0 could."""


class Grown(Tagged, frozen=True):
    """Servers have been added to a job's log, and are to start their processes for it."""

    run: RunId
    servers: Annotated[int, msgspec.Meta(ge=0, le=1000)]  # that were ever in it


class Retirements(Tagged, frozen=True):
    """All the sites that a job's log has retired, which are free for other jobs.

    The one that has read furthest stands, since a recovery of the ledger can undo a retirement.
    """

    run: RunId
    as_of: tuple[Count, Count]  # the log's generation and position
    sites: tuple[str, ...]


class Open(Tagged, frozen=True):
    """Begins a job's next turn in the ledger."""

    run: RunId
    attempt: Count
    turn: Count


class ServerReport(Tagged, frozen=True):
    run: RunId
    attempt: Count
    turn: Count
    error: Words  # with which the job's process keeps ending, if it does


class Close(Tagged, frozen=True):
    """Ends a job's turn, and its attempt too unless it only `gives_way`."""

    run: RunId
    turn: Count
    failure: Words = ""  # empty if the job has finished
    hospitals: tuple[str, ...] = ()
    has_final_snapshot: bool = False
    known: tuple[str, ...] = ()  # every site in its log, retired or not, if the server has read it
    saved: Number = 0  # steps, as far as the server has read
    gives_way: bool = False
    runs_alone: bool = False  # from now on, as it has too little memory beside other jobs
    until_kept: bool = False  # it gives way so that the ledger can be trimmed


class Finished(Tagged, frozen=True):
    """A job has its final snapshot, but its turn goes on, as it does under `start`."""

    run: RunId
    attempt: Count
    position: Number  # in its log, by which that was so
    close: Close | None  # that would end it. None takes back the word of a revoked certificate.


class Kept(Tagged, frozen=True):
    """Servers in two zones have a closed job's whole log, so the ledger need not keep it."""

    run: RunId
    turn: Count
    end: Number


class Adopted(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """How a job stood that had begun under release 0.2.0. It is closed from then on."""

    run: RunId
    attempt: Count  # that began last
    place: int  # in the order in which the jobs began
    ended: Close | None  # its latest attempt
    end: Number  # of its log, unless it has a `tail`
    saved: Number = 0
    ends: tuple[Number, ...] = ()  # of the generations of its own ledger
    tail: Turn | None = None


class Imported(Tagged, frozen=True):
    """The queue's first notice, with what release 0.2.0 had queued. `run` is the first job's."""

    run: RunId
    notices: tuple[bytes, ...] = ()
    jobs: tuple[Adopted, ...] = ()


Statement = (
    Offer
    | LeftOut
    | Invited
    | Cancelled
    | StopAt
    | Removed
    | Dismissed
    | Answer
    | SiteReport
    | Asks
    | Welcomed
    | Serving
    | Enrolled
    | ZonesNamed
    | Revoke
    | RevokeOnly
    | Grown
    | Retirements
    | Open
    | ServerReport
    | Close
    | Finished
    | Kept
    | Imported
)
SiteStatement = Answer | SiteReport | Asks | Welcomed | Serving

_MAY_SAY: dict[str, tuple[type[Statement], ...]] = {
    "operator": (Offer, LeftOut, Invited, Cancelled, StopAt, Removed, Dismissed),
    "hospital": (Answer, SiteReport, Asks, Welcomed, Serving),
    "trunk": (
        Enrolled,
        ZonesNamed,
        Revoke,
        RevokeOnly,
        Grown,
        Retirements,
        Open,
        ServerReport,
        Close,
        Finished,
        Kept,
        Imported,
    ),
}


class Notice(Tagged, frozen=True):
    statement: Statement
    certificate: Certificate
    proof: Proof


class SiteNotice(Tagged, frozen=True):
    """A `Notice` in the form that a hospital's boundary lets out."""

    statement: SiteStatement
    certificate: Certificate
    proof: Proof


def signed(statement: Statement, certificate: bytes, key: ec.EllipticCurvePrivateKey) -> Notice:
    return Notice(statement, certificate, key.sign(_NOTICING + encode(statement), _SIGNING))


def decode_notice(content: bytes) -> Notice | None:
    """Returns None for anything unreadable, which then counts for nothing at every reader."""
    try:
        return msgspec.msgpack.decode(content, type=Notice)
    except (msgspec.DecodeError, ValueError, RecursionError):
        return None


def ends_turn(statement: Statement, run: str, turn: int) -> bool:
    """Says whether that turn ends here. The signature is of no account.

    A job's process decides this by itself, and must agree with every reader of the queue.
    """
    if isinstance(statement, Imported):
        return turn == 0 and any(each.run == run for each in statement.jobs)
    return isinstance(statement, Close) and (statement.run, statement.turn) == (run, turn)


def warranted(statement: Warranted, authority: ec.EllipticCurvePrivateKey) -> Warranted:
    return replace(statement, warrant=authority.sign(_to_warrant(statement), _SIGNING))


def _to_warrant(statement: Warranted) -> bytes:
    return _WARRANTING + encode(replace(statement, warrant=b""))


def author_of(notice: Notice | SiteNotice, authorities: tuple[bytes, bytes] | None) -> str | None:
    """Who has signed it, if that one may say it. `authorities` are the core's and the edge's.

    Without them, it only checks the form. A notice outlasts its certificate's expiry or renewal.
    """
    statement = notice.statement
    try:
        author, key, _ = holder_of(notice.certificate, authorities)
        key.verify(notice.proof, _NOTICING + encode(statement), _CHECKING)
        if authorities and isinstance(statement, Warranted):
            edge = holder_of(authorities[1]).key
            edge.verify(statement.warrant, _to_warrant(statement), _CHECKING)
    except (ValueError, InvalidSignature):
        return None
    return author if isinstance(statement, _MAY_SAY.get(role_of(author), ())) else None


class Holder(NamedTuple):
    name: str
    key: ec.EllipticCurvePublicKey
    serial: int


@functools.lru_cache(maxsize=2048)
def holder_of(content: bytes, authorities: tuple[bytes, bytes] | None = None) -> Holder:
    """What a certificate says. A few certificates sign all the notices."""
    try:
        certificate = x509.load_der_x509_certificate(content)
        [name] = certificate.subject.get_attributes_for_oid(NameOID.COMMON_NAME)
        holder, key, serial = str(name.value), certificate.public_key(), certificate.serial_number
        if authorities:
            issuer = authorities[0 if role_of(holder) == "trunk" else 1]
            certificate.verify_directly_issued_by(x509.load_der_x509_certificate(issuer))
    except MemoryError:
        raise
    except Exception as error:  # its kind depends on the release of `cryptography`
        raise ValueError(f"not a certificate of this alliance: {error!r}") from None
    if not isinstance(key, ec.EllipticCurvePublicKey):
        raise ValueError("not an elliptic-curve key")
    return Holder(holder, key, serial)
