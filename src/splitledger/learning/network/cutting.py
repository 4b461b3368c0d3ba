"""Cuts a whole model in three, after the two layers that `network.cut_after` names.

All that `forward` does until the first layer returns is the bottom, all from there until the second
returns is the trunk, and the rest is the head. What the trunk needs from the bottom crosses the
first cut, and what the head needs from the trunk the second. What the head needs from the bottom is
a *skip*, and stays in the hospital. Whatever does not depend on the scans, such as a table of
positions, is computed by the part that uses it, and so crosses nothing.

The result is three ordinary modules, which hold the model's own layers under their own names. A
weight that a layer's hook uses, such as an adapter's, joins that layer's part.
"""

import collections
import contextlib
import difflib
import math
import operator
import threading
from collections.abc import Collection, Iterable, Iterator
from dataclasses import dataclass
from typing import Any, NamedTuple

import torch
from torch import Tensor, fx, nn

from splitledger.errors import BadInputError
from splitledger.learning.network.modes import (
    EVERYTHING,
    Following,
    Settings,
    Swaps,
    Switches,
    changes_in_eval,
    is_measured,
    named_by_hooks,
    swapping,
)
from splitledger.learning.network.recording import (
    BATCHES,
    Recording,
    Source,
    UntraceableError,
    ancestors,
    autocast_now,
    mapped,
    record,
    tensors_in,
)

LISTING = "`splitledger cuts JOB.toml` lists the layers after which the model can be cut."
_PARTS = ("bottom", "trunk", "head")


class _Thread(threading.local):
    keeps_autocast = True


_this_thread = _Thread()


@contextlib.contextmanager
def keeping_autocast(is_wanted: bool) -> Iterator[None]:
    """Until release 0.3.0, the parts ignored any `torch.autocast` in a recorded `forward`."""
    before, _this_thread.keeps_autocast = _this_thread.keeps_autocast, is_wanted
    try:
        yield
    finally:
        _this_thread.keeps_autocast = before


class CutError(BadInputError):
    def __init__(self, problem: str, fix: str) -> None:
        super().__init__(f"`network.cut_after`: {problem}. {fix} {LISTING}")
        self.problem = problem


class Crossing(NamedTuple):
    """The tensors of one cut, as one payload: a lone one as it is, and several flat, end to end."""

    shapes: tuple[tuple[int, ...], ...]  # of each, for one study
    batch_dims: tuple[int, ...]

    @property
    def study_shape(self) -> tuple[int, ...]:
        is_lone = len(self.shapes) == 1 and self.shapes[0]
        return self.shapes[0] if is_lone else (sum(map(math.prod, self.shapes)),)

    def pack(self, tensors: list[Tensor]) -> Tensor:
        rows = [each.movedim(dim, 0) for each, dim in zip(tensors, self.batch_dims, strict=True)]
        if self.shapes == (self.study_shape,):
            return rows[0]
        return torch.cat([each.reshape(each.shape[0], -1) for each in rows], 1)

    def unpack(self, payload: Tensor) -> list[Tensor]:
        """Each of several is copied, so that a layer can write to it without harm to another."""
        rows = [payload]
        if self.shapes != (self.study_shape,):
            flat = payload.split([math.prod(shape) for shape in self.shapes], 1)  # type: ignore[no-untyped-call]
            rows = [f.reshape(-1, *s).clone() for f, s in zip(flat, self.shapes, strict=True)]
        placed = zip(rows, self.batch_dims, strict=True)
        return [each.movedim(0, dim).contiguous() if dim else each for each, dim in placed]


@dataclass(frozen=True)
class Program:
    """What one part computes in one mode. The scans and the model's output are in no `Crossing`."""

    recording: Recording
    inputs: list[fx.Node]  # those that it receives, and then the skips
    nodes: list[fx.Node]
    outputs: list[fx.Node]  # likewise
    received: Crossing | None
    sent: Crossing | None

    def __deepcopy__(self, _: Any) -> "Program":
        return self

    @property
    def uses(self) -> set[str]:
        """The names of the model's layers and tensors."""
        return {str(node.target) for node in self.nodes if node.op in ("call_module", "get_attr")}

    @property
    def reached(self) -> set[str]:
        """The names of the weights that its closed layers use by a hook or a closure."""
        return {name for node in self.nodes for name in node.meta.get("reached", ())}

    def run(self, layers: nn.Module, given: Tensor, skips: Iterable[Tensor]) -> list[Tensor]:
        inputs = self.received.unpack(given) if self.received else [given]
        values: dict[fx.Node, Any] = dict(zip(self.inputs, [*inputs, *skips], strict=True))
        values[self.recording.studies] = given.shape[0]
        last_reader = {each: node for node in self.nodes for each in node.all_input_nodes}
        for node in self.nodes:
            values[node] = _computed(node, layers, values)
            for each in node.all_input_nodes:
                if last_reader[each] is node and each not in self.outputs:
                    del values[each]
        outputs = [values[node] for node in self.outputs]
        count = len(self.sent.shapes) if self.sent else 0
        return [self.sent.pack(outputs[:count]), *outputs[count:]] if self.sent else outputs


