"""Turns an `nn.Module` into a pure function of named weights.

Passes run side by side on different versions, so no module holds weights. Each thread has a hollow
copy of the module, and a pass lends it the tensors of the version that it reads. If a hook reaches
round the copy for a weight, that is exchanged for the pass's wherever it is used.

Running statistics are weights too, and a pass may not change them. It reports what its own batch
measured, beside its gradients and under the statistic's name. A bottom's and a head's are blended
in when the step is applied, so a refused step leaves no trace in them. For the trunk's, see
`learning/trunk.py`.

A part is given its input channels last, because convolutions are then up to a third quicker. A part
that cannot take that, as one with `x.view(len(x), -1)` cannot, is given plain tensors instead.

A user's part may draw random numbers, write to its input, or keep a tensor somewhere, in any pass.
So its draws are keyed, it is given a copy of its input, and only one thread goes forward at a time.

A bottom that was cut from a whole model may also give *skips*: tensors for the head, which do not
leave the hospital. The head's pass finds their gradients, and the bottom's pass is handed those.
"""

import collections
import contextlib
import copy
import functools
import itertools
import threading
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import torch
from torch import Tensor, nn
from torch.nn.modules.batchnorm import _NormBase
from torch.nn.utils.stateless import _reparametrize_module
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_map

from splitledger.config.versions import FIRST, FOURTH, SECOND
from splitledger.errors import BadInputError
from splitledger.learning.chains import sequences
from splitledger.learning.chains.routing import using_chains
from splitledger.learning.chains.sequences import BottomRun
from splitledger.learning.chains.tiles import FirstLayer
from splitledger.learning.network.cutting import Piece, around_parts, enter_eval, keeping_autocast
from splitledger.learning.network.definition import PartName
from splitledger.learning.network.isolation import alone
from splitledger.learning.network.modes import Switches, is_measured
from splitledger.learning.network.projections import Narrowed
from splitledger.learning.network.torch_draws import KeyedDraws, LateKey, NoDraws, draws_of
from splitledger.learning.network.views import ViewsBottom
from splitledger.learning.norms import mending_norms
from splitledger.learning.tensors import Tensors, pull_back

Skips = Sequence[Tensor]

_USUAL_MOMENTUM = 0.1  # for a layer that asks for a plain average, which would never forget
_PLACE = "_place_in_network"  # an attribute of each layer, such as "trunk.norm1"
_IN_EVAL = "_switches_of_part"  # an attribute of each copy
_CALLS = "calls"  # beside a layer's statistics: how often it ran in the pass, if more than once
_this_pass = threading.local()


