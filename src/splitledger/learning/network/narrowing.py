"""Decides how a network is narrowed to `network.cut_kib`, and fits where its projections start.

The key bounds all that a study sends in one direction: its activations, and the gradient of the
trunk's features. As much comes back. Activations that fit in bfloat16 are left whole. Otherwise
they become codes in int8, even if all their values would fit, as a projection also evens out their
channels. Features are narrowed only if they would take over half of the bytes.

The plan follows from shapes alone, so another seed or a hospital's secret gives the same layers.
"""

import itertools
import math
from bisect import bisect_left
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

import torch
from torch import Tensor, nn

from splitledger.config.network import CutFormat, NetworkChoice
from splitledger.config.versions import THIRD
from splitledger.errors import BadInputError
from splitledger.learning import draws
from splitledger.learning.network.bases import fitted, made_up_pictures
from splitledger.learning.network.cutting import Piece
from splitledger.learning.network.definition import PartName, Setting, SplitNetwork
from splitledger.learning.network.parts import Part, PartPass
from splitledger.learning.network.payloads import Payload, payload_of
from splitledger.learning.network.pretrained import loaded_matrices
from splitledger.learning.network.projections import Basis, Patches, Plan, Shape, crossing_of
from splitledger.learning.wire import wire_of

_ARITHMETIC = THIRD.arithmetic + 1  # the first with this key. A later one must fit the same bits.
_WIDEST_PATCH = 2048  # values, unless one place has more channels
_LONGEST_PIECE = 512  # of a vector, which is narrowed piece by piece
_FEWEST_KEPT = 24  # values in a code. Patches grow until it has so many: journal/narrow-cut.md
_SAMPLES_A_VALUE = 8  # patches that are fitted, for each value in a patch
_BATCH_SCANS = 2  # BatchNorm may need more than one, and a hospital may have little memory
_FEWEST_BATCHES, _MOST_BATCHES = 4, 64


class Start(NamedTuple):
    plan: Plan
    bases: list[Basis]


class Whole(NamedTuple):
    """What would cross without the key. Of each tensor, only the shape and the channels count."""

    tensors: Plan
    output_bytes: int  # of a study's features, if those are its outputs and so cannot be narrowed


def start_of(choice: NetworkChoice, build: Callable[[Setting], SplitNetwork], of: Setting) -> Start:
    """`build` gives the three wide parts for one view. Refuses a size that is too small."""
    assert choice.cut_kib
    passes = _Passes(build(of), choice.one_model)
    whole = passes.whole(findings := of.findings, choice.views)
    if (plan := _planned(choice, whole, choice.cut_kib)) is None:
        larger = itertools.count(max(choice.cut_kib, whole.output_bytes >> 10))
        least = next(kib for kib in larger if _planned(choice, whole, kib))
        why = f", of which its outputs take {whole.output_bytes:,} bytes" * bool(whole.output_bytes)
        raise BadInputError(
            f"`network.cut_kib` cannot be {choice.cut_kib}: the smallest size that this network "
            f"can reach is {least} KiB{why}. Write `cut_kib = {least}` or more."
        )
    if plan.activations and (cut := choice.cut or "").startswith("sparse"):
        raise BadInputError(
            f'`network.cut` cannot be "{cut}" with `cut_kib = {choice.cut_kib}`, because narrowed '
            "activations have no zeros to leave out. Remove `cut`."
        )
    return Start(
        plan,
        passes.bases(plan, lambda: build(Setting(findings, (*of.key, b"another"), of.arithmetic))),
    )


def whole_of(choice: NetworkChoice, network: SplitNetwork, findings: int) -> Whole:
    """Takes the three wide parts over."""
    return _Passes(network, choice.one_model).whole(findings, choice.views)


def bytes_within(choice: NetworkChoice, whole: Whole) -> tuple[int, int] | None:
    """Returns the most bytes of a study's activations and of its features, and fits no basis.

    Returns None if the size cannot be reached.
    """
    plan = _planned(choice, whole, choice.cut_kib) if choice.cut_kib else Plan()
    if plan is None:
        return None
    activations, skips, features = (
        [each.code_shape for each in narrow] or [each.shape for each in wide]
        for narrow, wide in zip(plan, whole.tensors, strict=True)
    )
    feature_bytes = whole.output_bytes + 4 * choice.views * sum(map(math.prod, features))
    payload, cut = payload_of(choice, activations, skips), choice.cut or "float32"
    if choice.cut_kib and not choice.cut:
        room = (choice.cut_kib << 10) - feature_bytes
        cut = next(formats_within(room, payload, "float32", "bfloat16", "int8"))
    return wire_of(cut, *payload).study_bytes, feature_bytes