class Piece(nn.Module):
    """A bottom with skips returns them after its activations, and a head takes them likewise."""

    def __init__(
        self,
        model: nn.Module,
        programs: dict[bool, Program],
        held: set[str],
        in_eval: Switches,
        swaps: Swaps,
    ) -> None:
        super().__init__()
        self._programs = programs  # by whether it is training
        self._sent, outputs = programs[True].sent, programs[True].outputs
        self.has_skips = self._sent is not None and len(outputs) > len(self._sent.shapes)
        self.reaches_round = bool(programs[True].reached | programs[False].reached)
        for name in sorted(held):
            _borrow(self, model, name)
        self._in_eval = in_eval  # after the layers, which `deepcopy` must come to first
        self._swaps = swaps

    def train(self, mode: bool = True) -> "Piece":
        if not mode:
            super().train(False)  # for which a layer may have code of its own
        modes = self._programs[mode].recording.training
        for name, module in self.named_modules():
            module.training = modes.get(name, mode) if name else mode
        return self

    @property
    def draws(self) -> set[fx.Node]:
        """Those of its calls that drew random numbers when the model was recorded."""
        nodes = (node for program in self._programs.values() for node in program.nodes)
        return {node for node in nodes if node.meta.get("draws")}

    @property
    def recordings(self) -> list[Recording]:
        return [program.recording for program in self._programs.values()]

    @property
    def rewinding(self) -> set[str]:
        """The opened modules that set the random generator, in a mode in which this part draws."""
        drawing = (each for each in self._programs.values() if self.draws.intersection(each.nodes))
        return {layer for program in drawing for layer in program.recording.rewinding}

    @property
    def sent_shapes(self) -> tuple[tuple[int, ...], ...]:
        """Of the tensors in its payload, for one study. A head sends none."""
        return self._sent.shapes if self._sent else ()

    def tensors_in(self, payload: Tensor) -> list[Tensor]:
        """Those of which it has made this output."""
        return self._sent.unpack(payload) if self._sent else [payload]

    def forward(self, given: Tensor, *skips: Tensor) -> Tensor | tuple[Tensor, ...]:
        with contextlib.ExitStack() as in_eval:
            for switches in () if self.training else (self._in_eval, swapping(self, self._swaps)):
                in_eval.enter_context(switches.thrown())
            outputs = self._programs[self.training].run(self, given, skips)
        return tuple(outputs) if self.has_skips else outputs[0]


class Logits(nn.Module):
    """Of a model that returns several tensors, as MONAI's ViT does, the first is its logits."""

    def __init__(self, model: nn.Module) -> None:
        super().__init__()
        self.model = model

    def forward(self, scans: Tensor) -> Tensor:
        return tensors_in(self.model(scans))[0]


class InParts(nn.Module):
    """The three pieces of a cut model, from scans to logits."""

    def __init__(self, bottom: nn.Module, trunk: nn.Module, head: nn.Module) -> None:
        super().__init__()
        self.bottom, self.trunk, self.head = bottom, trunk, head

    def forward(self, scans: Tensor) -> Any:
        activations, *skips = tensors_in(self.bottom(scans))
        return self.head(self.trunk(activations), *skips)


def enter_eval(module: nn.Module) -> None:
    """Calls `eval`, also that of a user's model or part inside, which `train` would pass over."""
    module.eval()
    for own in _users_modules(module, Piece):
        if own is not module and type(own).eval is not nn.Module.eval:
            own.eval()


def around_parts(module: nn.Module) -> list[nn.Module]:
    """Returns what the hooks of parts that were given by hand hold, such as the model of those."""
    parts = _users_modules(module, Piece, Logits)
    return [*dict.fromkeys(each for part in parts for each in named_by_hooks(part))]


def _users_modules(module: nn.Module, *closed: type) -> Iterator[nn.Module]:
    """Yields the outermost that are not splitledger's, and looks into no `closed` kind."""
    if not type(module).__module__.startswith("splitledger."):
        yield module
    elif not isinstance(module, closed):
        for child in module.children():
            yield from _users_modules(child, *closed)


def put_in_eval(parts: Collection[nn.Module]) -> None:
    """Puts modules that are run as they are in `eval`, with whatever lies `around_parts`."""
    own = {layer for part in parts for layer in part.modules()}
    for part in parts:
        enter_eval(part)
        for each in around_parts(part):
            if each.training and each not in own:
                each.eval()


