"""A neural network made of hashes.

Every result is a hash of all that went into it. So a step that is doubled, left out, out of order
or run on another version gives other weights, and no two mistakes can cancel out. Whatever must
stay in a hospital begins with `PRIVATE`, so that it would be noticed on a wire.
"""

import hashlib
import traceback
from collections.abc import Callable
from typing import Literal

from splitledger.config.job import Job
from splitledger.protocol.models import (
    Arriving,
    Buffer,
    Cut,
    Gradients,
    Making,
    Measure,
    NonFiniteError,
    RoundFacts,
    Scores,
)
from splitledger.protocol.steps import digest
from splitledger.trunk.passes import witness
from tests.simulation.world import World

CUT = Cut(activation_bytes=64, feature_bytes=16)
PRIVATE = b"<private>"
ACTIVATIONS, HELD_OUT, FEATURE_GRADIENT = b"ACTS", b"HELD", b"GRAD"
# What a faulty server gets wrong in a pass.
Slip = Literal["features", "activations' gradient", "trunk's gradient", "non-finite"]
SETTLED_BATCHES = 5  # more than go forward at once


def mix(*parts: object) -> bytes:
    parts = tuple(bytes(part) if isinstance(part, memoryview) else part for part in parts)
    return hashlib.blake2s(repr(parts).encode(), digest_size=12).digest()