class Part:
    """A bottom, trunk or head. Takes the module over. Any number of threads may share it."""

    def __init__(
        self,
        name: PartName,
        module: nn.Module,
        arithmetic: int = FIRST.arithmetic,
        is_fixed: bool = False,
        is_users: bool = True,
        follows_modes: bool = True,
    ) -> None:
        """A part that `is_fixed` runs in `eval` mode even in a step."""
        self.name, self._is_fixed, self.is_users = name, is_fixed, is_users
        self._draws = draws_of(arithmetic)
        self._kernels = functools.partial(_kernels_of, arithmetic)
        # Until release 0.3.0, one trial said whether a part draws or writes. A stored job keeps
        # that guess, as PyTorch computes some layers in another order while draws are keyed.
        self.trusts_its_trial = not is_users or arithmetic <= SECOND.arithmetic
        parameters = dict(module.named_parameters(name))
        self.trained = [each for each, weight in parameters.items() if weight.requires_grad]
        # Such as `_no_weight_decay`, by which a user's optimiser may sort the weights.
        self.attributes = {each: dict(vars(weight)) for each, weight in parameters.items()}
        self._hooks = [
            (each, hook)
            for each, weight in parameters.items()
            for hook in (weight._backward_hooks or {}).values()
        ]
        self._names = {id(weight): each for each, weight in parameters.items()}
        self._is_all_plain = sequences.is_all_plain(module)  # before it has any hook of ours
        self.momenta = _take_over_statistics(name, module)
        buffers = dict(module.named_buffers(name))
        weights = parameters | {each: buffers[each] for each in self.momenta}
        if is_fixed:
            self.momenta = {}
        self.initial = {each: weight.detach() for each, weight in weights.items()}
        self.weights_bytes = sum(weight.nbytes for weight in self.initial.values())
        self.has_skips = isinstance(module, Piece | Narrowed | ViewsBottom) and module.has_skips
        self.keys_draws = self.copies_input = True  # unless it trusts its trial
        self.takes_channels_last = True  # until a pass has shown otherwise
        # The statistics that a trial left as they were, by whether it used them.
        self.only_read: set[str] = set()
        self.passed_over: set[str] = set()
        for place, layer in module.named_modules(prefix=name):
            vars(layer)[_PLACE] = place
        # Code that reaches round its thread's copy must fail, and not compute with old weights.
        for weight in parameters.values():
            weight.data = torch.empty(0)
        self._hollow = module
        reaches_round = any(isinstance(e, Piece) and e.reaches_round for e in module.modules())
        around = around_parts(module) if is_users and follows_modes else []
        reaches_round |= bool(around) and arithmetic > FOURTH.arithmetic
        self._reached = weights if reaches_round else {}  # which every copy shares with the model
        self._follows_modes = is_users and follows_modes
        own = set(module.modules())  # a norm layer outside it has no statistics
        layers = (each for each in around if each in own or not is_measured(each))
        self._in_eval = Switches((each, {"training": False}) for each in layers)
        places = (
            module.named_parameters(remove_duplicate=False),
            module.named_buffers(remove_duplicate=False),
        )
        held = [id(tensor) for _, tensor in itertools.chain(*places)]
        self._has_ties = len(set(held)) < len(held)  # which take a while to find in each pass
        self._threads = threading.local()

    def first_layer(self, weights: Tensors, inputs: Tensor) -> FirstLayer | None:
        """The trunk's, if it can be tiled. It is for this thread's next `train` of the same."""
        with self._kernels():
            module = self._module_for_a_pass(training=True)
            return (
                sequences.first_layer(module, weights, inputs) if self.takes_channels_last else None
            )

    def train(
        self,
        weights: Tensors,
        inputs: Tensor,
        *key: LateKey,
        skips: Skips = (),
        through: FirstLayer | BottomRun | None = None,
    ) -> "PartPass":
        """Runs forward in training mode. Whatever it draws is a function of `key`."""
        if through is None and self.name == "bottom" and not self._is_fixed:
            through = BottomRun()
        trained = {each: weights[each].detach().requires_grad_() for each in self.trained}
        for name, hook in self._hooks:
            if name in trained:
                lent = functools.partial(_Lending(self._names, weights).call, hook)
                trained[name].register_hook(lent)  # type: ignore[no-untyped-call]
        statistics = {each: weights[each].clone() for each in self.momenta}
        taken = [skip.detach().requires_grad_(skip.requires_grad) for skip in skips]
        _this_pass.calls = calls = collections.Counter[str]()
        own = weights | trained | statistics
        outputs = self._call(own, inputs, taken, not self._is_fixed, key, through)
        statistics = {each: own[each] for each in statistics}
        again = {
            f"{layer}.{_CALLS}": torch.tensor([float(n)]) for layer, n in calls.items() if n > 1
        }
        return PartPass(outputs, trained, statistics | again, taken, self._going_backward, {*calls})

    def infer(self, weights: Tensors, inputs: Tensor, skips: Skips = ()) -> Tensor:
        with torch.no_grad():
            return self.frozen(weights, inputs, skips)

    def frozen(self, weights: Tensors, inputs: Tensor, skips: Skips = ()) -> Tensor:
        """As `infer`, but a gradient can flow back to the inputs."""
        return self._call(weights, inputs, skips, training=False)[0]

    def skips(self, weights: Tensors, inputs: Tensor) -> Skips:
        """Those that go with `infer`. Computing them again saves holding them meanwhile."""
        return self.infer_with_skips(weights, inputs)[1:] if self.has_skips else ()

    def infer_with_skips(self, weights: Tensors, inputs: Tensor) -> list[Tensor]:
        with torch.no_grad():
            return self._call(weights, inputs, (), training=False)

    def training_only(self, trained: list[str], name: PartName) -> "Part":
        """Returns a view of some of its weights, for the optimiser of the part of that `name`."""
        view = copy.copy(self)
        view.trained, view.name = trained, name
        return view

    def for_a_trial(self, has_own_kernels: bool) -> "Part":
        """Returns a view that draws as its caller does, and is in training mode in any step."""
        view = copy.copy(self)
        view.keys_draws = view._is_fixed = False
        if not has_own_kernels:
            view._kernels = functools.partial(keeping_autocast, True)
            view.takes_channels_last = True  # so that its input stays as it lies
        return view

    def blend_statistics(self, state: Tensors, measured: Tensors) -> None:
        """Moves the running statistics as the pass that has `measured` would have in PyTorch."""
        for name, momentum in self.momenta.items():
            calls = float(measured.get(f"{name.rpartition('.')[0]}.{_CALLS}", 1))
            state[name].lerp_(measured[name], 1 - (1 - momentum) ** calls)

    def note_statistics_left(self, trial: "PartPass", inputs: Tensor, skips: Skips) -> None:
        """Tells the layers that a trial has skipped from those that `forward` keeps frozen."""
        first = self.initial
        still = {name for name in self.momenta if trial.statistics[name].equal(first[name])}
        if entered := {name for name in still if name.rpartition(".")[0] in trial.norms_run}:
            both = first, first | {name: 1.5 * first[name] + 0.5 for name in entered}
            with KeyedDraws():
                usual, other = (self.train(e, inputs.clone(), skips=skips).output for e in both)
            self.only_read = set() if usual.equal(other) else entered
        self.passed_over = still and still - self.only_read - self.frozen_statistics()

    def frozen_statistics(self) -> set[str]:
        """Those that no pass measures, as their layer has no momentum or is kept in `eval`."""
        layers = dict(self.own_module().named_modules(prefix=self.name))
        return {
            name
            for name, momentum in self.momenta.items()
            if not (momentum and layers[name.rpartition(".")[0]].training)
        }

    def own_module(self) -> nn.Module:
        """The calling thread's hollow copy, for training."""
        if not hasattr(self._threads, "module"):
            self._threads.module = self._new_module()
        module: nn.Module = self._threads.module
        return module

    def _new_module(self) -> nn.Module:
        module = self._copy()
        module.train()
        return module

    def _copy(self) -> nn.Module:
        with alone(self.is_users):  # as a pass that scores puts the original in `eval`
            shared = {id(each): each for each in self._reached.values()}
            module, in_eval = copy.deepcopy((self._hollow, self._in_eval), shared)
        vars(module)[_IN_EVAL] = in_eval
        return module

    def _call(
        self,
        weights: Tensors,
        inputs: Tensor,
        skips: Skips,
        training: bool,
        key: tuple[LateKey, ...] = (),
        through: FirstLayer | BottomRun | None = None,
    ) -> list[Tensor]:
        """Returns the output, and after it any skips. A step leaves statistics in `weights`."""
        is_only_read = isinstance(through, FirstLayer) or (
            self._is_all_plain and sequences.leading_convolution(self._hollow)
        )
        if not self.takes_channels_last:
            inputs = inputs.clone(memory_format=torch.contiguous_format)
        elif (self.copies_input or not training) and not (is_only_read and _is_dense(inputs)):
            inputs = inputs.clone()
        layout = torch.preserve_format if self.takes_channels_last else torch.contiguous_format
        given = (inputs, *(skip.clone(memory_format=layout) for skip in skips))  # to be written to
        lent = {each.partition(".")[2]: weights[each] for each in self.initial}
        if isinstance(module := self._module_for_a_pass(training), _EnteringEval):
            lent = {f"module.{name}": weight.clone() for name, weight in lent.items()}
        chance = self._draws(self.name, *key) if self.keys_draws else contextlib.nullcontext()
        lending = _reparametrize_module(module, lent, tie_weights=self._has_ties)
        own = dict(zip(self.initial, lent.values(), strict=True)) if self._reached else {}
        exchanged = {id(each): own[name] for name, each in self._reached.items()}
        reaching = _Exchanging(exchanged) if exchanged else contextlib.nullcontext()
        with alone(self.is_users), self._kernels(), chance, lending, reaching:
            is_plain = training and self.name != "head" and self._has_no_users_code()
            if isinstance(through, BottomRun):
                output = through(module, given[0], is_plain)
            elif through or (is_plain and self.name == "trunk"):
                output = sequences.run_trunk(through, module, given[0], is_plain)
            else:
                output = module(*given)
        if training and not self.trusts_its_trial:  # a layer may have had a copy, or made a new one
            left = dict(zip(self.initial, lent.values(), strict=True))
            weights.update((each, left[each].detach()) for each in self.momenta)
        return list(output) if self.has_skips else [output]

    def _has_no_users_code(self) -> bool:
        return self._is_all_plain and sequences.is_pytorch_plain()

    def _module_for_a_pass(self, training: bool) -> nn.Module:
        if not training and self._has_no_users_code():
            if not hasattr(self._threads, "scoring"):
                self._threads.scoring = self._copy()
            module: nn.Module = self._threads.scoring
        elif not training:
            module = self._copy()
        elif self.name == "bottom" and not (self.trusts_its_trial or self._has_no_users_code()):
            # Other steps go forward before this one goes back, and may set the same attributes.
            module = self._new_module()
        else:
            module = self.own_module()
        in_eval = () if self.trusts_its_trial else (e for e in module.modules() if not e.training)
        caching = [each for each in in_eval if type(each).train is not nn.Module.train]
        if training and not caching:
            return module
        return _EnteringEval(module, caching, training, calls_eval=self._follows_modes)

    @contextlib.contextmanager
    def _going_backward(self) -> Iterator[None]:
        forbids_draws = self.keys_draws and not self.trusts_its_trial
        with self._kernels(), NoDraws() if forbids_draws else contextlib.nullcontext():
            yield


