"""The entries that nodes propose to the log, and the facts that follow from those entries.

An *entry* is only a proposal. The ledger puts entries in order and never looks inside them; any
may be stale, or there twice. `state.py` reads them in that order and turns the ones that count into
*facts*. A fact is final as soon as it is read.
"""

import math
from typing import Annotated, Literal

import msgspec

from splitledger.config.job import difference
from splitledger.config.limits import LONGEST_REST_S
from splitledger.config.names import MOST_STUDIES
from splitledger.config.node import Address
from splitledger.config.zones import Zones
from splitledger.errors import FatalError, OtherTermsError
from splitledger.protocol.models import Inputs, RoundFacts
from splitledger.protocol.release import RELEASE
from splitledger.protocol.steps import (
    UNSIGNED,
    Blob,
    Digest,
    Number,
    Reason,
    Signature,
    Step,
    StepId,
)

TRUNK = "trunk"  # the trunk's name as a party to a snapshot
MOST_MEMBERS = 64  # of a group of steps
MOST_FINDINGS, MOST_KINDS = 100, 3  # in an `Evaluation`, which must fit in a hospital's message
ROUNDED_TO = 10  # its counts, so that two evaluations a study apart seldom show that study's label
SCORE_DIGITS = 4  # that are significant. Each further one would tell more of the held-out labels.
_MOST_EXPONENT = 60  # beyond float32 at either end

# A shared number is `digits × 10^exponent`, so it is as exact in any unit, and no more so.
Digits = Annotated[int, msgspec.Meta(ge=-(10**SCORE_DIGITS), le=10**SCORE_DIGITS)]
Exponent = Annotated[int, msgspec.Meta(ge=-_MOST_EXPONENT, le=_MOST_EXPONENT)]
WhyNoScore = Literal["withheld", "failed"]
Computed = Literal["pass", "sum", "round", "snapshot"]  # by several servers, to compare results
Sides = tuple[Annotated[tuple[str, ...], msgspec.Meta(min_length=1)], ...]  # each with one result
UNNAMED = bytes(16)  # the held-out studies of a `Score` that is compared with no other


class Tagged(msgspec.Struct, frozen=True, array_like=True, tag=True, forbid_unknown_fields=True):
    """The base of all that is sent or stored. It is encoded as its class name, then its fields.

    A field too many is an error. Skipping it takes stack, which some readers have and some not.
    """


class Begin(Tagged, frozen=True):
    """The first entry: the run's terms. A node that would compute differently does not join."""

    job: str
    numerics: str
    trunk: bytes = b""  # the digest of version 0, which hospitals never see
    code: str = "stand-in"  # the digest of the network's code
    release: str = RELEASE  # that began the run. What later ones must match is in `job`.
    authority: bytes = b""  # the certificate of the one that signs hospitals'
    metric: str = "score"  # the name of the number in a `Score`, which the network's task gives
    hosts: dict[str, str] = {}  # of the trunk servers: see `machines.py`
    fewest_machines: int = 1  # or zones, below which no drain or retirement may bring them
    trunk_numerics: str = ""  # unless they are the hospitals', which `numerics` are
    higher_is_better: bool = True  # of `metric`

    @property
    def torch(self) -> str:
        """The version of PyTorch, such as "torch-2.13.0"."""
        return self.numerics.partition("/")[0]

    def require(self, own: "Begin") -> None:
        if own.job != self.job:
            raise FatalError(
                f"The run was started with a different job: {difference(self.job, own.job)}. Give "
                "this node the same job file."
            )
        if own.code != self.code:
            raise OtherTermsError(
                f"The run's network has the code digest {self.code}, but this machine's has "
                f"{own.code}. Install the same version of the package that `network.build` names, "
                "and of the files that it reads."
            )
        if own.trunk not in (b"", self.trunk):
            raise FatalError(
                "This server's initial weights differ from the run's. Copy `start.safetensors` "
                "from another server's credentials."
            )
        if own.authority not in (b"", self.authority):
            raise FatalError(
                "This server's certificate authority differs from the run's. Copy "
                "`edge-authority.pem` from another server's credentials."
            )
        if own.numerics != self.numerics:
            raise OtherTermsError(
                f"The run's numerics are {self.numerics}, but this node's are {own.numerics}. "
                + self._to_match_numerics(own)
            )
        if own.trunk_numerics not in ("", self.trunk_numerics):
            raise FatalError(
                f"The run's trunk needs {self.trunk_numerics}. This machine has "
                f"{own.trunk_numerics}, so it would not compute the same bits. Use a machine like "
                "the run's trunk servers, or start a new run from a snapshot with `[numerics] "
                'trunk = "portable"`.'
            )

    def _to_match_numerics(self, own: "Begin") -> str:
        if own.torch != self.torch:
            pinned = self.torch.replace("-", "==", 1)
            return f"Install the same version of PyTorch as the run has: `pip install {pinned}`."
        fix = (
            "PyTorch's version is the same. Install the same build of it and the same NumPy as the "
            "trunk servers have, and check that the processor has AVX2."
        )
        if own.code == "stand-in":
            return fix
        return (
            f"{fix} Also compare what the network reads or imports from outside its own folder, "
            "such as weights. If its module draws random numbers as it is imported, draw them in "
            "the build function instead."
        )


