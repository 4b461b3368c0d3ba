"""Every message that one node can send to another.

A *conversation* has a connection to itself, so nothing waits behind another's bulk data. Whoever
dials speaks first, and either end may answer anything with `Failure`. A `+` marks a message that
is followed by a payload of raw bytes. A step is this conversation:

    hospital                        trunk server
    Ask                 ------->    waits for its turn in the timetable; starts the lease
                        <-------    Grant
    Activations +       ------->    names the step
                        <-------    Features +
    FeatureGradient +   ------->
                        <-------    ActivationGradient +
    Vote                ------->    proposes Save, and then Seal
                        <-------    Done

The two large payloads may instead travel in pieces, on other connections: see `pieces.py`.

`Done` is not the outcome. A hospital learns outcomes in one way only, as `News` in log order.
"""

from typing import Annotated, Literal

import msgspec

from splitledger.config.job import BatchSize
from splitledger.config.node import Address
from splitledger.config.timing import GUESSED_STEP_S, LONGEST_LEASE_S, USUAL_LEASE_S
from splitledger.protocol.entries import (
    Begin,
    Evaluation,
    Fact,
    Limit,
    Order,
    Proposal,
    Save,
    Saved,
    SavedInGroup,
    SaveGroup,
    Seal,
    SealGroup,
    Tagged,
)
from splitledger.protocol.generations import Generation
from splitledger.protocol.notices import (
    Answer,
    Certificate,
    Notice,
    Proof,
    RunId,
    ServerName,
    SiteNotice,
)
from splitledger.protocol.release import NUMBERS, Release
from splitledger.protocol.roster import Roster
from splitledger.protocol.snapshots import Snapshot
from splitledger.protocol.stages import StepTimes
from splitledger.protocol.steps import (
    UNSIGNED,
    Blob,
    Digest,
    Number,
    Reason,
    Signature,
    Step,
)


class Done(Tagged, frozen=True):
    pass


class Failure(Tagged, frozen=True):
    reason: Reason


class OtherRelease(Tagged, frozen=True):
    """+ A server's only answer to a caller of another release. No release may change its form.

    Its payload is the operator's order to switch, if there is one: see `switching.py`. A second
    follows, with the core authority's revocation list. Release 0.5.0 neither sends nor reads that.
    """

    own: Annotated[str, msgspec.Meta(pattern=r"^[ -~]{1,255}\Z")]


class OtherJob(Tagged, frozen=True):
    """A server's only answer to a caller whose job has no process on that server."""

    is_opening: bool  # it is starting one, so the caller should dial again
    is_removed: bool = False


# Between a hospital and a trunk server.