def _is_dense(maps: Tensor) -> bool:
    """Whether a copy would lie just as it does, and so would meet the same kernels."""
    return maps.movedim(1, -1).is_contiguous() and maps.data_ptr() % 64 == 0


@contextlib.contextmanager
def _kernels_of(arithmetic: int) -> Iterator[None]:
    is_new = arithmetic > SECOND.arithmetic
    with (
        using_chains(arithmetic > FIRST.arithmetic),
        mending_norms(arithmetic),
        keeping_autocast(is_new),
    ):
        yield


class _Exchanging(TorchFunctionMode):
    """Puts other tensors in the place of some, which are given by their IDs."""

    def __init__(self, others: dict[int, Tensor]) -> None:
        super().__init__()
        self._others = others

    def __torch_function__(
        self, func: Any, types: Any, args: tuple[Any, ...] = (), kwargs: Any = None
    ) -> Any:
        args, kwargs = tree_map(self._in_place_of, (args, kwargs or {}))
        return func(*args, **kwargs)

    def _in_place_of(self, given: object) -> object:
        return self._others.get(id(given), given)


class _Lending(_Exchanging):
    """A hook may name a weight of the hollow module. It is given a copy of its pass's instead."""

    def __init__(self, names: dict[int, str], weights: Tensors) -> None:
        super().__init__({})
        self._names, self._weights = names, weights
        self._copies: Tensors = {}

    def call(self, hook: Callable[[Tensor], Tensor | None], gradient: Tensor) -> Tensor | None:
        with self:
            changed = hook(gradient)
        if not all(each.equal(self._weights[name]) for name, each in self._copies.items()):
            raise ValueError("a hook of `register_hook` changes a weight")
        return changed

    def _in_place_of(self, given: object) -> object:
        if (name := self._names.get(id(given))) and name not in self._copies:
            self._copies[name] = self._weights[name].detach().clone()
        return self._copies[name] if name else given


