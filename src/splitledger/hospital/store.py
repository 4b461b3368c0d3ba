"""What a hospital keeps on its disk: a checkpoint of its state, and the gradients since.

All of it follows from the hospital's studies, its secret and its feed of facts. The disk only saves
time. So there is one way to recover, whether the disk is current, old, empty or damaged: take what
it has, follow the feed from there, and compute again any gradient that is not found.

The disk also keeps the scores that the hospital has shared, so that it shares no more of them than
the job's epochs call for: see `scoring.py`.
"""

import contextlib
import itertools
from collections.abc import Callable, Iterable, Iterator

import msgspec

from splitledger.config.job import Job
from splitledger.errors import FatalError, OtherSecretError, StartAgainError
from splitledger.hospital.state import MOST_SNAPSHOTS, HospitalState, furthest
from splitledger.protocol.accounts import Batches
from splitledger.protocol.entries import Save, Score, encode
from splitledger.protocol.models import HospitalModel
from splitledger.protocol.ports import DamagedError, Records, Row
from splitledger.protocol.signatures import Signer
from splitledger.protocol.steps import (
    Step,
    StepId,
    first_chain_hash,
    of_the_gradient,
    private_digest,
    step_name,
    vote_digest,
)

CHECKPOINT_FACTS = 32
STARTS, RESUMES, REWOUND = "starts", "resumes", "rewound"  # see `starts.py`
RESTORED = "restored"  # likewise
STARTING_POINTS = STARTS, RESUMES, RESTORED, REWOUND
REWINDS = "rewinds"  # see `rewinds.py`
BEFORE_DROP = "before-drop"  # by the facts heard: see `dropping.py`
WAIVERS = "waivers"  # says whether the log may have a waiver of this hospital in force
DOUBTED = "doubted"  # by snapshot: the older parts that were found damaged
CHECKED_AT_START = 8  # snapshots. The older ones are checked beside training.
_SEAL_BYTES = 4  # that `of_the_gradient` leaves. They guard against accidents only.
TABLES = ("checkpoint", "gradients", "snapshots", "scores", *STARTING_POINTS, REWINDS)


class OtherStudiesError(FatalError):
    """The log shows that the hospital's studies are not those that it has trained on."""


class OtherResultError(FatalError):
    """What the log has cannot be computed again, though no study is known to have changed."""


def other_result(what: str, knows_its_studies: bool) -> OtherResultError:
    if knows_its_studies:
        cause = (
            "This hospital's studies and its secret have not changed, so a trunk server or this "
            "machine has computed a wrong number, then or now, unless its credentials are from "
            "before a `drop`."
        )
    else:
        cause = (
            "This hospital has no record of its studies as they were. If they have changed, put "
            "them back. If not, a trunk server or this machine has computed a wrong number."
        )
    return OtherResultError(
        f"{what} now gives a different result than when it was saved. {cause} If that happens at "
        "the next start too, restore a later copy of this hospital's mirror or state folder, and "
        "tell the operator."
    )