class Voucher(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """Ties the key with which a hospital signs to its certificate, for one run."""

    key: Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)]
    certificate: Annotated[bytes, msgspec.Meta(max_length=1024)]
    proof: Annotated[bytes, msgspec.Meta(max_length=139)]  # by that one's key, of the other two
    run: Digest = bytes(16)  # the first chain hash of its log


class Join(Tagged, frozen=True):
    """A hospital has started. This fences its earlier incarnation, and refuses its open steps."""

    hospital: str
    incarnation: Number
    nonce: Digest  # tells two processes that want the same incarnation which of them got it
    left_open: Annotated[tuple[Step, ...], msgspec.Meta(max_length=64)]
    voucher: Voucher | None = None  # in its first
    studies: Number = 0  # likewise: how many it has counted, or 0 for as many as are planned
    has_mirror: bool = False  # so no operator may prune to a snapshot that it has not waived
    signature: Signature = UNSIGNED


class Save(Tagged, frozen=True):
    """All records of a step are durable. This only *prepares* the step: its `Seal` decides."""

    step: Step
    server: str
    # The servers that hold the trunk gradient. The first adds it up: see `rounds.py`.
    shard: Annotated[tuple[str, ...], msgspec.Meta(min_length=1)]
    version: Number  # of the trunk, as the step read it
    version_steps: Number  # how many saved steps that version contains
    private_version: int  # how many of its own steps the hospital had applied
    trunk_digest: Digest
    private_digest: bytes  # of the bottom's and head's gradients, keyed
    activation_bytes: int
    gradient_bytes: int
    gradient_norm: Annotated[float, msgspec.Meta(ge=0, le=1e30)] = 0.0  # of the trunk's gradient
    signature: Signature = UNSIGNED  # that of the hospital's `Vote`

    @property
    def blob(self) -> Blob:
        return Blob.gradient(self.step.id, self.trunk_digest)


class Seal(Tagged, frozen=True):
    """The server that times a step's lease has read its `Save` in the log, and then the clock.

    Nothing in a `Save` can show that it was in time, as it may be held up after it was written.
    """

    step: StepId
    lease_left_ms: int


class SaveGroup(Tagged, frozen=True):
    """As each step's `Save`, but their one shard holds only their sum: see `groups.py`."""

    saves: Annotated[tuple[Save, ...], msgspec.Meta(min_length=2, max_length=MOST_MEMBERS)]
    sum_digest: Digest  # of their gradients, added in this order and without weights

    @property
    def first(self) -> StepId:
        return self.saves[0].step.id

    @property
    def blob(self) -> Blob:
        """It is named after the first step, as the group can be saved only until that is over."""
        return Blob.gradient(self.first, self.sum_digest)


class SealGroup(Tagged, frozen=True):
    """As a `Seal`, for all steps of the group that the server has read at that position."""

    first: StepId
    prepared_at: int
    lease_left_ms: int  # the least of theirs


class GroupCommit(Tagged, frozen=True):
    """Entries that went to the ledger in one write. Each is read as if it had gone alone."""

    entries: tuple[Save | Seal, ...]


class Refuse(Tagged, frozen=True):
    step: Step
    reason: Reason
    signature: Signature = UNSIGNED  # that of the hospital's `Submission`


class Round(Tagged, frozen=True):
    """The next saved steps have been summed, and made a new version of the trunk."""

    version: int
    steps: int  # how many saved steps the version contains in all
    server: str  # that computed it, as the coordinator
    sum_digest: bytes
    served_digest: bytes
    state_digest: bytes | None  # set if the whole state was kept too, as a checkpoint

    @property
    def sum_blob(self) -> Blob:
        return Blob("sum", str(self.version), self.sum_digest)

    @property
    def state_blob(self) -> Blob | None:
        return Blob("state", str(self.version), self.state_digest) if self.state_digest else None


