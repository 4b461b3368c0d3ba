"""Writes down what a whole model's `forward` does, as a `torch.fx` graph.

The model is run on made-up scans, so its Python may ask any tensor for its length or its shape.
Only the `opened` modules are looked into. A call of any other is one node, which runs that module's
own code in every pass, and so that code may do as it likes.

It is run twice, on batches of two sizes. A number that differs between the two records follows the
batch's size. Any other difference, and any look at a tensor's values, could not be repeated for
other scans, and is an `UntraceableError`.

Meanwhile each block of memory, inside the closed modules too, is marked with its `Source`.
"""

import collections
import copy
import enum
import functools
import re
from collections.abc import Callable, Collection
from typing import Any, NamedTuple

import torch
from torch import Tensor, fx, nn
from torch.overrides import TorchFunctionMode

from splitledger.learning.network.counts import Counts
from splitledger.learning.network.modes import EVERYTHING, Following, Switches, is_measured
from splitledger.learning.network.torch_draws import AsTheDefault, rewinds_so_far
from splitledger.learning.tensors import tensors_of

BATCHES = (2, 3)  # BatchNorm may need more than one study

_MIXES = re.compile(r"conv|linear|matmul|mm$|einsum|tensordot|multi_head|lstm|gru|rnn")
_READS_VALUES = re.compile(
    r"__(bool|int|float|index|array|contains)__|item|tolist|numpy|equal|allclose|is_nonzero"
)


class Source(enum.IntEnum):
    """What a tensor was made from. A result has the highest source among its arguments."""

    CONSTANTS = 0
    WEIGHTS = 1
    ACTIVATIONS = 2
    SCANS = 3  # by some path on which no convolution or product with weights lies


class UntraceableError(Exception):
    def __init__(self, layer: str, deed: str) -> None:
        super().__init__(deed)
        self.layer = layer  # whose `forward` did it; the model's own name is ""


class Recording(NamedTuple):
    """A node's `meta` has its `place` and `caller`; a tensor's also `shapes`, `dtype`, `source`.

    A closed layer's has the weights that it has `reached` by a hook or a closure, by their names.
    """

    nodes: list[fx.Node]  # those that the output needs, in the order in which they ran
    scans: fx.Node
    studies: fx.Node  # how many the batch has
    output: fx.Node
    returns: dict[str, list[int]]  # each time that a layer returned: the `place` of the next node
    training: dict[str, bool]  # each module's mode, as a model may keep some in `eval`
    rewinding: set[str]  # the opened modules that set the random generator, which no node does
    counting: set[str]  # those that read a size which depends on values
    has_other_logits: bool  # the model names a tensor `logits` that is not the first it returns
    further_outputs: int  # the tensors that it returns after the first


def record(
    model: nn.Module,
    input_shape: tuple[int, ...],
    opened: Collection[str],
    training: bool,
    following: Following = EVERYTHING,
) -> Recording:
    first, second = (_Recorder(model, opened, training, following) for _ in BATCHES)
    modes = {name: module.training for name, module in first.model.named_modules()}
    layers = model.named_modules() if following.modes else ()  # which a closure may ask
    with Switches((each, {"training": modes.get(n, training)}) for n, each in layers).thrown():
        output = first.run(input_shape, BATCHES[0])
        second.run(input_shape, BATCHES[1])
    for node, other in zip([*first.graph.nodes], second.graph.nodes, strict=False):
        _merge(node, other, first.studies)
    needed = ancestors([output])
    nodes = [node for node in first.graph.nodes if node in needed]
    modes = {name: module.training for name, module in first.model.named_modules()}
    ends = first.scans, first.studies, output
    flaws = first.rewinding, first.counting, first.has_other_logits
    return Recording(nodes, *ends, dict(first.returns), modes, *flaws, first.further_outputs)


def ancestors(nodes: Collection[fx.Node], known: Collection[fx.Node] = ()) -> set[fx.Node]:
    """These nodes and all that they need, as far back as the `known` ones."""
    found, waiting = set(), list(nodes)
    while waiting:
        if (node := waiting.pop()) not in found and node not in known:
            found.add(node)
            waiting += node.all_input_nodes
    return found