def cut(
    model: nn.Module,
    input_shape: tuple[int, ...],
    after: tuple[str, str],
    following: Following = EVERYTHING,
) -> list[Piece]:
    layers = [own_name(model, name) for name in after]
    opened = enclosing(layers)
    try:
        recordings = [record(model, input_shape, opened, mode, following) for mode in (True, False)]
    except UntraceableError as error:
        raise untraceable(model, error) from None
    parts = plan(model, recordings, *layers)
    held = _with_what_hooks_use(model, parts)
    settings, swaps = changes_in_eval(model, opened) if following.modes else ({}, {})
    in_eval = _switches(model, settings, recordings[1], held) if following.modes else Switches()
    return [Piece(model, *each, in_eval, swaps) for each in zip(parts, held, strict=True)]


def _with_what_hooks_use(model: nn.Module, parts: list[dict[bool, Program]]) -> list[set[str]]:
    """Names each part's layers and tensors, with whatever training changes and it alone reaches."""
    uses = [programs[True].uses | programs[False].uses for programs in parts]
    taken = {id(each) for names in uses for each in _held(model, names).values()}

    def wanted(weights: set[str]) -> Iterator[str]:
        for name in (each for each in weights if id(_found(model, each)) not in taken):
            owner = model.get_submodule(place := name.rpartition(".")[0])
            if is_measured(owner) and (owner.training or _found(model, name).requires_grad):
                yield place
            elif _found(model, name).requires_grad:
                yield name

    reached = [{*wanted(programs[True].reached | programs[False].reached)} for programs in parts]
    users = collections.Counter(name for names in reached for name in names)
    return [
        own | {n for n in more if users[n] == 1} for own, more in zip(uses, reached, strict=True)
    ]


def _switches(
    model: nn.Module, settings: dict[str, Settings], scoring: Recording, held: list[set[str]]
) -> Switches:
    """A norm layer that no part holds has no statistics, and so stays as it was trained."""
    measured = set(map(id, _held(model, set[str]().union(*held)).values()))
    return Switches(
        (layer, settings.get(name, {}) | {"training": scoring.training.get(name, False)})
        for name, layer in model.named_modules()
        if not is_measured(layer) or id(layer.running_mean) in measured
    )


def enclosing(layers: Iterable[str]) -> set[str]:
    """The modules that must be opened for a cut after these layers."""
    return {name[:at] for name in layers for at, letter in enumerate(name) if letter == "."}


def plan(
    model: nn.Module, recordings: list[Recording], first: str, second: str
) -> list[dict[bool, Program]]:
    """Each part's programs, from the recordings in training and in `eval`. Raises `CutError`."""
    training, scoring = (_programs(each, first, second) for each in recordings)
    parts = [{True: own, False: other} for own, other in zip(training, scoring, strict=True)]
    if any(_ends(own[True]) != _ends(own[False]) for own in parts):
        raise CutError(
            "different tensors would cross the cut in training and in `eval`", "Cut elsewhere."
        )
    owners: dict[int, str] = {}
    for part, programs in zip(_PARTS, parts, strict=True):
        held = _held(model, programs[True].uses | programs[False].uses)
        for name, tensor in held.items():
            if (owner := owners.setdefault(id(tensor), part)) != part:
                raise CutError(
                    f"the {owner} and the {part} would share `{name}`",
                    "Move a cut so that one part has all its uses, or give each a copy of its own.",
                )
        if not any(isinstance(each, nn.Parameter) for each in held.values()):
            fix = "Move the cuts apart." if part == "trunk" else f"Leave a layer for the {part}."
            raise CutError(f"the {part} would have no weights", fix)
    return parts


def untraceable(model: nn.Module, error: UntraceableError) -> CutError:
    owner = f"{type(model.get_submodule(error.layer)).__name__}.forward"
    around = f"Cut before or after `{error.layer}`, and not inside it. Or move" * bool(error.layer)
    return CutError(
        f"`{owner}` cannot be traced, as it {error}",
        f"{around or 'Move'} that code into a layer of its own, which then runs as it is, or give "
        "`SplitNetwork` a bottom, a trunk and a head in place of `model`.",
    )


def _ends(program: Program) -> object:
    return program.sent, [node.meta["shapes"] for node in program.outputs]


def own_name(model: nn.Module, name: str) -> str:
    """A layer that a model holds twice has two names."""
    layers = dict([*model.named_modules(remove_duplicate=False)][1:])
    if name not in layers:
        near = [each for each in layers if each.endswith(f".{name}")][:1]
        near = near or difflib.get_close_matches(name, layers, n=1)
        fix = f"Did you mean `{near[0]}`?" if near else "Name it as `named_modules()` does."
        raise CutError(f"{type(model).__name__} has no layer `{name}`", fix)
    return next(str(own) for own, module in model.named_modules() if module is layers[name])