class _EnteringEval(nn.Module):
    """For one pass, since a layer may work something out from its weights in `eval` and keep it.

    The `caching` layers are in `eval` already, and so have done that with the weights of the build.
    """

    def __init__(
        self, module: nn.Module, caching: list[nn.Module], training: bool, calls_eval: bool
    ) -> None:
        super().__init__()
        self.module, self._caching, self.training = module, caching, training
        self._calls_eval = calls_eval

    def forward(self, *given: Tensor) -> object:
        for layer in self._caching:  # only now that it has weights
            modes = {each: each.training for each in layer.modules()}
            layer.train(True)
            layer.train(False)
            for each, mode in modes.items():
                each.training = mode
        if self.training:
            return self.module(*given)
        if self._calls_eval:
            enter_eval(self.module)
        else:
            self.module.train(False)
        with vars(self.module)[_IN_EVAL].thrown():
            return self.module(*given)


class PartPass:
    def __init__(
        self,
        outputs: list[Tensor],
        trained: Tensors,
        statistics: Tensors,
        taken: Skips,
        going_backward: Callable[[], contextlib.AbstractContextManager[None]],
        norms_run: set[str],
    ) -> None:
        self._going_backward, self.norms_run = going_backward, norms_run
        self.output, *self.skips = outputs
        self.skip_gradients: dict[int, Tensor] = {}  # of those that it took, by their places
        self._taken = {str(place): skip for place, skip in enumerate(taken) if skip.requires_grad}
        self.trained = trained
        self.statistics = statistics

    def gradients(
        self, of: Tensor, gradient: Tensor, head: "PartPass | None" = None, **inputs: Tensor
    ) -> Tensors:
        """Those of the weights and `inputs`, given that `of` the output or of what follows it."""
        of_skips = head.skip_gradients.items() if head else ()
        seeds = [(of, gradient), *((self.skips[place], each) for place, each in of_skips)]
        with self._going_backward():
            found = pull_back(seeds, self.trained | inputs | self._taken)
        self.skip_gradients = {int(place): found.pop(place) for place in self._taken}
        return found | self.statistics