class Elect(Tagged, frozen=True):
    """This server is the coordinator from now on: see `trunk/coordination/`."""

    server: str
    number: Number  # how many elections there have been, this one included


class Preside(Tagged, frozen=True):
    """Tells the servers that cannot hear the coordinator that it is at work, and with how many."""

    election: Number
    zones: Number  # of the servers that it hears, up to the two that a step needs
    servers: Number


class Mark(Tagged, frozen=True):
    """A snapshot is to be taken at this position of the log."""

    snapshot: Number


class Part(Tagged, frozen=True):
    """A party's part of a snapshot is durable."""

    snapshot: Number
    party: str
    incarnation: Number  # 0 for the trunk
    digest: Digest
    # Of the running statistics that a hospital has had measured on this snapshot's trunk, if that
    # has any. The server that proposes the entry has made them durable.
    statistics: Digest | None = None
    signature: Signature = UNSIGNED  # as the trunk's remains


class SettledPart(Part, frozen=True):
    """A hospital's `Part` with a settlement, which is durable too: see `learning/settling.py`."""

    settlement: Digest = bytes(16)  # keyed, as `digest` is


class DescribedPart(SettledPart, frozen=True):
    """A `SettledPart` of a job with one model, whose export must say what scans it takes."""

    inputs: Inputs = Inputs()


class SpoiltPart(Part, frozen=True):
    """The `Part` of a trunk that has skipped a round, and so lacks steps that were saved."""


class Score(Tagged, frozen=True):
    """A hospital's mean held-out score, if its policy lets the alliance know.

    `Begin` names the metric, so that no text need leave a hospital.
    """

    hospital: str
    epochs: Number
    digits: Digits
    exponent: Exponent = -3
    held_out: Digest = UNNAMED  # of those studies, by its secret, if the job keeps its best epoch
    signature: Signature = UNSIGNED

    @classmethod
    def of(cls, hospital: str, epochs: int, mean: float, held_out: bytes = UNNAMED) -> "Score":
        [digits], exponent = to_digits([mean], SCORE_DIGITS)
        return cls(hospital, epochs, digits, exponent, held_out)

    @property
    def value(self) -> float:
        return from_digits(self.digits, self.exponent)


class NoScore(Tagged, frozen=True):
    """A hospital has no `Score` for an epoch's snapshot, so the log need not wait for one.

    Its policy has "withheld" the score, or else it would have shared one, but "failed" to get one.
    """

    hospital: str
    epochs: Number
    why: WhyNoScore
    signature: Signature = UNSIGNED