def _programs(recording: Recording, first: str, second: str) -> list[Program]:
    start, end = _return_of(recording, first), _return_of(recording, second)
    if end < start:
        raise CutError(f"`{second}` returns before `{first}` does", "Name the earlier layer first.")
    scanned = [recording.scans]  # and all that depends on them
    known = set(scanned)
    for node in recording.nodes:
        if known.intersection(node.all_input_nodes):
            scanned.append(node)
            known.add(node)
    bottom = [node for node in scanned if node.meta["place"] < start]
    trunk = [node for node in scanned if start <= node.meta["place"] < end]
    head = [node for node in scanned if end <= node.meta["place"]]

    def read_by(readers: list[fx.Node], among: list[fx.Node]) -> list[fx.Node]:
        wanted = {each for node in readers for each in node.all_input_nodes}
        return [node for node in among if node in wanted]

    up, down, skips = read_by(trunk, bottom), read_by(head, trunk), read_by(head, bottom)
    if not (up and down and recording.output in head):
        raise CutError(
            f"the {'head' if trunk else 'trunk'} would have nothing to compute",
            "Leave layers between the two cuts, and after the second.",
        )
    if raw := [node for node in up if node.meta["source"] != Source.ACTIVATIONS]:
        reader = next(node for node in trunk if raw[0] in node.all_input_nodes)
        layer = reader.target if reader.op == "call_module" else reader.meta["caller"]
        raise CutError(
            f"a cut after `{first}` would send the scans themselves to the trunk, for "
            f"`{layer or 'forward'}`",
            "Make the first cut later, where every path from the scans has been through a "
            "convolution or a linear layer.",
        )

    def program(inputs: list[fx.Node], outputs: list[fx.Node], *cuts: Crossing | None) -> Program:
        needed = ancestors(outputs, known={*inputs, recording.studies})
        nodes = [node for node in recording.nodes if node in needed]
        return Program(recording, inputs, nodes, outputs, *cuts)

    sent, returned = _crossing(up, first), _crossing(down, second)
    return [
        program([recording.scans], up + skips, None, sent),
        program(up, down, sent, returned),
        program(down + skips, [recording.output], returned, None),
    ]


def _return_of(recording: Recording, layer: str) -> int:
    match recording.returns.get(layer, []):
        case [place]:
            return place
        case []:
            raise CutError(f"nothing calls `{layer}`", "Name a layer inside or beside it.")
        case places:
            raise CutError(f"`{layer}` runs {len(places)} times", "Name a layer that runs once.")


def _crossing(nodes: list[fx.Node], layer: str) -> Crossing:
    shapes, batch_dims = [], []
    for node in nodes:
        sizes = list(zip(*node.meta["shapes"], strict=False))
        varying = [dim for dim, (small, large) in enumerate(sizes) if small != large]
        if [sizes[dim] for dim in varying] != [BATCHES] or node.meta["dtype"] != torch.float32:
            raise CutError(
                f"a tensor that crosses after `{layer}` is not float32 with a row for each study",
                "Cut elsewhere.",
            )
        shapes.append(tuple(small for small, large in sizes if small == large))
        batch_dims += varying
    return Crossing(tuple(shapes), tuple(batch_dims))


def _held(model: nn.Module, names: set[str]) -> dict[str, Tensor]:
    held: dict[str, Tensor] = {}
    for name in sorted(names):
        if isinstance(used := _found(model, name), nn.Module):
            held |= dict(used.named_parameters(name)) | dict(used.named_buffers(name))
        else:
            held[name] = used
    return held


def _borrow(piece: nn.Module, model: nn.Module, name: str) -> None:
    """Gives the piece the model's own layer or tensor, inside empty modules that lead to it."""
    *path, last = name.split(".")
    for step in path:
        if not hasattr(piece, step):
            piece.add_module(step, nn.Module())
        piece, model = getattr(piece, step), getattr(model, step)
    if last in model._buffers:
        piece._buffers[last] = getattr(model, last)
    else:
        setattr(piece, last, getattr(model, last))


def _computed(node: fx.Node, layers: nn.Module, values: dict[fx.Node, Any]) -> Any:
    target: Any = node.target if node.op == "call_function" else _found(layers, str(node.target))
    if node.op == "get_attr":
        return target
    call = node.args, node.kwargs
    args, kwargs = mapped(lambda each: values[each] if isinstance(each, fx.Node) else each, call)
    with contextlib.ExitStack() as modes:
        if not node.meta["grad"]:
            modes.enter_context(torch.no_grad())
        if (
            "autocast" in node.meta
            and _this_thread.keeps_autocast
            and (kind := node.meta["autocast"]) != autocast_now()
        ):
            modes.enter_context(torch.autocast("cpu", kind, enabled=kind is not None))
        return target(*args, **kwargs)


def _found(module: nn.Module, name: str) -> Any:
    return operator.attrgetter(name)(module)