class Ticket(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """Names one `Ask` of a hospital."""

    incarnation: Number
    number: Number  # of the asks that this incarnation has made before


class Ask(Tagged, frozen=True):
    """Asks for a credit for one step, which need not have been submitted yet."""

    ticket: Ticket
    position: Number  # the server must have read the log this far, as the hospital has
    decided: Number = 0  # the grant waits until so many steps of this incarnation are decided
    # What the server is to grant, unless its job sets `lease_s`.
    lease_s: Annotated[int, msgspec.Meta(ge=1, le=LONGEST_LEASE_S)] = USUAL_LEASE_S
    crossing_us: Number = 0  # that a payload takes on the hospital's link, if it knows
    busy_percent: Annotated[int, msgspec.Meta(ge=0, le=100)] = 0  # of its process's own threads
    ready_ms: Number = 0  # that its last step took to be ready once its place was free, in tens


class Recompute(Tagged, frozen=True):
    """Asks, like `Ask`, for a pass that changes nothing: to score, or to recompute a step.

    One that `measures` adds its batch to the statistics that it names, and ends with `Measured`.
    """

    version: Number
    studies: BatchSize
    backward: bool
    statistics: Digest | None = None  # the hospital's own: see `trunk/passes/statistics.py`
    measures: bool = False


class Measured(Tagged, frozen=True):
    statistics: Digest  # which stay on the server


class Grant(Tagged, frozen=True):
    ticket: Number | None = None  # which names the pass in its pieces, if the server takes any
    pools: tuple["Lane", ...] = ()  # that the hospital has there. A reboot forgets them silently.


class Redirect(Tagged, frozen=True):
    """Is sent in place of `Grant`. The step has not begun, and the hospital must ask again."""

    homes: list[str]  # the hospital's, as in `News`
    takes_steps: bool = True  # the server does, of a hospital that cannot use those


class Submission(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """Says which step takes a grant. Its signature lets the server refuse that step."""

    step: Step
    position: Number  # the server must have read the log this far, as the hospital has
    signature: Signature = UNSIGNED


class Activations(Tagged, frozen=True):
    spared_bytes: Number = 0  # how much less than the most a sparse cut's payload weighs
    submission: Submission | None = None  # unless the pass is a `Recompute`
    pool: Number | None = None  # on which the payload comes, unless it comes whole


class Lane(Tagged, frozen=True):
    """Makes its connection a lane: see `pieces.py`."""

    pool: Number  # is named after the ticket of its first pass
    is_up: bool  # it carries activations, and not their gradients


class Features(Tagged, frozen=True):
    upload_us: Number = 0  # how long the activations took to arrive, from their message


class FeatureGradient(Tagged, frozen=True):
    pool: Number | None = None  # on which the answer's payload is to come, unless it comes whole


class ActivationGradient(Tagged, frozen=True):
    """+ Its fields go into the hospital's vote, or after `Recompute` are compared with the log."""

    version: Number
    trunk_digest: Digest
    gradient_norm: float = 0.0  # only after `Recompute`
    receipt: Digest | None = None  # of a step that a witness repeats: see `verdicts.receipt_for`


class Vote(Tagged, frozen=True):
    """Tells the server that the gradients of bottom and head are on the hospital's disk."""

    step: Step
    version: Number
    private_version: Number
    trunk_digest: Digest
    private_digest: Digest
    signature: Signature = UNSIGNED


class Propose(Tagged, frozen=True):
    """Asks a server to put an entry in the log. Hospitals and operators never reach the ledger."""

    entry: Proposal | Order | SaveGroup | SealGroup
    # The position and chain hash of the last fact that a hospital has heard. No other log takes it.
    seen: tuple[Number, Digest] | None = None
    does_without: bool = False  # the hospital has no mirror, and accepts pruning all the same


MOST_NEWS = 64  # messages that answer one `Follow`


class Follow(Tagged, frozen=True):
    heard: Number  # how many of its facts the hospital has
    position: Number  # of the last of them in the log
    chain_hash: Digest
    stays: bool = False  # for further `News`, so that no fact waits for the next request


class Item(msgspec.Struct, frozen=True, array_like=True):
    """A fact, with the position at which the log decided it."""

    position: Number
    chain_hash: Digest
    fact: Fact


Words = Annotated[str, msgspec.Meta(pattern=r"^[^\x00-\x1f\x7f-\x9f]{1,500}\Z")]


class NoRoom(Tagged, frozen=True):
    """Turns down a hospital's first `Join`: see `trunk/membership/room.py`."""

    why: Words
    has_begun: bool  # the job has saved steps


class Miscomputed(Tagged, frozen=True):
    """Turns down a `Recompute`, as a round on the way to its version now gives other bits."""

    round: Number
    server: ServerName  # that made it


class Stranded(Tagged, frozen=True):
    """Precedes the answer to `Follow` if the server can reach no server on a second machine."""

    waiting: Words


class News(Tagged, frozen=True):
    items: list[Item]
    more: bool
    ready: list[str]  # the servers that take steps
    addresses: dict[str, Address] = {}  # of the servers that were added to the run
    version: Number = 0  # of the trunk, the newest
    together: list[list[str]] = []  # the servers of each zone that has several
    length: Number = 0  # of the whole feed, for a rebuild to tell how far it has come
    goes_on: bool = False  # another `News` follows in this conversation, with the next facts
    unable: list[str] = []  # the servers that will not finish the steps that they have in good time
    homes: list[str] = []  # the servers at which this hospital is to run its steps: see `homes.py`
    is_settling: bool = False  # the final snapshot is marked, and still lacks somebody's part
    limit: Limit = Limit()  # this hospital's, as the log has it by now
    voters: list[str] = []  # the servers whose results count, also those that are down
    newcomers: list[str] = []  # the hospitals that were admitted after this one, and have not left


class AskSnapshots(Tagged, frozen=True):
    """Asks which snapshots are complete. A feed does not show other hospitals' parts."""


class Snapshots(Tagged, frozen=True):
    """Answers `AskSnapshots`, without naming any other hospital."""

    terms: Begin | None
    snapshots: list[Snapshot]
    # If it has shared one: its own, and then the others' of the same snapshot, without their names.
    evaluations: list[Evaluation] = []
    may_change_best: bool = False  # as some hospital has yet to answer for some epoch
    # The server follows the ledger, or has the job's result for good. If not, see `retries.py`.
    is_current: bool = False
    keepers: list[str] = []  # as in `Status`
    is_closed: bool = False  # so the log takes no more, and nothing need be sent for it
    is_short: bool = False  # the server knows that the job's log has more than its own copy
    voters: list[str] = []  # these three are as in `News`
    addresses: dict[str, Address] = {}
    together: list[list[str]] = []


# Between trunk servers.


class Attach(Tagged, frozen=True):
    """Opens the coordinator's link to a server. From then on, either end speaks at any time."""

    election: Number  # the number of the coordinator's `Elect`
    generation: Number = 0


class AskClock(Tagged, frozen=True):
    """Asks for a `Clock`: see `trunk/passes/clocks.py`."""


class Clock(Tagged, frozen=True):
    """A reading of the clock by which a server times its leases."""

    began_s: float  # when its process did. Another's readings may count from another boot.
    now_s: float


class Health(msgspec.Struct, frozen=True, array_like=True):
    durable: Number  # how much of the log is on its disk
    ready: bool
    has_room: bool = True  # on its disk: see `trunk/membership/reserve.py`
    clock: Clock | None = None


class Absence(msgspec.Struct, frozen=True, array_like=True, order=True):
    """Of a hospital: see `trunk/coordination/attendance.py`."""

    for_s: float  # in which it would have been seen
    progress: int  # its joins, saved steps and limits so far. If the log has more, it was back.


Absences = dict[str, Absence]


class Lag(msgspec.Struct, frozen=True, array_like=True):
    """How long a pass has waited for its hospital: see `timetable.py`."""

    hospital: str
    for_s: float
    is_over: bool = False
    is_whole: bool = False  # it is a step that has voted. Only that has the further times.
    held_s: float = 0.0  # from its grant to its vote
    took_s: float = 0.0  # and to its outcome
    crossing_s: float = 0.0  # as in its `Ask`


class Work(msgspec.Struct, frozen=True, array_like=True):
    """What a server can do, and has lately done: see `planner.py`."""

    credits: Number = 0  # how many steps it can run at once
    running: Number = 0
    has_one_room: bool = False
    lags: list[Lag] = []  # of its passes, and of those that have ended since it last said


class Plan(msgspec.Struct, frozen=True, array_like=True):
    """Where the hospitals are to run their steps, and how often: see `planner.py`."""

    homes: dict[str, list[str]] = {}
    shares: dict[str, float] = {}  # of the job's staleness, for each server that takes steps
    step_s: float = GUESSED_STEP_S  # for which a step usually has its credit
    lag_s: float = 0.0  # and waits for its hospital
    cycle_s: float = GUESSED_STEP_S / 4  # how often the largest site could start a step
    largest_steps: Number = 0  # that this site has in all
    median: str = ""  # the site whose progress stands for the job's
    lags_s: dict[str, float] = {}  # of each site's last pass
    worsts_s: dict[str, float] = {}  # likewise, but one quick pass only halves it
    is_starting: bool = False  # some sites have yet to, and the job keeps its best epoch


Delay = Annotated[float, msgspec.Meta(ge=0, le=1e9)]
Cause = Literal["processor", "disk", "link", "commits", "passes", "edge"]


class Delays(msgspec.Struct, frozen=True, array_like=True):
    """How long the chores of a server or a member have lately taken: see `stragglers.py`."""

    waking_s: Delay = 0.0
    writing_s: Delay = 0.0
    transfers_s: dict[str, Delay] = {}  # by the server at the other end
    backward_s: Delay = 0.0  # that its passes take, or 0 if it has had too few of late


class Stragglers(msgspec.Struct, frozen=True, array_like=True):
    """Which servers and members are slow, and what the next coordinator needs to judge them."""

    causes: dict[str, Cause] = {}
    step_s: float = 0.0  # how long a step usually takes, if that is known
    handovers: Number = 0  # by slow coordinators, since one was last quick
    doubts_s: dict[str, float] = {}  # for how long each of the others has seemed slow, if it has
    only_named: dict[str, Cause] = {}  # as the plan gives these less work by itself
    late_s: dict[str, float] = {}  # how far the echoes of these have been behind: see `echoes.py`


class Departures(msgspec.Struct, frozen=True, array_like=True):
    """When each hospital's last connection to a server's port ended: see `sightings.py`."""

    since_s: float  # when the port was opened
    hung_up_s: dict[str, float] = {}
    fell_silent_s: dict[str, float] = {}

    def shifted(self, by_s: float) -> "Departures":
        def shift(times_s: dict[str, float]) -> dict[str, float]:
            return {name: at_s + by_s for name, at_s in times_s.items()}

        return Departures(self.since_s + by_s, shift(self.hung_up_s), shift(self.fell_silent_s))


class Report(Tagged, frozen=True):
    """Tells the coordinator a server's health, and the entries that it proposes."""

    health: Health
    entries: list[Save | Seal]  # for the next group commit. The only answer is in the log.
    hospitals: list[str]  # that have lately been here
    absences: Absences | None = None  # as it last heard, if it has since it started
    work: Work | None = None  # along with `delays`
    delays: Delays | None = None  # at most twice for each heartbeat
    present: list[str] = []  # hospitals whose programs run, and
    stopped: list[str] = []  # those whose programs have just ended: see protocol/sightings.py
    departures: Departures | None = None  # along with `delays`. Its times count from the report.
    echo: Number = 0  # the number of the last heartbeat that has come on this link


class Heartbeat(Tagged, frozen=True):
    """Tells every server that the coordinator is alive, and which servers are live."""

    is_fit: bool  # or else it asks to be replaced
    servers: dict[str, Health]  # those that are live
    position: Number  # how far the coordinator has read the log
    chain_hash: bytes  # at `position`
    addresses: dict[str, str]  # of the servers that were added to the run
    facts_hash: bytes = b""  # of all that it has concluded by `position`, if anything
    absences: Absences | None = None
    plan: Plan = Plan()
    pruned: Number = 0  # by `position`, for a server whose disk is too full to read so far
    stragglers: Stragglers = Stragglers()
    number: Number = 0  # among this coordinator's heartbeats
    is_doubtful: bool = False  # in what it says of the servers, as its own link may be thin


class PreVote(Tagged, frozen=True):
    """Asks whether this server has lost the coordinator too."""


class PreVoted(Tagged, frozen=True):
    agrees: bool


# What follows a message's own payload, in further frames: see `chunks.py`.
_MoreBytes = Annotated[int, msgspec.Meta(ge=0, le=1 << 35)]


class Store(Tagged, frozen=True):
    """+ Asks a server to store a blob. It answers `Done` once the blob is durable."""

    blob: Blob
    # Of a new gradient or a group's sum: the serial numbers of the hospitals' certificates. The
    # sender may have missed a revocation, but then a server on any other machine has it.
    serials: tuple[bytes, ...] = ()
    more_bytes: _MoreBytes = 0


class Fetch(Tagged, frozen=True):
    blob: Blob


class AskHoldings(Tagged, frozen=True):
    """Asks what a server has on its disk. The answer is `Holdings`, as `Content`."""

    generation: Number
    reads: bool = False  # the server first reads all its files


class Holdings(msgspec.Struct, frozen=True, array_like=True):
    blobs: list[Blob]
    placing: list[Blob]  # that it is giving to servers just now, and may then name in the log
    parts: Number  # it has those of so many snapshots, from the first on
    durable: Number  # how much of the log
    is_checked: bool  # it has read all its files since it started
    zoned_s: Number = 0  # when the zones by which it places replicas were named
    chain_hash: Digest | None = None  # at `durable`


class AddUp(Tagged, frozen=True):
    """Asks for the weighted sum of these steps' gradients. The answer is `Content`."""

    steps: Annotated[list[Saved | SavedInGroup], msgspec.Meta(min_length=1)]
    is_early: bool = False  # the caller will say `Done` when it has memory for the answer


class Side(msgspec.Struct, frozen=True, array_like=True):
    """Says how one server is to make a round: see `trunk/aggregation/sides.py`."""

    adders: tuple[str, ...] = ()  # the only other servers that may add up for it
    is_doubted: bool = False  # so it begins from the checkpoint, and checks its adders

    @property
    def relied_on(self) -> tuple[str, ...]:
        """The servers whose mistakes could be in its sum."""
        return () if self.is_doubted else self.adders


class CheckRound(Tagged, frozen=True):
    """Asks a server to make a round that is not in the log yet. It answers `RoundDigests`."""

    version: Number
    start: Number  # how many saved steps come before the round
    end: Number
    side: Side = Side()


class RoundDigests(Tagged, frozen=True):
    sum: Digest
    served: Digest
    state: Digest  # as a wrong bit in the optimiser would show only in later weights
    differing: tuple[str, ...] = ()  # the adders of a doubted server that had other subtotals


class _Repeat(Tagged, frozen=True):
    """Asks for work to be done again: see `trunk/passes/repeats.py`.

    The answer is `Expecting`. Each input then follows as `Content`, and the result is `Repeated`.
    """

    seen: tuple[Number, Digest]  # the caller's position and chain hash
    patience_us: Number  # after which the result is of no use


class RepeatPass(_Repeat, frozen=True):
    """Its inputs are the activations, the feature gradient, and the version if that is lacking."""

    version: Number
    studies: BatchSize
    size_bytes: Number  # of the activations
    backward: bool  # or else the feature gradient is empty


class RepeatSum(_Repeat, frozen=True):
    """Its inputs are two gradients."""

    sizes_bytes: tuple[_MoreBytes, _MoreBytes]


class RepeatPart(_Repeat, frozen=True):
    """Asks for the digest of a version as a snapshot keeps it. `Repeated` is its only answer."""

    version: Number
    is_doubted: bool = False  # the last try has differed, so it begins from the checkpoint


class Expecting(Tagged, frozen=True):
    lacks_version: bool = False


class Repeated(Tagged, frozen=True):
    digest: Digest


class Content(Tagged, frozen=True):
    """+ Carries only its payload."""

    more_bytes: _MoreBytes = 0


class FetchVersion(Tagged, frozen=True):
    """Asks for the newest `Version` of the trunk that the server has."""


class Version(Tagged, frozen=True):
    """+ Carries the weights that are served. They may arrive before the log has their round."""

    version: Number
    onwards: tuple[str, ...] = ()  # the servers to which the receiver is to spread them


class FetchLog(Tagged, frozen=True):
    """Asks for entries. The server declines as "forked" if its log does not fit the caller's."""

    after: Number
    chain_hash: Digest | None = None  # of the caller's log, at `after`


class Log(Tagged, frozen=True):
    entries: list[bytes]
    chain_hash: bytes  # at the last of them
    generation: Number = 0


# From a ledger member to a trunk server.

MAX_WAITING_CHARACTERS = 500
Waiting = Annotated[str, msgspec.Meta(max_length=MAX_WAITING_CHARACTERS)]  # for what, in words


class CheckIn(Tagged, frozen=True):
    """Tells a server what a ledger member waits for. The answer is `Addresses`."""

    generation: Number
    waiting: Waiting
    zoned_s: Number = 0  # when the zones in its node file were named
    delays: Delays | None = None  # for the coordinator


class OfferTunnel(Tagged, frozen=True):
    """Offers to carry a connection to another server. `Tunnel` answers it, once one is needed."""

    is_slack: bool = False  # until then, both ends send few keepalives


class Tunnel(Tagged, frozen=True):
    """Names the server at the other end. `Content` follows: see `transport/tunnels.py`."""

    server: Annotated[str, msgspec.Meta(pattern=r"^trunk-[0-9]{1,3}\Z")]


JobLabel = Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{0,12}\Z")]


class Addresses(Tagged, frozen=True):
    added: dict[str, Address]  # of the servers that were added to the run
    coordinator: str = ""
    # From a server's `serve`: the generation of each open job's log, by the job's label.
    open: Annotated[dict[JobLabel, Number], msgspec.Meta(max_length=100)] = {}


# From anyone to a trunk server. Its transport answers these: see `identity/revocations.py`.

Nonce = Annotated[bytes, msgspec.Meta(max_length=8)]
MOST_ORDER_BYTES = 256
MOST_PROGRAMS = 4
# The release that a node runs, and the later ones that have rehearsed at its site.
Programs = Annotated[tuple[Release, ...], msgspec.Meta(max_length=MOST_PROGRAMS)]


class AskRevoked(Tagged, frozen=True):
    """Asks for the revocation lists. The answer is `Revoked`.

    Every node asks now and then, so this is also how the servers learn each node's release.
    """

    release: tuple[Number, Number, Number] = NUMBERS
    can_run: Programs = ()  # empty from a job's process or a command


class SwapRevoked(Tagged, frozen=True):
    """How a server or a member asks. It brings its own lists, as the server's may be older."""

    core: bytes
    edge: bytes
    release: tuple[Number, Number, Number] = NUMBERS
    nonce: Nonce = b""  # of its process, for `recover` to sign
    can_run: Programs = ()


class Revoked(Tagged, frozen=True):
    """Carries each authority's signed revocation list. A server answers with its own lists."""

    core: bytes
    edge: bytes
    generation: bytes = b""  # of the ledger, signed likewise, unless it is still the first
    summons: bytes = b""  # a generation again, signed together with the nonces of running nodes
    nonces: list[Nonce] = []  # for an operator: the server's, and those of the nodes that call it
    certificates: list[bytes] = []  # likewise: those shown since it started, and all renewals
    switch: Annotated[bytes, msgspec.Meta(max_length=MOST_ORDER_BYTES)] = b""  # the last order


# Between any node and a trunk server's `serve`: see `identity/renewals.py`.


class AskRenewal(Tagged, frozen=True):
    """Asks for a certificate for a new key. The answer is `Renewed`."""

    serial: Annotated[bytes, msgspec.Meta(min_length=20, max_length=20)]  # of the present one
    key: Annotated[bytes, msgspec.Meta(min_length=65, max_length=65)]  # the new public key
    proof: Proof  # of both, by the present key
    next_proof: Proof  # likewise, by the new key


class Renewed(Tagged, frozen=True):
    certificate: Certificate = b""  # unless the operator has yet to sign it


class SwapRenewals(Tagged, frozen=True):
    """An operator leaves the certificates that their nodes may lack. See `HeldRenewals`."""

    certificates: list[Certificate]


class HeldRenewals(Tagged, frozen=True):
    requests: list[AskRenewal]
    shown: list[bytes]  # all the certificates that the server has been shown since it started


# From anyone's `preflight` to a trunk server.

PROBE_PIECE_BYTES = 1 << 18
MAX_PROBE_PIECES = 64


class Probe(Tagged, frozen=True):
    """Asks for `Terms`. Then `pieces` pieces of `Content` go each way, to time the link."""

    pieces: Annotated[int, msgspec.Meta(ge=0, le=MAX_PROBE_PIECES)]


class Terms(Tagged, frozen=True):
    terms: Begin


# From anyone to a trunk server's `serve`, of the queue. A notice is answered with `Done`.


class AskQueue(Tagged, frozen=True):
    """Asks for the queue's entries after those that the caller has.

    With `may_wait` or `reads_on`, the answer has them only if they are few.
    """

    count: Number
    chain: Digest  # the chain hash of those
    may_wait: bool = False  # for an entry to come, if there is none to tell
    reads_on: bool = False  # the server first reads the ledger to its end


MOST_HELD = 500


class QueueNews(Tagged, frozen=True):
    """+ Carries a list of `Record`."""

    after: Number  # `AskQueue.count`, or 0 if the caller has entries that the queue lacks
    size_bytes: Annotated[int, msgspec.Meta(ge=0, le=1 << 28)]
    has_more: bool = False  # than fit in one answer
    is_current: bool = False  # it has read the ledger to its end since it was asked
    saved: dict[RunId, Number] = {}  # steps, of the jobs whose logs this server has counted
    waiting: Waiting = ""  # its `serve`
    revoked: tuple[Number, Number] = (0, 0)  # certificates, on its core and its edge list
    # With their sites. The ledger has yet to take these, and a hospital is told only of its own.
    withdrawals: Annotated[list[tuple[str, Answer]], msgspec.Meta(max_length=MOST_HELD)] = []
    # These are for the other servers. The positions are 0 if its queue differs from the caller's.
    generation: Number = 0  # of the ledger
    read_to: Number = 0  # the position in the ledger up to which the queue has no other entry
    stored_to: Number = 0  # and up to which its disk says so
    unheard_s: dict[str, Number] = {}  # since each hospital's `serve` last called it


class FetchCode(Tagged, frozen=True):
    """Asks for a job's files. They come back in pieces of `Content`."""

    run: RunId


class StoreCode(Tagged, frozen=True):
    """Precedes a job's files, in pieces of `Content`. `Done` says that they are durable."""

    run: RunId


class AskEarlier(Tagged, frozen=True):
    """From a server or member, about what release 0.2.0 has left: see `jobs/upgrade/`."""


class Earlier(Tagged, frozen=True):
    """+ Carries one side's part of that conversation."""

    size_bytes: Annotated[int, msgspec.Meta(ge=0, le=1 << 28)]


# From an operator to a trunk server.

RaftRole = Literal["leader", "follower", "learner", "leaderless"]  # of a ledger member


class Inspect(Tagged, frozen=True):
    """Asks for `Status`. The server declines as "forked" if its chain hash differs at `seen`."""

    seen: tuple[Number, Digest] | None = None
    counts: bool = False  # whether the job is whole, which takes some seconds
    reads_on: bool = False  # the server is ready only if it has first read the log to its end
    zoned_s: Number = 0  # when the asker's zones were named. No job is whole by earlier ones.


class Inventory(Tagged, frozen=True):
    """Asks which sums and checkpoints the server holds. The answer is a list, as `Content`."""

    with_gradients: bool = False
    reads: bool = False  # as in `AskHoldings`


class Sighting(msgspec.Struct, frozen=True):
    """The release with which a node last called a server."""

    release: str
    age_s: float = 0.0
    shares_wire: bool = True  # or else the server turns that node away
    can_run: Programs = ()


class Status(Tagged, frozen=True, kw_only=True):
    """Tells of a job's log. A server's `serve` tells of the queue, which has no steps."""

    position: int
    generation: Generation
    ready: bool
    saved: int = 0
    refused: int = 0
    steps_left: int = 0
    version: int = 0
    applied: int = 0  # the saved steps that this version contains
    saved_by_hospital: dict[str, int] = {}
    snapshots: list[Snapshot] = []
    retired: list[str] = []
    finished: bool = False  # the final snapshot is complete
    settled: bool = False  # finished, and this server has the log, and its replicas and snapshots
    held_bytes: int = 0
    peak_held_bytes: int = 0
    studies_by_hospital: dict[str, int] = {}  # as planned
    steps_by_hospital: dict[str, int] = {}  # by each one's own count, once it has joined
    roster: Roster
    pauses: int = 0  # that are over
    paused: bool = False
    pruned: int = 0  # the oldest version that is still served
    durable: int  # how much of the log is on this server's disk
    chain_hash: bytes = b""  # at `durable`
    waiting: dict[str, Waiting]  # this server, and the members that have lately checked in here
    metric: str = ""
    score_by_hospital: dict[str, float] = {}  # of those that share it
    stopped: bool = False  # early, so that only the steps in flight are left
    whole: bool | None = None  # all that the job needs is on two machines. None unless counted.
    shortfall: Waiting = ""  # why it is not
    once_stored: int = 0  # how much of the log some server is known to have had on its disk
    lacks: Waiting = ""  # why the server knows that the job's log has more than its own copy
    closed: bool = False  # it is `ready` without the ledger, as the job has given that up
    mirrored_by_hospital: dict[str, int] = {}  # snapshots, of those that have a mirror
    doing_without: list[str] = []  # the hospitals that have no mirror, and consent to pruning
    may_mark: bool = True  # there is room for another snapshot
    keepers: list[str] = []  # the servers that may hold replicas. A closed log cannot say.
    to_be_pruned: int = 0  # the oldest version that the coordinator means to keep, once `finished`
    may_change_best: bool = False  # until a `StopWaiting`, even if every hospital has answered
    holds_one_step: bool = False  # its memory has no room for two
    can_check: bool = True  # its memory has room for a step's copy, beside a repeat
    most_jobs: int = 0  # that may be open, for its share of memory to hold enough steps
    cancelled: bool = False  # which is why it has `stopped`
    coordinator: str = ""
    releases: dict[str, Sighting] = {}  # of this server, and of the nodes that have called it
    slow: dict[str, Cause] = {}  # the servers and members that are slow beside their peers
    logs: dict[str, Generation] = {}  # of a `serve`: the logs that it can show, by label
    unready: list[str] = []  # the open jobs that have no ready process there
    ends: dict[str, int | None] = {}  # of all logs by its queue. None for one in the ledger.
    spared: list[int] = []  # as in `State`
    doubted_mirrors: list[str] = []  # likewise
    limits: dict[str, Limit] = {}  # of the hospitals that have ever stated one, and are not retired
    recent_times: dict[str, StepTimes] = {}  # of the hospitals' steps at this server
    whole_times: dict[str, StepTimes] = {}  # likewise, since its process began

    def unmirrored(self, number: int) -> list[str]:
        """Returns the hospitals that could not rebuild a lost disk after pruning to a snapshot."""
        safe = {*self.retired, *self.mirrored_by_hospital}
        parties = self.snapshots[number].parties - safe
        return [name for name, saved in self.saved_by_hospital.items() if saved and name in parties]

    def yet_to_consent(self, number: int) -> list[str]:
        return [name for name in self.unmirrored(number) if name not in self.doing_without]


class Examine(Tagged, frozen=True):
    """Asks for a server's `Vitals`. A console asks every server, and reads the rest in the log."""


class Disk(msgspec.Struct, frozen=True):
    """The usage of the whole disk on which a node's state folder lies."""

    used_bytes: int
    free_bytes: int


class Vitals(msgspec.Struct, frozen=True):
    position: Number
    durable: Number
    ready: bool
    load: Annotated[float, msgspec.Meta(ge=0, le=1e9)]  # steps running or waiting, for each credit
    held_bytes: int
    peak_held_bytes: int
    waiting: Waiting
    hospitals: list[str] = []  # that have lately been here
    disk: Disk | None = None
    slow: dict[str, Cause] = {}  # as in `Status`
    recent_times: dict[str, StepTimes] = {}  # likewise


class Examined(Tagged, frozen=True):
    vitals: Vitals


class LookAround(Tagged, frozen=True):
    """Asks a server about the ledger, which an operator cannot reach. See `Surroundings`."""


class Surroundings(Tagged, frozen=True):
    members: dict[str, RaftRole]  # whose etcd answers


Message = (
    Done
    | Failure
    | OtherRelease
    | OtherJob
    | Ask
    | Recompute
    | Measured
    | Grant
    | Redirect
    | Activations
    | Lane
    | Features
    | FeatureGradient
    | ActivationGradient
    | Vote
    | Propose
    | Follow
    | Stranded
    | Miscomputed
    | NoRoom
    | News
    | AskSnapshots
    | Snapshots
    | AskClock
    | Clock
    | Attach
    | Report
    | Heartbeat
    | PreVote
    | PreVoted
    | Store
    | Fetch
    | AskHoldings
    | AddUp
    | CheckRound
    | RoundDigests
    | RepeatPass
    | RepeatSum
    | RepeatPart
    | Expecting
    | Repeated
    | Content
    | FetchVersion
    | Version
    | FetchLog
    | Log
    | CheckIn
    | OfferTunnel
    | Tunnel
    | Addresses
    | AskRevoked
    | SwapRevoked
    | Revoked
    | AskRenewal
    | Renewed
    | SwapRenewals
    | HeldRenewals
    | Probe
    | Terms
    | Notice
    | SiteNotice
    | AskQueue
    | QueueNews
    | FetchCode
    | StoreCode
    | AskEarlier
    | Earlier
    | Inspect
    | Inventory
    | Status
    | Examine
    | Examined
    | LookAround
    | Surroundings
)