def mapped(change: Callable[[Any], Any], value: Any) -> Any:
    """Unlike `fx.map_arg`, this gives lists that a layer can `pop` from."""
    each = functools.partial(mapped, change)
    match value:
        case list():
            return list(map(each, value))
        case tuple() if hasattr(value, "_fields"):
            return type(value)(*map(each, value))
        case tuple():
            return tuple(map(each, value))
        case dict():
            return {key: each(item) for key, item in value.items()}
        case slice():
            return slice(each(value.start), each(value.stop), each(value.step))
    return change(value)


def tensors_in(value: Any) -> list[Tensor]:
    return [each for each in leaves(value) if isinstance(each, Tensor)]


class _Recorder(TorchFunctionMode):
    """It hooks a copy of the model, and watches one thread, so other threads may be training."""

    def __init__(
        self, model: nn.Module, opened: Collection[str], training: bool, following: Following
    ) -> None:
        super().__init__()
        self.model = copy.deepcopy(model)  # weights too, which `train` or `forward` may write to
        if following.modes and not training:
            self.model.eval()
        else:
            self.model.train(training)
        self._weights = _weights_of(self.model) if following.weights else {}
        # A closure has the model itself, and not the copy.
        theirs = _weights_of(model) if following.weights else {}
        own = tensors_of(self.model)
        self._copies = {place: own[name] for place, name in theirs.items() if name in own}
        self._held: set[int] = set()  # by the closed layer that is running, or given to it
        self._reached: set[str] = set()
        self.graph, self._chance = fx.Graph(), AsTheDefault("recording")
        self.rewinding, self._rewinds = set[str](), rewinds_so_far()
        self.counting, self._counts, self.has_other_logits = set[str](), Counts(), False
        self.further_outputs = 0
        self._outer_autocasts = _autocasts_entered()
        self.returns: dict[str, list[int]] = collections.defaultdict(list)
        self._opened = {"", *opened}
        self._running = [""]  # the modules that have been called and have yet to return
        self._closed_call: tuple[Any, dict[int, int]] | None = None
        self._closed_depth = 0
        self._names = {id(each): name for name, each in tensors_of(self.model).items()}
        self._nodes: dict[int, tuple[Tensor, fx.Node]] = {}  # held, so that no ID is used again
        self._sources = {_memory(t): Source.CONSTANTS for t in tensors_of(self.model).values()}
        self._sources |= {_memory(weight): Source.WEIGHTS for weight in self.model.parameters()}
        self._from_outside = Source.CONSTANTS  # until a layer hands the scans to NumPy or Python
        self._results: list[tuple[Tensor, fx.Node]] = []
        self.scans, self.studies = (self._add("placeholder", name) for name in ("scans", "studies"))
        for name, module in [*self.model.named_modules()][1:]:
            enter, leave = (functools.partial(each, name) for each in (self._enter, self._leave))
            module.register_forward_pre_hook(enter, prepend=True, with_kwargs=True)
            module.register_forward_hook(leave)

    def run(self, input_shape: tuple[int, ...], studies: int) -> fx.Node:
        with self._chance, torch.enable_grad():
            scans, self._chance.has_drawn = torch.rand(studies, *input_shape), False
            self._define(scans, self.scans)
            self._sources[_memory(scans)] = Source.SCANS
            with self:
                result = self.model(scans)
        self._note_rewinding()
        output = self._argument(next(iter(tensors_in(result)), None))
        if not isinstance(output, fx.Node):
            raise UntraceableError("", f"returns a {type(result).__name__}, and not its logits")
        named = (
            result.get("logits") if isinstance(result, dict) else getattr(result, "logits", None)
        )
        self.has_other_logits = isinstance(named, Tensor) and named is not tensors_in(result)[0]
        self.further_outputs = len(set(map(id, tensors_in(result)))) - 1
        self._add("output", "output", output)
        for tensor, node in self._results:
            node.meta["source"] = self._source(tensor)  # only now, as views may be written to
        return output

    def __torch_function__(
        self, func: Any, types: Any, args: tuple[Any, ...] = (), kwargs: Any = None
    ) -> Any:
        kwargs, name = kwargs or {}, getattr(func, "__name__", "")
        given = tensors_in((args, kwargs))
        reached = {id(self._copies.get(id(e), e)) for e in given if id(e) not in self._held}
        if any(id(each) in self._copies for each in given):
            args, kwargs = mapped(lambda each: self._copies.get(id(each), each), (args, kwargs))
            given = tensors_in((args, kwargs))
        versions = {id(each): each._version for each in given}
        result = func(*args, **kwargs)
        written = [each for each in given if each._version != versions[id(each)]]
        self._mark(name, given, tensors_in(result), written)
        vary = [self._source(each) > Source.CONSTANTS for each in given]
        is_nonzero = name == "where" and len(args) + len(kwargs) == 1
        self._counts.follow("nonzero" if is_nonzero else name, given, vary, tensors_in(result))
        if self._closed_call:
            if tensors_in(result):  # and so it is no mere question, as for the device
                self._reached |= {self._weights[each] for each in reached if each in self._weights}
            return result
        attribute = getattr(func.__self__, "__name__", "") if name == "__get__" else name
        if self._counts.is_read_by(attribute, given):
            self.counting.add(self._running[-1])
        if _READS_VALUES.fullmatch(name):
            raise UntraceableError(self._running[-1], f"reads a tensor's values, with `{name}`")
        return self._note("call_function", func, (args, kwargs), versions, result)

    def _mark(
        self, name: str, given: list[Tensor], made: list[Tensor], written: list[Tensor]
    ) -> None:
        sources = set(map(self._source, given)) or {self._from_outside}
        if Source.SCANS in sources and name in ("numpy", "__array__", "tolist"):
            self._from_outside = Source.SCANS
        if Source.WEIGHTS in sources and _MIXES.search(name):
            sources = {min(source, Source.ACTIVATIONS) for source in sources}
        # A view, such as `weight.type_as(scans)` gives, holds nothing new.
        for memory in {*map(_memory, made)} - {*map(_memory, given)} | {*map(_memory, written)}:
            self._sources[memory] = max(self._sources.get(memory, Source.CONSTANTS), *sources)

    def _enter(self, name: str, layer: nn.Module, args: Any, kwargs: Any) -> None:
        self._note_rewinding()
        self._running.append(name)
        if not self._closed_call and name not in self._opened:
            with torch._C.DisableTorchFunction():
                call = mapped(lambda each: each, (args, kwargs))  # the layer may empty a list
                self._closed_call = call, {id(each): each._version for each in tensors_in(call)}
            self._held = {*map(id, tensors_of(layer).values()), *map(id, tensors_in(call))}
            self._closed_depth, self._reached = len(self._running), set()

    def _leave(self, name: str, _: nn.Module, __: Any, result: Any) -> Any:
        self._note_rewinding()
        if self._closed_call and len(self._running) == self._closed_depth:
            with torch._C.DisableTorchFunction():
                result = self._note("call_module", name, *self._closed_call, result)
            self._closed_call = None
        self._running.pop()
        if not self._closed_call:
            self.returns[name].append(len(self.graph.nodes))
        return result

    def _note_rewinding(self) -> None:
        before, self._rewinds = self._rewinds, rewinds_so_far()
        if self._rewinds > before and not self._closed_call:
            self.rewinding.add(self._running[-1])

    def _note(self, op: str, target: Any, call: Any, versions: dict[int, int], result: Any) -> Any:
        written = {_memory(t) for t in tensors_in(call) if t._version != versions[id(t)]}
        if not (written or tensors_in(result)):
            return result
        args, kwargs = mapped(self._argument, call)
        node = self._add(op, target, *args, **kwargs)
        if op == "call_module":
            node.meta["reached"] = self._reached
        if written:
            for tensor, before in [*self._nodes.values()]:
                if _memory(tensor) in written and tensor is not result:
                    self._define(tensor, self._add("call_function", _overwritten, before, node))
        if not isinstance(result, Tensor):
            for index, tensor in enumerate(tensors_in(result)):
                self._define(tensor, self._add("call_function", _nth_tensor, node, index))
            return result
        if id(result) in versions and not written:
            result = result.view_as(result)  # as from dropout in `eval`: a skip still has the old
        self._define(result, node)
        return result

    def _argument(self, value: Any) -> Any:
        if not isinstance(value, Tensor):
            return value
        if id(value) not in self._nodes and id(value) in self._names:
            self._define(value, self._add("get_attr", self._names[id(value)]))
        return self._nodes[id(value)][1] if id(value) in self._nodes else value

    def _add(self, op: str, target: Any, /, *args: Any, **kwargs: Any) -> fx.Node:
        place = len(self.graph.nodes)
        node = self.graph.create_node(op, target, args, kwargs, name=f"node_{place}")
        caller = self._running[-2 if self._closed_call else -1]
        node.meta |= {"place": place, "caller": caller, "grad": torch.is_grad_enabled()}
        if _autocasts_entered() > self._outer_autocasts:
            node.meta["autocast"] = autocast_now()
        node.meta["draws"], self._chance.has_drawn = self._chance.has_drawn, False
        return node

    def _define(self, tensor: Tensor, node: fx.Node) -> None:
        node.meta |= {"shapes": [tuple(tensor.shape)], "dtype": tensor.dtype}
        self._nodes[id(tensor)] = tensor, node
        self._results.append((tensor, node))

    def _source(self, tensor: Tensor) -> Source:
        return self._sources.get(_memory(tensor), self._from_outside)


