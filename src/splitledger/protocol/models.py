"""What the protocol asks of the neural network: pure functions from bytes to bytes.

A pass is a function of the weights that it was given, and new weights are a function of the old
ones and the log, so any of it can be done again, anywhere, with the same bits.
`learning/` implements this with PyTorch, and the simulator with hashes.

Every call may block for as long as it computes, and calls may come from several threads at once.
"""

import math
import statistics
from collections.abc import Callable, Sequence
from typing import NamedTuple, Protocol

import msgspec

Buffer = bytes | bytearray | memoryview
Allocate = Callable[[int], memoryview]  # writable memory of so many bytes

# A payload's arithmetic hides behind the wire.
# Computes at least so many of a payload's first bytes.
Making = Callable[[int], None]
# Is told how many of a payload's first bytes have come, and may compute with them.
Arriving = Callable[[int], None]
# Is told, on the event loop, how many first bytes are final of a payload that is still being made.
Leaving = Callable[[memoryview, int], None]


class NonFiniteError(Exception):
    """A loss, an activation or a gradient is NaN or infinite."""


class ModelError(Exception):
    """The trunk's own code has raised an error, which is temporary or due to the input."""


class Cut(msgspec.Struct, frozen=True):
    """The size of one study's tensors at the two cuts.

    In a sparse cut each study's activations begin with a bitmap, which has a bit for each value,
    lowest bit first. A value whose bit is 0 is left out. A gradient weighs the same on the way back
    as what it answers, less the bitmaps.
    """

    activation_bytes: int  # at most, which is with no value left out
    feature_bytes: int
    bitmap_bits: int = 0
    value_bytes: int = 4
    has_gradient: bool = True  # of the activations, which a job with one model does without

    @property
    def bitmap_bytes(self) -> int:
        return 4 * math.ceil(self.bitmap_bits / 32)  # so that the values after it stay aligned

    def gradient_bytes(self, studies: int, sent_bytes: int) -> int:
        return sent_bytes - studies * self.bitmap_bytes if self.has_gradient else 0

    @property
    def both_ways_bytes(self) -> int:
        """Returns about the most that one study's activations and their gradient weigh together."""
        return (1 + self.has_gradient) * self.activation_bytes

    def may_weigh(self, studies: int, sent_bytes: int) -> bool:
        spared_bytes = studies * self.activation_bytes - sent_bytes
        return 0 <= spared_bytes <= studies * self.bitmap_bits * self.value_bytes

    def split(self, activations: Buffer) -> list[memoryview]:
        """Each study's part. There are none if the bitmaps do not account for every byte."""
        rest, studies = memoryview(activations).cast("B"), []
        while rest:
            bitmap = int.from_bytes(rest[: self.bitmap_bytes], "little")
            left_out = self.bitmap_bits - bitmap.bit_count()
            size_bytes = self.activation_bytes - left_out * self.value_bytes
            if bitmap >> self.bitmap_bits or size_bytes > len(rest):
                return []
            studies.append(rest[:size_bytes])
            rest = rest[size_bytes:]
        return studies


class TrunkSizes(msgspec.Struct, frozen=True):
    pass_bytes: int  # what the pass of a full batch holds
    weights_bytes: int  # of the weights that are in every version
    frozen_bytes: int  # of those that versions leave out, because no round changes them
    optimiser_bytes: int = 0  # what the job's optimiser needs beyond what Muon would
    moving_bytes: int = 0  # of replicas and further subtotals on their way, if the trunk is large


class RoundFacts(msgspec.Struct, frozen=True):
    """All that the update rule may know about a round. The log determines every field."""

    number: int  # of the version that it makes, from 1
    steps: int
    weight: float  # the total of its steps' weights
    mean_staleness: float  # in steps, each counted as no more than the job's bound
    # The share of the job that was saved before its last step. From the second rules on, it is at
    # most the mean share of their own batches that its steps' hospitals have behind them.
    progress: float
    unfinished: float = 1.0  # the share of the job that belongs to hospitals with steps left