class Store:
    def __init__(
        self, name: str, run: str, job: Job, model: HospitalModel, secret: bytes, records: Records
    ) -> None:
        self._secret, self._run = secret, run
        self._records = records
        self.signer = Signer(secret, run)
        self._seed: Callable[[], HospitalState] = lambda: HospitalState(
            Batches(job.steps_of(name)),
            [model.initial_state()],
            first_chain_hash(run),
            key=self.signer.key,
        )
        if stored := records.read("checkpoint", 0):
            self.state = msgspec.msgpack.decode(stored, type=HospitalState)
        else:
            self.state = self._before(MOST_SNAPSHOTS)
        self._checkpointed = self.state.heard
        self._is_rewound = False
        self._rewound_from = 0  # facts heard
        self.checkpointed_steps = 0  # in the last checkpoint that this process has made durable
        self.checkpointed_facts = 0  # likewise
        self.is_checkpoint_wanted = False  # sooner than usual, for the mirror
        self.last_snapshot = -1  # whose checkpoint it last put on the disk

    @property
    def most_heard(self) -> int:
        """No checkpoint of this hospital, on its disk or on the way there, has heard more facts."""
        return max(self.state.heard, self._rewound_from)

    @property
    def is_rewound(self) -> bool:
        return self._is_rewound

    def require_own_key(self, logged: bytes) -> None:
        """The log would ignore everything that this hospital signs with a different key."""
        if logged not in (b"", self.signer.key):
            raise OtherSecretError(
                "This hospital joined the run with a different secret. Restore the file `secret` "
                "in its credentials folder, and keep a copy of the present one."
            )

    def require_own_state(self) -> None:
        """With another secret, it would take its parts for damaged, and seal its mirror anew."""
        if not self.state.incarnation and self.state.key not in (b"", self.signer.key):
            raise FatalError(
                "This hospital's state folder was written with a different secret, and has no "
                "trained weights. If the file `secret` is the right one now, delete that folder."
            )
        self.require_own_key(self.state.key)

    def digest(self, data: bytes) -> bytes:
        """Keyed by the hospital's secret. It may leave if the data is new in each run."""
        return private_digest(self._secret, data)

    def vouch(self, step: Step, gradient: bytes, inputs: bytes) -> bytes:
        """Returns a vote's digest. If the step's `inputs` are known, its last bytes are theirs."""
        whole = vote_digest(self._secret, step_name(self._run, step), gradient)
        return of_the_gradient(whole) + self._seal_on(step.id, inputs) if inputs else whole

    def is_gradient_of(self, save: Save, gradient: bytes) -> bool:
        step, logged = step_name(self._run, save.step), of_the_gradient(save.private_digest)
        return of_the_gradient(vote_digest(self._secret, step, gradient, logged)) == logged

    def are_inputs_of(self, save: Save, inputs: bytes) -> bool:
        return save.private_digest.endswith(self._seal_on(save.step.id, inputs))

    def _seal_on(self, step: StepId, inputs: bytes) -> bytes:
        """It is new for each run and step, so no server can tell which batches a drop changes."""
        return self.digest(encode(("inputs", self.signer.key, step, inputs)))[:_SEAL_BYTES]

    async def record(self, step: StepId, gradient: bytes, stamp: bytes = b"") -> None:
        """The `stamp` stands for the studies from which the gradient was computed."""
        key = _key(step.incarnation, step.sequence)
        await self._records.write([("gradients", key, gradient + stamp)])

    def gradient(self, save: Save, stamp: bytes = b"") -> bytes | None:
        """None unless the disk has the very gradient that was saved.

        Raises `OtherStudiesError` if it has, but with another stamp.
        """
        step = save.step.id
        stored = self._read("gradients", _key(step.incarnation, step.sequence)) or b""
        gradient = stored[: len(stored) - len(stamp)]
        if not gradient or not self.is_gradient_of(save, gradient):
            return None
        if not stored.endswith(stamp):
            raise OtherStudiesError(
                f"Batch {save.step.batch} was saved with other studies, so these are not the "
                "studies that the job was trained on. Put the studies and `scans.window` back as "
                "they were then."
            )
        return gradient

    async def first_score(self, turn: int, score: Score) -> Score:
        """Returns the score that was first given for this turn, which is durable by then."""
        if stored := self._records.read("scores", turn):  # an error must not pass for none
            return msgspec.msgpack.decode(stored, type=Score)
        await self._records.write([("scores", turn, encode(score))])
        return score

    async def doubt(self, *snapshots: int) -> StartAgainError:
        """Has the next start mend those parts, and returns the error that leads there."""
        if older := sorted(set(snapshots).difference(self.to_check())):
            await self._records.write([(DOUBTED, each, b"damaged") for each in older])
        return StartAgainError(f"its part of snapshot {min(snapshots)} is damaged or unreadable")

    def to_check(self) -> list[int]:
        """Returns the snapshots whose parts must be checked before the hospital trains."""
        every, listed = sorted(self.state.parts), set(self._records.listed())
        older = [each for each in every[:-CHECKED_AT_START] if (DOUBTED, each) in listed]
        return older + every[-CHECKED_AT_START:]

    def checkpoint_at(self, snapshot: int) -> HospitalState | None:
        """Where the hospital stood at this snapshot."""
        stored = self._read("snapshots", snapshot)
        return msgspec.msgpack.decode(stored, type=HospitalState) if stored else None

    @contextlib.contextmanager
    def rewound(self, snapshot: int, earlier: HospitalState | None = None) -> Iterator[None]:
        """Stands before this snapshot for a while. Its checkpoint stays as it is meanwhile."""
        present = msgspec.structs.replace(self.state)
        self._stand_at(earlier or self._before(snapshot))
        self._is_rewound, self._rewound_from, self.last_snapshot = True, present.heard, -1
        try:
            yield
        finally:
            self._stand_at(present)
            self._is_rewound = False

    def _stand_at(self, other: HospitalState) -> None:
        """In place, as the hospital's other parts hold on to `state`."""
        for field, value in msgspec.structs.asdict(other).items():
            setattr(self.state, field, value)
        self._checkpointed = other.heard

    def _before(self, snapshot: int) -> HospitalState:
        kept = [key for table, key in self._records.listed() if table == "snapshots"]
        earlier = filter(None, (self.checkpoint_at(key) for key in kept[::-1] if key < snapshot))
        # The steps before a drop cannot be computed again.
        drops = (self._read(*key) for key in self._records.listed() if key[0] == BEFORE_DROP)
        dropped = (msgspec.msgpack.decode(each, type=HospitalState) for each in drops if each)
        starts = [*itertools.islice(earlier, 1), *(e for e in dropped if snapshot not in e.parts)]
        return furthest(starts) or self._seed()

    def _read(self, table: str, key: int) -> bytes | None:
        """For what can be made again, so that its damage costs no other record."""
        with contextlib.suppress(DamagedError):
            return self._records.read(table, key)
        return None

    @property
    def is_checkpoint_due(self) -> bool:
        most = 1 if self.is_checkpoint_wanted else CHECKPOINT_FACTS
        return self.state.heard - self._checkpointed >= most and not self._is_rewound

    async def checkpoint(self, snapshot: int | None = None) -> None:
        """The one at a snapshot is kept. Once history is pruned, replay begins there."""
        state = self.state
        self._checkpointed = state.heard
        decided = ("gradients", _key(state.incarnation, state.sequence))
        keys = [] if self._is_rewound else [("checkpoint", 0)]
        keys += [] if snapshot is None else [("snapshots", snapshot)]
        stored, steps, facts = encode(state), state.applied, state.heard
        rows = [(*key, stored) for key in keys]
        await self._records.write(rows, drop_below=None if self._is_rewound else decided)
        if not self._is_rewound:
            self.checkpointed_steps, self.checkpointed_facts = steps, facts
            self.is_checkpoint_wanted = False
        if snapshot is not None:
            self.last_snapshot = snapshot


def worth_taking_back(set_aside: Iterable[list[Row]]) -> list[Row]:
    """From records that were set aside at various times, whose order the clock may not show."""

    def heard(stored: bytes) -> int:
        return msgspec.msgpack.decode(stored, type=HospitalState).heard

    rows = [row for folder in set_aside for row in folder]
    states = [row for row in rows if row[0] in ("checkpoint", "snapshots")]
    # An older checkpoint would hide a later snapshot, and may need history that has been pruned.
    latest = max(states, key=lambda row: (heard(row[2]), row[0] == "checkpoint"), default=None)
    return [row for row in rows if row[0] != "checkpoint" or row is latest]


def _key(incarnation: int, sequence: int) -> int:
    return incarnation << 32 | sequence
