"""Lists where a whole model could be cut, and what each choice would cost.

What crosses one cut depends on where the other is. So each cut is moved in turn, while the other
stays where the job has it. Every candidate is planned as a run would plan it.
"""

import contextlib
import functools
import math
from typing import NamedTuple

import torch
from torch import nn
from torch.nn.attention import SDPBackend, sdpa_kernel
from torch.utils.flop_counter import FlopCounterMode

from splitledger.config.job import Job
from splitledger.learning.network.cutting import CutError, enclosing, plan, untraceable
from splitledger.learning.network.recording import Recording, UntraceableError, record
from splitledger.learning.wire import wire_of

_ENOUGH_LAYERS = 12  # unless a depth is given, the list goes deeper until it has so many


class Candidate(NamedTuple):
    cut_after: tuple[str, str]
    problem: str = ""  # why it would be refused, in which case nothing else is known
    tensors: tuple[tuple[tuple[int, ...], ...], ...] = ()  # the shapes at each cut, for one study
    step_bytes: int = 0  # each way, over both cuts
    hospital_share: float = 0  # of the multiplications in convolutions and matrix products


class Candidates(NamedTuple):
    chosen: tuple[str, str]  # the job's own if it can be made, or else the widest trunk
    first: list[Candidate]
    second: list[Candidate]


def candidates(
    job: Job, model: nn.Module, input_shape: tuple[int, ...], depth: int | None
) -> Candidates:
    given = job.network.cut_after or ()
    names = [name for name, _ in model.named_modules() if name]
    depths = sorted(name.count(".") + 1 for name in names)
    depth = depth or max(depths[:_ENOUGH_LAYERS], default=1)
    wanted = [name for name in names if name.count(".") < depth or name in given]
    recordings = _recorded(model, input_shape, enclosing(wanted))
    # A container returns when its last layer does, and stands for both.
    once = {name: places[0] for name, places in recordings[0].returns.items() if len(places) == 1}
    layers = [*{place: name for name, place in once.items()}.values()]
    layers = [name for name in once if name in layers or name in given]
    work, scans = _work_until(model, input_shape), job.batch_size * job.network.views

    @functools.cache
    def tried(first: str, second: str) -> Candidate:
        try:
            bottom, trunk, _ = (part[True].sent for part in plan(model, recordings, first, second))
        except CutError as error:
            return Candidate((first, second), error.problem)
        assert bottom and trunk
        wire = wire_of(job.network.cut or "float32", bottom.study_shape)
        step_bytes = scans * (wire.study_bytes + 4 * math.prod(trunk.study_shape))
        share = 1 - (work[second] - work[first]) / max(1, work[""])
        return Candidate((first, second), "", (bottom.shapes, trunk.shapes), step_bytes, share)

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