class SharedFinding(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """The metric that `Begin` names, its 95% interval, and the studies of each kind."""

    value: Digits
    low: Digits
    high: Digits
    counts: Annotated[tuple[Number, ...], msgspec.Meta(max_length=MOST_KINDS)]
    exponent: Exponent = -3


class Evaluation(Tagged, frozen=True):
    """A hospital's held-out scores by finding, if its policy lets the alliance know.

    Findings and kinds stand in the task's order, with None for a finding that is suppressed.
    """

    hospital: str
    snapshot: Number
    findings: Annotated[tuple[SharedFinding | None, ...], msgspec.Meta(max_length=MOST_FINDINGS)]
    signature: Signature = UNSIGNED


def to_digits(values: list[float], significant: int) -> tuple[list[int], int]:
    """Their digits and their one exponent, at which the largest has so many digits."""
    bound = 10.0**_MOST_EXPONENT
    values = [max(-bound, min(bound, value)) for value in values]
    largest = max(map(abs, values)) or 1.0
    exponent = max(-_MOST_EXPONENT, math.ceil(math.log10(largest)) - significant)
    return [round(value / 10.0**exponent) for value in values], exponent


def from_digits(digits: int, exponent: int) -> float:
    return float(f"{digits}e{exponent}")


class Waive(Tagged, frozen=True):
    """A hospital will never recompute its first steps, so their history may be pruned."""

    hospital: str
    steps: Number
    # Its mirror, if it has one, has its parts of so many, and a checkpoint after them.
    snapshots: Number | None = None
    incarnation: Number = 1  # the next may have another mirror
    signature: Signature = UNSIGNED

    @classmethod
    def withdrawal(cls, hospital: str, facts: int) -> "Waive":
        """Takes all earlier waivers back, for a hospital that must rebuild before it can join.

        That hospital has no incarnation yet. The length of its feed tells the rebuilds apart.
        """
        return cls(hospital, facts, incarnation=0)

    @property
    def is_withdrawal(self) -> bool:
        return not self.incarnation


class Limit(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """What a hospital tells of its own `[limits]`: see `limits.py`."""

    number: Number = 0  # of the times that it has told of them, this one included
    kbit_s: Number = 0  # or 0 for any speed
    rest_s: Annotated[int, msgspec.Meta(ge=0, le=LONGEST_REST_S)] = (
        0  # until its next hours, if any
    )
    back_minute: Number = 0  # when those begin by its own clock, in minutes of Unix time

    @property
    def back_s(self) -> int:
        return 60 * self.back_minute


class Limited(Tagged, frozen=True):
    """A hospital's speed has changed, or its hours have ended or begun. No fact follows."""

    hospital: str
    limit: Limit
    signature: Signature = UNSIGNED


class Attest(Tagged, frozen=True):
    """The hospital that asks for this incarnation waives nothing for a mirror on its state disk.

    Release 0.3.0 did, and its `Join` and `Waive` look like any other. So in a job of that age, the
    server that passes a `Join` on says this first. It knows, as the two speak the same wire.
    """

    hospital: str
    incarnation: Number


class Retire(Tagged, frozen=True):
    """A hospital or a trunk server leaves the run permanently."""

    node: str


class Admit(Tagged, frozen=True):
    """A new hospital enters the run, under a name that no hospital of the run has had."""

    hospital: str
    studies: Annotated[int, msgspec.Meta(ge=1, le=MOST_STUDIES)]


class Add(Tagged, frozen=True):
    """A trunk server is added. `roster.py` explains `Add`, `Enlist`, `Drain` and `Leave`."""

    server: str
    address: Address


class Enlist(Tagged, frozen=True):
    server: str


class Drain(Tagged, frozen=True):
    server: str
    since: Number  # its `Place.since`, so that an entry that lands late undoes nothing


class Leave(Tagged, frozen=True):
    server: str
    since: Number


class Zoned(Tagged, frozen=True):
    """A server's node file has later zones than the log. `roster.py` says when they count."""

    zones: Zones


class Differed(Tagged, frozen=True):
    """These servers have done the same work, with different results: see `verdicts.py`."""

    work: Computed
    sides: Sides
    seen: Number  # the log's position as they began, so that a late entry undoes nothing

    @property
    def servers(self) -> list[str]:
        return [server for side in self.sides for server in side]


class Reinstate(Tagged, frozen=True):
    """An operator has mended a server, or found it sound. Nothing is held against it any more."""

    server: str
    seen: Number  # of the `Differed` that it answers


class Pause(Tagged, frozen=True):
    """A hospital that reads this fact submits no more steps. Its open steps continue."""

    number: Number  # how many pauses there have been before


class Resume(Tagged, frozen=True):
    number: Number  # of the pause that it ends


class Stop(Tagged, frozen=True):
    """The run ends early. Each hospital trains only the batches that may be in flight.

    Those must be trained for the run to end, so it also ends a pause, and no other can begin.
    """

    is_cancellation: bool = False  # so the job has failed, however often it is tried again


class StopWaiting(Tagged, frozen=True):
    """The last scores are awaited no longer, so hospitals evaluate the best epoch as it stands."""


class Prune(Tagged, frozen=True):
    """Old versions of the trunk are deleted.

    An operator names a snapshot, and keeps only what the steps saved since then have read. That
    counts only if every mirror has the snapshot. The coordinator names the oldest version to keep,
    and that counts only if no hospital needs more.
    """

    snapshot: Number | None
    version: Number = 0


class PruneWithConsent(Prune, frozen=True):
    """An operator's `Prune` that counts only if each hospital without a mirror has consented.

    A plain `Prune` of a snapshot is for the folder of a `run`, whose job file can consent for all.
    """


class PruneAround(Tagged, frozen=True):
    """As the coordinator's `Prune`, but it spares the old versions that any hospital may need.

    So a hospital that is absent keeps only the stretch of history that its own steps have read.
    """

    version: Number


class Upgraded(Tagged, frozen=True):
    """What follows may be of kinds that no earlier wire has: see `trunk/log/upgrades.py`.

    It is written to the queue too. It decides nothing, and no release may change its form.
    """

    wire: Number


# What only an operator may propose.
Order = (
    Mark
    | Retire
    | Admit
    | Add
    | Drain
    | Reinstate
    | Pause
    | Resume
    | Stop
    | StopWaiting
    | Prune
    | PruneWithConsent
    | PruneAround
)
# What a hospital may propose, of itself.
Proposal = (
    Join
    | Refuse
    | Part
    | SettledPart
    | DescribedPart
    | Score
    | NoScore
    | Evaluation
    | Waive
    | Limited
)
Entry = (
    Begin
    | Join
    | Save
    | Seal
    | SaveGroup
    | SealGroup
    | GroupCommit
    | Refuse
    | Round
    | Part
    | SettledPart
    | DescribedPart
    | SpoiltPart
    | Score
    | NoScore
    | Evaluation
    | Waive
    | Limited
    | Enlist
    | Leave
    | Zoned
    | Differed
    | Elect
    | Preside
    | PruneAround
    | Attest
    | Upgraded
    | Order
)


class Saved(Tagged, frozen=True):
    save: Save
    index: int  # how many steps were saved before it
    weight: float  # with which it enters the trunk
    progress: float  # the share of the job that was saved before it
    unfinished: float = 1.0  # and the share that then belonged to hospitals with steps left

    @property
    def staleness(self) -> int:
        return self.index - self.save.version_steps

    @property
    def leads(self) -> bool:
        """It is the first of its group, or has gone alone."""
        return True

    @property
    def blob(self) -> Blob:
        """What a round adds for the group that this step leads."""
        return self.save.blob


class SavedInGroup(Saved, frozen=True):
    """The steps of a group follow one another. No hospital is told who the others are."""

    sum_digest: bytes | None = None  # in the first

    @property
    def leads(self) -> bool:
        return self.sum_digest is not None

    @property
    def blob(self) -> Blob:
        assert self.sum_digest is not None
        return Blob.gradient(self.save.step.id, self.sum_digest)


class Refused(Tagged, frozen=True):
    step: Step
    reason: Reason


class Joined(Tagged, frozen=True):
    hospital: str
    incarnation: int
    nonce: bytes
    key: bytes  # with which it signs
    studies: int  # which its first `Join` has settled for good


class Closed(Tagged, frozen=True):
    round: Round
    facts: RoundFacts


class Marked(Tagged, frozen=True):
    snapshot: Number
    steps: int
    final: bool
    epochs: Number = 0  # which it ends, if the job keeps its best: the hospitals then score it


class Filed(Tagged, frozen=True):
    part: Part | SettledPart | DescribedPart | SpoiltPart
    version: Number | None  # the trunk's in that snapshot, once its round has closed


class Begun(Tagged, frozen=True):
    terms: Begin


class Retired(Tagged, frozen=True):
    node: str


class Admitted(Tagged, frozen=True):
    """The first fact in the feed of a hospital that was admitted later: what it has missed."""

    hospital: str
    studies: int
    terms: Begin
    paused: bool
    studies_before: int  # that are planned for the hospitals that came earlier


class Paused(Tagged, frozen=True):
    paused: bool  # False when the run resumes


class Stopped(Tagged, frozen=True):
    pass


class Rearranged(Tagged, frozen=True):
    """The set of servers, or what they keep, has changed. No hospital is told this fact."""

    entry: Add | Enlist | Drain | Leave | Zoned | Elect | Prune


Fact = (
    Begun
    | Joined
    | Saved
    | SavedInGroup
    | Refused
    | Closed
    | Marked
    | Filed
    | Retired
    | Admitted
    | Paused
    | Stopped
    | Rearranged
)


def concerned(fact: Fact) -> list[str] | None:
    """The nodes that are told of a fact; None for every hospital."""
    match fact:
        case Saved(save=Save(step=step)) | Refused(step=step):
            return [step.id.hospital]
        case Joined(hospital=node) | Admitted(hospital=node) | Retired(node=node):
            return [node]
        case Filed(part=part):
            return None if part.party == TRUNK else [part.party]
        case Closed() | Rearranged():
            return []
        case _:
            return None


NO_OP = b""  # an entry that says nothing, written to learn that the ledger is there
encode = msgspec.msgpack.Encoder().encode
_decode_entry = msgspec.msgpack.Decoder(Entry).decode
_UPGRADED = encode(Upgraded(0))[:-1]  # with which each of them begins


def decode_entry(data: bytes) -> Entry | None:
    """None for anything unreadable, which then counts for nothing, at every reader alike."""
    try:
        entry: Entry = _decode_entry(data)
    except (msgspec.DecodeError, UnicodeDecodeError):
        return None
    return entry


def announced_wire(data: bytes) -> int:
    """Returns the wire that an `Upgraded` names, and 0 for any other entry."""
    entry = decode_entry(data) if data.startswith(_UPGRADED) else None
    return entry.wire if isinstance(entry, Upgraded) else 0