def _tensor(tag: bytes, study_bytes: int, studies: int, *parts: object) -> bytes:
    return (tag + mix(*parts)) * (studies * study_bytes // 16)


def _value(tensor: Buffer) -> bytes:
    """A tensor repeats one value, so one with a piece of another's has a value of its own."""
    first = bytes(tensor[:16])
    return first if tensor == first * (len(tensor) // 16) else mix(bytes(tensor))


def _is_a_witness() -> bool:
    files = (frame.f_code.co_filename for frame, _ in traceback.walk_stack(None))
    return witness.__file__ in files


class Overflows:
    """Makes a few computations non-finite, but never one that has been finite before.

    Real arithmetic is reproducible, so a witness fares as the pass that it repeats does, also if
    it goes backward first. Only the next try of that pass may be finite.
    """

    def __init__(self, world: World | None = None, count: int = 0) -> None:
        self._world = world
        self._left = count
        self._finite: set[bytes] = set()
        self._overflowed: dict[bytes, bytes] = {}  # the last try's result, by its forward result

    def check(self, result: bytes, forward: bytes = b"") -> bytes:
        """In the trunk, `forward` is the result of that pass's way forward."""
        if forward in self._overflowed:
            if not _is_a_witness():
                del self._overflowed[forward]
            elif self._overflowed[forward] == result:
                raise NonFiniteError
        if self._world and self._left and result not in self._finite:
            if self._world.chance.random() < 0.02 and not _is_a_witness():
                self._left -= 1
                self._overflowed |= {forward: result} if forward else {}
                raise NonFiniteError
            self._finite.add(result)
        return result


class HospitalHashPass:
    loss = 0.5

    def __init__(self, state: bytes, batch: int, studies: int, overflows: Overflows) -> None:
        self._studies = studies
        self._overflows = overflows
        self._so_far = mix(state, batch)
        self.activations = memoryview(
            _tensor(ACTIVATIONS, CUT.activation_bytes, studies, self._so_far)
        )

    def leaving(self) -> tuple[memoryview, Making]:
        """What has not been made yet is private, so that it would be noticed on a wire."""
        whole = self.activations
        unmade = memoryview(bytearray(PRIVATE.ljust(16) * (len(whole) // 16)))

        def make(size_bytes: int) -> None:
            unmade[:size_bytes] = whole[:size_bytes]

        return unmade, make

    def arriving(self, into: memoryview) -> Arriving:
        return lambda _: None

    def turn(self, features: Buffer) -> bytes:
        self._so_far = self._overflows.check(mix(self._so_far, _value(features)))
        return _tensor(FEATURE_GRADIENT, CUT.feature_bytes, self._studies, self._so_far)

    def finish(self, activation_gradient: Buffer) -> bytes:
        return PRIVATE + self._overflows.check(mix(self._so_far, _value(activation_gradient)))


class SettlingHashes:
    def __init__(self, state: bytes, batches: list[int], fits_offsets: bool) -> None:
        self._so_far = mix(state, batches)
        self.batches = batches[-SETTLED_BATCHES:] if fits_offsets else []

    def activations(self, batch: int) -> memoryview:
        return memoryview(_tensor(HELD_OUT, CUT.activation_bytes, 1, self._so_far, batch))

    def finish(self, features: list[bytes]) -> bytes:
        return PRIVATE + mix(self._so_far, features)


class HospitalHashes:
    cut = CUT
    held_out_batches = 1
    trunk_gradient_bytes = len(mix())
    has_trunk_statistics = False
    statistics_batches = 32
    settles = True

    def __init__(
        self,
        job: Job,
        name: str,
        overflows: Overflows,
        on_apply: Callable[[bytes], None] = lambda _: None,
    ) -> None:
        self._job = job
        self._name = name
        self._overflows = overflows
        self._on_apply = on_apply

    def initial_state(self) -> bytes:
        return PRIVATE + mix(self._name)

    def begin(self, state: bytes, batch: int) -> HospitalHashPass:
        studies = self._job.batch_studies(self._name, batch)
        return HospitalHashPass(state, batch, studies, self._overflows)

    def apply(self, state: bytes, gradient: bytes, progress: float) -> bytes:
        self._on_apply(after := PRIVATE + mix(state, gradient, progress))
        return after

    def inputs_to_tell(self, state: bytes) -> None:
        return None

    def begin_settling(self, state: bytes, batches: list[int], fits: bool) -> SettlingHashes:
        return SettlingHashes(state, batches, fits)

    def settled(self, state: bytes, settlement: bytes) -> bytes:
        return PRIVATE + mix(state, settlement)

    def held_out_activations(self, state: bytes, batch: int) -> memoryview:
        return memoryview(_tensor(HELD_OUT, CUT.activation_bytes, 3, state, batch))

    def held_out_results(self, state: bytes, batch: int, features: bytes) -> bytes:
        return features

    def score(self, state: bytes, features: list[bytes]) -> Scores:
        loss = int.from_bytes(mix(state, features)[:6])
        return Scores(float(loss), "luck", {"it": Measure(loss % 1000 / 1000, {})})


class TrunkHashPass:
    gradient_norm = 1.0

    def __init__(
        self, served: bytes, activations: Buffer, overflows: Overflows, slip: Slip | None = None
    ) -> None:
        self._slip = slip if _value(activations).startswith(ACTIVATIONS) else None
        if self._slip == "non-finite":
            raise NonFiniteError
        self._studies = len(activations) // CUT.activation_bytes
        self._overflows = overflows
        self._so_far = mix(served, _value(activations))
        if _value(activations).startswith(ACTIVATIONS):
            overflows.check(self._so_far, self._so_far)
        features = self._spoilt(self._so_far, "features")
        self.features = _tensor(b"FEAT", CUT.feature_bytes, self._studies, features)

    def backward(self, feature_gradient: Buffer) -> tuple[memoryview, bytes]:
        gradient = self._overflows.check(mix(self._so_far, _value(feature_gradient)), self._so_far)
        back = self._spoilt(gradient, "activations' gradient")
        tensor = _tensor(b"BACK", CUT.activation_bytes, self._studies, back)
        return memoryview(tensor), self._spoilt(gradient, "trunk's gradient")

    def _spoilt(self, value: bytes, by: Slip) -> bytes:
        return mix(value) if self._slip == by else value

    def finish(self, feature_gradient: Buffer, *_: object) -> Gradients:
        activation_gradient, gradient = self.backward(feature_gradient)
        return Gradients(activation_gradient, gradient, digest(gradient))


class TrunkHashes:
    cut = CUT
    served_bytes = len(mix())

    def __init__(
        self, overflows: Overflows, began: Callable[[TrunkHashPass], object] = lambda _: None
    ) -> None:
        self._overflows, self._began = overflows, began
        self.slip: Callable[[], Slip | None] = lambda: None  # in the next pass
        # Likewise in one that goes only forward. It is told the right result.
        self.forward_slip: Callable[[bytes], Slip | None] = lambda _: None

    def room(self, size_bytes: int) -> None:
        return None

    def arriving(self, room: memoryview, served: Callable[[], Buffer]) -> Arriving:
        return lambda _: None

    def held_bytes(self, studies: int) -> int:
        """A full batch takes 1 MiB, so that the job's budget is a count of passes."""
        return studies << 15

    def initial_state(self) -> bytes:
        return mix("trunk")

    def served(self, state: bytes) -> bytes:
        return mix("served", bytes(state))

    def whole(self, state: bytes) -> bytes:
        return state

    def is_spoilt(self, state: bytes) -> bool:
        return False

    def shared(self, served: Buffer) -> bytes:
        return bytes(served)

    def forward(self, served: bytes, activations: Buffer) -> TrunkHashPass:
        self._began(graph := TrunkHashPass(served, activations, self._overflows, self.slip()))
        return graph

    def measure(self, served: bytes, activations: Buffer, so_far: bytes) -> bytes:
        return self._or_wrong(mix(served, _value(activations), so_far))

    def infer(self, served: bytes, activations: Buffer, statistics: bytes = b"") -> bytes:
        return self._or_wrong(self.forward(served + statistics, activations).features)

    def _or_wrong(self, result: bytes) -> bytes:
        if (slip := self.forward_slip(result)) == "non-finite":
            raise NonFiniteError
        return result[::-1] if slip else result

    def add(
        self, total: bytes | None, gradients: list[tuple[float, bytes]], _: object = None
    ) -> bytes:
        for weight, gradient in gradients:
            total = mix(total, weight, gradient)
        assert total is not None
        return total

    def advance(self, state: bytes, total: bytes, facts: RoundFacts) -> bytes:
        return mix(bytes(state), total, facts)

    def advance_in_place(self, state: Buffer, total: bytes, facts: RoundFacts) -> bytearray:
        """One round in thirty spoils the state, as a round does that has to be skipped."""
        own = state if isinstance(state, bytearray) else bytearray(state)
        own[:] = self.advance(own, total, facts)
        if own[0] < 8:
            own.reverse()
            raise NonFiniteError
        return own

    def set_aside(self, data: Buffer) -> bytes:
        return bytes(data)