def _weights_of(model: nn.Module) -> dict[int, str]:
    """Names the parameters and the running statistics, by their IDs."""
    norms = ((name, each) for name, each in model.named_modules() if is_measured(each))
    statistics = (pair for name, norm in norms for pair in norm.named_buffers(name))
    return {id(each): name for name, each in (*model.named_parameters(), *statistics)}


def autocast_now() -> torch.dtype | None:
    return torch.get_autocast_dtype("cpu") if torch.is_autocast_enabled("cpu") else None


def _autocasts_entered() -> int:
    """One that turns autocast off changes nothing here, but does in a trunk of bfloat16."""
    torch.autocast_increment_nesting()
    return torch.autocast_decrement_nesting()


def _merge(node: fx.Node, other: fx.Node, studies: fx.Node) -> None:
    """Makes `node` hold for any size of batch, given its twin from the larger one."""
    fault = UntraceableError(node.meta["caller"], "does something else when given other scans")
    twins = leaves((other.args, other.kwargs))
    if node.target != other.target or len(twins) != len(leaves((node.args, node.kwargs))):
        raise fault

    def merged(own: Any) -> Any:
        twin = twins.pop(0)
        if type(own) is type(twin) is int and own != twin:
            with node.graph.inserting_before(node):
                number = node.graph.call_function(counted, (studies, own, twin))
            number.meta |= {key: node.meta[key] for key in ("place", "caller", "grad")}
            return number
        if type(own) is not type(twin) or not is_same(own, twin):
            raise fault
        return own

    node.args, node.kwargs = mapped(merged, (node.args, node.kwargs))
    node.meta.get("shapes", []).extend(other.meta.get("shapes", []))


def is_same(own: Any, twin: Any) -> bool:
    if isinstance(own, fx.Node):
        return bool(own.name == twin.name)
    return own.equal(twin) if isinstance(own, Tensor) else repr(own) == repr(twin)


def counted(studies: int, first: int, second: int) -> int:
    return first + (second - first) * (studies - BATCHES[0])


def _nth_tensor(result: Any, index: int) -> Tensor:
    return tensors_in(result)[index]


def _overwritten(tensor: Tensor, _writer: Any) -> Tensor:
    """Whoever reads the tensor from here on needs the call that wrote to its memory."""
    return tensor


def leaves(value: Any) -> list[Any]:
    found: list[Any] = []
    mapped(found.append, value)
    return found


def _memory(tensor: Tensor) -> torch.UntypedStorage:
    """The same object for a tensor and all its views."""
    return tensor.untyped_storage()