def place_of(layer: nn.Module) -> str:
    """Returns its name in the parts, such as "trunk.norm1"."""
    return str(vars(layer).get(_PLACE, "outside the parts"))


def follow_layers(tell: Callable[[str], None]) -> None:
    """From now on this process tells of each layer of a part as it begins, forward or backward."""

    def named(layer: nn.Module) -> str:
        return f"`{place_of(layer)}`, {type(layer).__name__}({layer.extra_repr()})"

    def before(layer: nn.Module, _: object) -> None:
        tell(f"{named(layer)}, going forward")

    def after(layer: nn.Module, _: object, output: object) -> None:
        # A container's output is its last layer's, and that layer has the better claim.
        if (node := getattr(output, "grad_fn", None)) and _PLACE not in node.metadata:
            node.metadata[_PLACE] = words = f"{named(layer)}, going backward"
            node.register_prehook(lambda _: tell(words))

    nn.modules.module.register_module_forward_pre_hook(before)
    nn.modules.module.register_module_forward_hook(after)


def _take_over_statistics(part: str, module: nn.Module) -> dict[str, float]:
    """Makes each layer's statistics those of its last pass. Returns the momentum of each."""
    momenta: dict[str, float] = {}
    for name, layer in module.named_modules(prefix=part):
        if isinstance(layer, _NormBase) and layer.track_running_stats:
            if isinstance(layer, nn.SyncBatchNorm):
                raise BadInputError(
                    f"The layer {name} is a `SyncBatchNorm`, which is for PyTorch's own "
                    "distributed training. Use `BatchNorm1d`, `BatchNorm2d` or `BatchNorm3d`."
                )
            momentum = _USUAL_MOMENTUM if layer.momentum is None else layer.momentum
            momenta |= {f"{name}.running_mean": momentum, f"{name}.running_var": momentum}
            layer.num_batches_tracked = None
            if momentum:  # or else its statistics are frozen
                layer.momentum = 1.0  # also for a call of `forward` itself, which runs no hook
                layer.register_forward_pre_hook(functools.partial(_count_call, name, momentum))
    return momenta


def _count_call(name: str, momentum: float, layer: nn.Module, _: object) -> None:
    """A layer may run several times in a pass. Its calls are weighed as PyTorch weighs them."""
    if layer.training:
        calls = vars(_this_pass).setdefault("calls", collections.Counter())
        calls[name] += 1
        vars(layer)["momentum"] = 1 / sum((1 - momentum) ** age for age in range(calls[name]))