class Measure(msgspec.Struct, frozen=True):
    """How well one finding is predicted. `Task.measure` returns a `Measure` for each finding.

    Attributes:
        value: The task's metric, or `None` if the held-out studies are too few to compute it.
        counts: How many studies of each kind the value is based on, such as `{"positives": 12}`.
        others: Further metrics, by name.
    """

    value: float | None
    counts: dict[str, int]
    others: dict[str, float | None] = {}


class Scores(msgspec.Struct, frozen=True):
    loss: float
    metric: str  # the name of the measures' values
    measures: dict[str, Measure]  # by finding
    higher_is_better: bool = True
    is_partial: bool = False  # the model has left a metric undefined, so a mean would flatter it

    @property
    def mean(self) -> float | None:
        values = (each.value for each in self.measures.values())
        known = [value for value in values if value is not None and math.isfinite(value)]
        return statistics.fmean(known) if known and not self.is_partial else None


class Inputs(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """What kind of scans a hospital has trained on."""

    takes_grey: bool = False  # one has had the same picture in all its channels
    from_dataset: bool = False  # whose own code has scaled them


class HospitalPass(Protocol):
    """One batch on its way through a hospital's bottom and head."""

    @property
    def activations(self) -> memoryview:
        """All of them. This computes whatever `leaving` has not."""

    def leaving(self) -> tuple[memoryview, Making]:
        """The activations' memory, and what fills it. Those of a sparse cut are there already."""

    @property
    def loss(self) -> float:
        """Known once `turn` has run."""

    def turn(self, features: Buffer) -> bytes:
        """Runs the head forward and backward, and returns the feature gradient."""

    def arriving(self, into: memoryview) -> Arriving:
        """Does some of the work of `finish(into)` while the activations' gradient arrives there."""

    def finish(self, activation_gradient: Buffer) -> bytes:
        """Runs the bottom backward, and returns the gradient of bottom and head."""


class Settling(Protocol):
    """A hospital's last batches on their way forward: see `learning/settling.py`."""

    @property
    def batches(self) -> list[int]:
        """The batches whose features `finish` needs."""

    def activations(self, batch: int) -> memoryview: ...

    def finish(self, features: list[bytes]) -> bytes:
        """Returns the settlement, given the trunk's features of each of `batches` in turn."""


class HospitalModel(Protocol):
    """A hospital's bottom, head and studies. A state is weights and optimiser, in safetensors."""

    @property
    def cut(self) -> Cut: ...

    @property
    def held_out_batches(self) -> int: ...

    @property
    def trunk_gradient_bytes(self) -> int:
        """Returns about how much a server must store for a step that goes alone."""

    @property
    def has_trunk_statistics(self) -> bool:
        """Whether the trunk has running statistics, which must be measured before it can score."""

    @property
    def statistics_batches(self) -> int:
        """On how many of the batches that settle a model they are measured: the last ones."""

    @property
    def settles(self) -> bool:
        """Whether the bottom and the head must be settled on a trunk before they can score."""

    def initial_state(self) -> bytes: ...

    def begin(self, state: bytes, batch: int) -> HospitalPass:
        """Reads the batch (numbered on through the epochs) and runs the bottom forward."""

    def apply(self, state: bytes, gradient: bytes, progress: float) -> bytes:
        """The state after one more saved step; `progress` is the share of the job saved before."""

    def begin_settling(self, state: bytes, batches: list[int], fits_offsets: bool) -> Settling: ...

    def settled(self, state: bytes, settlement: bytes) -> bytes:
        """Returns the state that scores. It cannot be trained on."""

    def inputs_to_tell(self, state: bytes) -> Inputs | None:
        """None unless the job has one model, whose servers can reconstruct the scans anyway."""

    def held_out_activations(self, state: bytes, batch: int) -> memoryview: ...

    def held_out_results(self, state: bytes, batch: int, features: bytes) -> bytes:
        """All that `score` needs of a batch, which is small however large the features are."""

    def score(self, state: bytes, results: list[bytes]) -> Scores:
        """Scores the held-out studies, given the results of each batch of them."""


class Gradients(NamedTuple):
    of_activations: memoryview
    of_trunk: Buffer
    trunk_digest: bytes


class TrunkPass(Protocol):
    """One batch on its way through the trunk."""

    @property
    def features(self) -> bytes: ...

    @property
    def gradient_norm(self) -> float:
        """The norm of the trunk gradient. Known once `backward` has run."""

    def backward(self, feature_gradient: Buffer) -> tuple[memoryview, bytes]:
        """Returns the activation gradient and the trunk gradient, and lets go of all else."""

    def finish(
        self,
        feature_gradient: Buffer,
        allocate: Allocate | None = None,
        leaving: Leaving | None = None,
    ) -> Gradients:
        """Does what `backward` does with a copy less, and hashes the trunk's gradient.

        That gradient may lie in memory from `allocate`, or keep all of the pass's memory alive.
        `leaving` may hear of the activations' gradient, but never of its last bytes.
        """


class TrunkModel(Protocol):
    """The trunk. A state holds weights and optimiser; `served` is what passes are run on."""

    @property
    def cut(self) -> Cut: ...

    def held_bytes(self, studies: int) -> int:
        """The most memory that one pass takes at any moment, its receive buffer included."""

    def room(self, size_bytes: int) -> memoryview | None:
        """Where it would best find one pass's activations, if it cares. This does not block."""

    @property
    def served_bytes(self) -> int:
        """The size of the weights that are served, in every version that a round has made."""

    def initial_state(self) -> Buffer: ...

    def served(self, state: Buffer) -> Buffer: ...

    def whole(self, state: Buffer) -> Buffer:
        """The state as a snapshot keeps it: with the frozen weights, which rounds leave out."""

    def is_spoilt(self, state: Buffer) -> bool:
        """Whether a round before this state was skipped. This does not block."""

    def shared(self, served: Buffer) -> Buffer:
        """The same bytes, in memory from which all passes can read them without a copy."""

    def arriving(self, room: memoryview, served: Callable[[], Buffer]) -> Arriving:
        """May do some of the work of `forward(served(), room)` while the activations arrive there.

        It asks for the weights at most once, shortly before the end. It never blocks or fails, and
        holds nothing that another pass could need.
        """

    def forward(self, served: Buffer, activations: Buffer) -> TrunkPass: ...

    def measure(self, served: Buffer, activations: Buffer, so_far: bytes) -> bytes:
        """The running statistics of the batches `so_far`, if there are any, and of this one."""

    def infer(self, served: Buffer, activations: Buffer, statistics: bytes = b"") -> bytes:
        """The features for scoring: without dropout, and by a hospital's running statistics."""

    def add(
        self,
        total: Buffer | None,
        gradients: Sequence[tuple[float, Buffer]],
        allocate: Allocate | None = None,
    ) -> Buffer:
        """Adds weighted gradients to `total` one by one, so that grouping changes no bit.

        A `total` that an earlier call has returned may be used up. Without a `total`, the result
        may lie in memory from `allocate`.
        """

    def advance(self, state: Buffer, total: Buffer, facts: RoundFacts) -> Buffer:
        """The state after a round whose gradients sum to `total`."""

    def advance_in_place(self, state: Buffer, total: Buffer, facts: RoundFacts) -> Buffer:
        """As `advance`, but a `state` that this method has returned is used up, even on failure.

        It may raise `NonFiniteError` for a round that `advance` would skip.
        """

    def set_aside(self, data: Buffer) -> Buffer:
        """The same bytes, which nothing will change. If they are many, they may lie on a disk."""