def formats_within(size_bytes: int, payload: Payload, *formats: CutFormat) -> Iterator[CutFormat]:
    return (each for each in formats if wire_of(each, *payload).study_bytes <= size_bytes)


def _planned(choice: NetworkChoice, whole: Whole, kib: int) -> Plan | None:
    """Returns None if even the shortest codes are too long."""
    activations, skips, features = whole.tensors
    up, room = [*activations, *skips], (kib << 10) - whole.output_bytes

    def up_bytes(shapes: list[Shape], are_codes: bool) -> int:
        payload = payload_of(choice, shapes[: len(activations)], shapes[len(activations) :])
        return wire_of(choice.cut or ("int8" if are_codes else "bfloat16"), *payload).study_bytes

    def down_bytes(shapes: list[Shape], _: bool) -> int:
        return 4 * choice.views * sum(map(math.prod, shapes))

    whole_up, least_up = (_shortened(up, up_bytes, each)[1] for each in (math.inf, 0))
    down, taken = _shortened(features, down_bytes, room - min(whole_up, max(least_up, room // 2)))
    up, sent = _shortened(up, up_bytes, room - taken)
    if sent + taken > room:
        return None
    return Plan(tuple(up[: len(activations)]), tuple(up[len(activations) :]), tuple(down))


def _shortened(
    tensors: Sequence[Patches], bytes_of: Callable[[list[Shape], bool], int], room: float
) -> tuple[list[Patches], int]:
    """Returns how they are narrowed, which is not at all if they fit, and what they then take."""

    def coded_bytes(tried: list[Patches]) -> int:
        return bytes_of([each.code_shape for each in tried], True)

    if (as_they_are := bytes_of([each.shape for each in tensors], False)) <= room or not tensors:
        return [], as_they_are
    made = _within(tensors, lambda tried: coded_bytes(tried) <= room)
    return made, coded_bytes(made)


def _within(tensors: Sequence[Patches], fits: Callable[[list[Patches]], bool]) -> list[Patches]:
    """Returns the longest codes that fit, or else the shortest that there are.

    A tensor's share goes as the root of its size, since a small one has less that is redundant.
    """
    sizes = [math.prod(each.shape) for each in tensors]

    def sharing(values: int) -> list[Patches]:
        """The largest tensor gets so many."""
        shares = (math.isqrt(values * values * size // max(sizes)) for size in sizes)
        return [*map(_in_values, tensors, shares)]

    counts = range(1, max(sizes) + 1)
    return sharing(bisect_left(counts, True, key=lambda n: not fits(sharing(n))))


def _in_values(tensor: Patches, values: int) -> Patches:
    """A larger patch keeps more, as neighbours are alike, but its code takes more arithmetic.

    Tokens stay apart, as those that follow each other need not be neighbours.
    """

    def with_side(side: int) -> Patches:
        tried = tensor._replace(side=side)
        return tried._replace(kept=max(1, min(tried.width, values // math.prod(tried.counts))))

    if len(tensor.shape) < 2:
        [length] = tensor.places
        return with_side(math.ceil(length / math.ceil(length / _LONGEST_PIECE)))
    chosen, enough = with_side(1), max(_FEWEST_KEPT, 3 * tensor.channels // 4)
    while tensor.are_maps and chosen.kept < min(enough, chosen.width):
        larger = with_side(2 * chosen.side)
        if not chosen.width < larger.width <= _WIDEST_PATCH:
            break
        chosen = larger
    return chosen


class _Passes:
    """Runs made-up pictures through the bottom and the trunk, as the first steps would."""

    def __init__(self, network: SplitNetwork, is_one_model: bool) -> None:
        self._input_shape, self._is_one_model = tuple(network.input_shape), is_one_model
        self._modules, self._task = network.parts, network.task
        self._head_has_weights = any(True for _ in network.parts["head"].parameters())
        self._bottom = Part("bottom", self._modules["bottom"], _ARITHMETIC, is_one_model)
        self._trunk = Part("trunk", self._modules["trunk"], _ARITHMETIC)
        for part in self._bottom, self._trunk:
            part.takes_channels_last, part.trained = False, []

    def whole(self, findings: int, views: int) -> Whole:
        outputs = math.prod(self._task.logit_shape(findings, self._input_shape))
        activations, skips = self._bottom_gives(0)
        features = self._apart("trunk", self._trunk_pass(0, activations).output)
        output_bytes = 0
        if self._is_one_model or not self._head_has_weights:
            values = sum(each[0].numel() for each in features) * views
            features, output_bytes = [], 4 * (outputs if self._is_one_model else values)
        ups = self._apart("bottom", activations), skips
        up, up_skips = (tuple(_as_it_is(self._bottom, each) for each in group) for group in ups)
        down = tuple(_as_it_is(self._trunk, each) for each in features)
        return Whole(Plan(up, up_skips, down), output_bytes)

    def bases(self, plan: Plan, with_another_seed: Callable[[], SplitNetwork]) -> list[Basis]:
        """Only maps are weighed by the trunk's gradients. It gained nothing for tokens."""
        is_weighed = any(each.are_maps for each in plan.activations)
        is_weighed = is_weighed and self._is_pretrained(with_another_seed().parts["trunk"])
        tensors = [*itertools.chain(*plan)]
        samples, pulls = ([list[Tensor]() for _ in tensors] for _ in range(2))
        for number in range(max(map(_batches_for, tensors), default=0)):
            found, pulled = self._batch(number, plan, is_weighed)
            for place, patches in enumerate(tensors):
                if number < _batches_for(patches):
                    samples[place].append(patches.rows_of(found[place].float()))
                    if place < len(pulled) and patches.are_maps:
                        pulls[place].append(patches.rows_of(pulled[place]))
        return [
            fitted(patches, torch.cat(own), torch.cat(pulled) if pulled else None)
            for patches, own, pulled in zip(tensors, samples, pulls, strict=True)
        ]

    def _is_pretrained(self, other_trunk: nn.Module) -> bool:
        """The gradients of a trunk that was drawn say nothing of what it will need."""
        own = self._trunk.initial
        loaded = loaded_matrices(own, Part("trunk", other_trunk).initial)
        return 2 * sum(own[name].nbytes for name in loaded) > self._trunk.weights_bytes

    def _batch(self, number: int, plan: Plan, is_weighed: bool) -> tuple[list[Tensor], ...]:
        """Returns the plan's tensors, and the activations' gradients if they are weighed."""
        activations, skips = self._bottom_gives(number)
        found = [*self._apart("bottom", activations), *skips] if plan.activations else []
        if not (plan.features or is_weighed):
            return found, []
        trunk = self._trunk_pass(number, activations, is_weighed)
        found += self._apart("trunk", trunk.output.detach()) if plan.features else []
        if not is_weighed:
            return found, []
        pull = torch.from_numpy(draws.bell(tuple(trunk.output.shape), "made-up pull", number))
        pulled = trunk.gradients(trunk.output, pull, activations=activations)["activations"]
        return found, self._apart("bottom", pulled)

    def _bottom_gives(self, number: int) -> tuple[Tensor, list[Tensor]]:
        """Returns the activations, and those skips that cross."""
        pictures = made_up_pictures(_BATCH_SCANS, self._input_shape, number)
        with torch.no_grad():
            forward = self._bottom.train(self._bottom.initial, pictures, "basis", number)
        return forward.output, forward.skips if self._is_one_model else []

    def _trunk_pass(self, number: int, activations: Tensor, goes_back: bool = False) -> PartPass:
        given = activations.requires_grad_(goes_back)
        with torch.set_grad_enabled(goes_back):
            return self._trunk.train(self._trunk.initial, given, "basis", number)

    def _apart(self, part: PartName, payload: Tensor) -> list[Tensor]:
        module = self._modules[part]
        shapes = module.sent_shapes if isinstance(module, Piece) else [tuple(payload.shape[1:])]
        return crossing_of(shapes).unpack(payload.detach())


def _batches_for(patches: Patches) -> int:
    wanted = _SAMPLES_A_VALUE * patches.width / (_BATCH_SCANS * math.prod(patches.counts))
    return max(_FEWEST_BATCHES, min(_MOST_BATCHES, math.ceil(wanted)))


def _as_it_is(part: Part, tensor: Tensor) -> Patches:
    """The channels are at the end whose length is that of a weight, as a bias's or a gain's is.

    If both or neither are, maps have them first and tokens last, as in PyTorch's own layers. The
    other end would narrow the tensor just as correctly, but keep less of it.
    """
    shape, lengths = tuple(tensor.shape[1:]), {len(w) for w in part.initial.values() if w.dim()}
    if len(shape) < 2:
        return Patches(shape, False, 1, 1)
    first, last = shape[0] in lengths, shape[-1] in lengths
    return Patches(shape, len(shape) > 2 if first == last else first, 1, 1)
