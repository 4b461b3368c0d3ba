"""Lists where a whole model could be cut, and what each choice would cost.

What crosses one cut depends on where the other is. So each cut is moved in turn, while the other
stays where the job has it. Every candidate is planned as a run would plan it.
"""

import contextlib
import functools
from collections.abc import Iterable
from typing import NamedTuple

import torch
from torch import nn
from torch.nn.attention import SDPBackend, sdpa_kernel
from torch.nn.modules.batchnorm import _NormBase
from torch.utils.flop_counter import FlopCounterMode

from splitledger.config.job import Job
from splitledger.learning.network.cutting import CutError, enclosing, plan, untraceable
from splitledger.learning.network.narrowing import Whole, bytes_within
from splitledger.learning.network.projections import Patches, Plan
from splitledger.learning.network.recording import Recording, UntraceableError, record

_ENOUGH_LAYERS = 12  # unless a depth is given, the list goes deeper until it has so many


class Candidate(NamedTuple):
    cut_after: tuple[str, str]
    problem: str = ""  # why it would be refused, in which case nothing else is known
    tensors: tuple[tuple[tuple[int, ...], ...], ...] = ()  # the shapes at each cut, for one study
    step_bytes: int = 0  # that the hospital sends, with any zeros
    hospital_share: float = 0  # of the multiplications in convolutions and matrix products
    study_bytes: tuple[int, int] = 0, 0  # of its activations and its features, with any zeros
    has_statistics: bool = False  # whether each hospital has its own of the trunk's


class Candidates(NamedTuple):
    chosen: tuple[str, str]  # the job's own if it can be made, or else the widest trunk
    first: list[Candidate]
    second: list[Candidate]


def candidates(
    job: Job, model: nn.Module, input_shape: tuple[int, ...], outputs: int, depth: int | None
) -> Candidates:
    """`outputs` is the number of logits for one study."""
    choice, given = job.network, job.network.cut_after or ()
    names = [name for name, _ in model.named_modules() if name]
    depths = sorted(name.count(".") + 1 for name in names)
    depth = depth or max(depths[:_ENOUGH_LAYERS], default=1)
    wanted = [name for name in names if name.count(".") < depth or name in given]
    recordings = _recorded(model, input_shape, enclosing(wanted))
    # A container returns when its last layer does, and stands for both.
    once = {name: places[0] for name, places in recordings[0].returns.items() if len(places) == 1}
    layers = [*{place: name for name, place in once.items()}.values()]
    layers = [name for name in once if name in layers or name in given]
    work = _work_until(model, input_shape)

    @functools.cache
    def tried(first: str, second: str) -> Candidate:
        try:
            bottom, trunk, _ = (part[True] for part in plan(model, recordings, first, second))
        except CutError as error:
            return Candidate((first, second), error.problem)
        assert bottom.sent and trunk.sent
        tensors = bottom.sent.shapes, trunk.sent.shapes
        whole = Whole(Plan(_as_they_are(tensors[0]), (), _as_they_are(tensors[1])), 0)
        if choice.one_model:
            kept = bottom.outputs[len(tensors[0]) :]
            skips = (tuple(node.meta["shapes"][0][1:]) for node in kept)
            whole = Whole(Plan(whole.tensors.activations, _as_they_are(skips)), 4 * outputs)
        if not (sizes := bytes_within(choice, whole)):
            return Candidate((first, second), f"it cannot be narrowed to {choice.cut_kib} KiB")
        share = 1 - (work[second] - work[first]) / max(1, work[""])
        has_statistics = not choice.one_model and _has_statistics(model, trunk.uses)
        step_bytes = job.batch_size * sum(sizes)
        return Candidate((first, second), "", tensors, step_bytes, share, sizes, has_statistics)

    pairs = [(first, second) for second in layers[::-1] for first in layers[: layers.index(second)]]
    pairs.sort(key=lambda pair: pair != given)
    chosen = next((pair for pair in pairs if not tried(*pair).problem), None)
    if chosen is None:
        raise CutError(
            f"no two layers down to depth {depth} allow a cut", "Try a greater `--depth`."
        )
    start, end = map(layers.index, chosen)
    firsts = [tried(name, chosen[1]) for name in layers[:end]]
    return Candidates(chosen, firsts, [tried(chosen[0], name) for name in layers[start + 1 :]])


def _as_they_are(shapes: Iterable[tuple[int, ...]]) -> tuple[Patches, ...]:
    return tuple(Patches(shape, len(shape) > 2, 1, 1) for shape in shapes)


def _has_statistics(model: nn.Module, layers: set[str]) -> bool:
    used = (layer for name, layer in model.named_modules() if name in layers)
    return any(
        isinstance(each, _NormBase) and each.track_running_stats
        for layer in used
        for each in layer.modules()
    )


def _recorded(model: nn.Module, input_shape: tuple[int, ...], opened: set[str]) -> list[Recording]:
    """A module that cannot be traced is left closed, and so offers no cut inside it."""
    while True:
        try:
            return [record(model, input_shape, opened, training) for training in (True, False)]
        except UntraceableError as error:
            if error.layer not in opened:
                raise untraceable(model, error) from None
            opened = opened - {error.layer}


def _work_until(model: nn.Module, input_shape: tuple[int, ...]) -> dict[str, int]:
    """The operations that a forward pass has made when each module returns."""
    work: dict[str, int] = {}
    # PyTorch does not count its fused kernel of attention on a processor.
    with contextlib.ExitStack() as stack, sdpa_kernel(SDPBackend.MATH):
        counter = stack.enter_context(FlopCounterMode(display=False))

        def note(name: str, *_: object) -> None:
            work[name] = counter.get_total_flops()

        for name, module in model.named_modules():
            stack.enter_context(module.register_forward_hook(functools.partial(note, name)))
        model.train()(torch.zeros(2, *input_shape))
    return work
