"""Builds the job's network, and measures it by running two made-up scans through it.

The function that builds it is called with the job's seed for a key, which gives every party the
same trunk, and every site the same head: so all ask the trunk for the same features from the start.
A hospital calls it again with its secret in the key, and takes its bottom from that, unless the job
asks for a common start. A trunk that knows a bottom can solve the activations for the scans.
"""

import contextlib
import copy
import dataclasses
import functools
import math
import re
from collections.abc import Iterator

import msgspec
import numpy as np
import torch
from msgspec.structs import replace
from torch import Tensor, nn

from splitledger.config.job import Job
from splitledger.config.network import STAND_IN, CutFormat, NetworkChoice, left_wide
from splitledger.config.versions import FIRST, FOURTH, SECOND, THIRD
from splitledger.errors import BadInputError, is_passing
from splitledger.learning import draws, numerics
from splitledger.learning.chains.layers import kernel
from splitledger.learning.chains.routing import reroute_layers
from splitledger.learning.losses import Loss
from splitledger.learning.network.cutting import CutError, cut
from splitledger.learning.network.definition import Setting, SplitNetwork
from splitledger.learning.network.ending import Ending
from splitledger.learning.network.joined import as_one_module, layers_of, start_in_training
from splitledger.learning.network.modes import following_in, keep_frozen_in_eval
from splitledger.learning.network.narrowing import Start, Whole, formats_within, start_of, whole_of
from splitledger.learning.network.one_model import OF_THE_HEAD, as_one_model
from splitledger.learning.network.own_files import watched
from splitledger.learning.network.parts import Part, Skips
from splitledger.learning.network.payloads import Payload, payload_from
from splitledger.learning.network.pretrained import load_weights, loaded_matrices
from splitledger.learning.network.projections import Plan, narrowed
from splitledger.learning.network.torch_draws import KeyedDraws
from splitledger.learning.network.user_code import file_digest, folder_of, load_function
from splitledger.learning.network.views import LOGITS, REGRESSION, OfAView, for_studies
from splitledger.learning.network.zeros import why_zeros_matter
from splitledger.learning.packing import packing_of
from splitledger.learning.products import reroute_products
from splitledger.learning.studies import SYNTHETIC_FINDINGS, Floats
from splitledger.learning.tasks.findings import Findings
from splitledger.learning.tasks.task import Task
from splitledger.learning.tensors import from_wire, tensors_of, to_wire
from splitledger.learning.wire import wire_of

_MADE_UP_FINDINGS = 2
_TRIAL_STUDIES = 2  # BatchNorm may need more than one


def build_network(
    choice: NetworkChoice,
    setting: Setting,
    chance: KeyedDraws | None = None,
    of_a_view: OfAView = LOGITS,
    start: Start | None = None,
) -> SplitNetwork:
    """Returns the network with the bottom, the trunk and the head that the parties run."""
    network = as_cut(choice, setting, chance, of_a_view, start)
    return as_one_model(network, setting.findings) if choice.one_model else network


def as_cut(
    choice: NetworkChoice,
    setting: Setting,
    chance: KeyedDraws | None = None,
    of_a_view: OfAView = LOGITS,
    start: Start | None = None,
) -> SplitNetwork:
    """Returns the network with its own bottom, trunk and head, however the function gave them.

    A caller that runs the head must give the `of_a_view` of the job's `BuiltNetwork`. `start`
    takes the place of the projections that `network.cut_kib` would give.
    """
    start = start or narrow_start(choice, setting)
    network = narrowed(_in_three(choice, setting, chance), *start)
    return for_studies(network, packing_of(choice), setting.findings, of_a_view)


def narrow_start(choice: NetworkChoice, setting: Setting) -> Start:
    """It is of the public build even for a secret one, whose codes the same trunk must read."""
    if not choice.cut_kib:
        return Start(Plan(), [])
    public = dataclasses.replace(setting, key=setting.key[:1])
    return _narrow_start(msgspec.msgpack.encode(choice), public)


@functools.lru_cache(maxsize=4)
def _narrow_start(encoded: bytes, public: Setting) -> Start:
    choice = msgspec.msgpack.decode(encoded, type=NetworkChoice)
    fix = "Remove `network.cut_kib` to see which part is at fault."
    with blamed(choice, "the bottom and the trunk fail on made-up scans", fix):
        return start_of(choice, functools.partial(_in_three, choice), public)


def whole_cut_of(choice: NetworkChoice, setting: Setting) -> Whole:
    """Returns what would cross without `network.cut_kib`."""
    return whole_of(choice, _in_three(choice, setting), setting.findings)


def _in_three(
    choice: NetworkChoice, setting: Setting, chance: KeyedDraws | None = None
) -> SplitNetwork:
    network = as_defined(choice, setting, chance)
    if network.model is None:
        if choice.cut_after or choice.weights:
            problem = (
                "`cut_after` and `weights` are for a whole model, but the function returns a "
                "bottom, a trunk and a head."
            )
            raise fault(choice, f"{problem} Remove the keys, or return `SplitNetwork(model=...)`.")
        return network
    if choice.cut_after is None:
        raise CutError(
            "it is missing", "Name the bottom's last layer and the trunk's last layer in that key."
        )
    with blamed(
        choice, "the model cannot take `input_shape`", "Change `input_shape` or the model."
    ):
        shape, following = tuple(network.input_shape), following_in(choice, setting.arithmetic)
        bottom, trunk, head = cut(network.model, shape, choice.cut_after, following)
    if choice.weights:
        load_weights(network.model, [bottom, trunk], folder_of(choice) / choice.weights)
    return dataclasses.replace(network, bottom=bottom, trunk=trunk, head=head)


def as_defined(
    choice: NetworkChoice, setting: Setting, chance: KeyedDraws | None = None
) -> SplitNetwork:
    """What the function returns, in training mode and with weights of its own."""
    network = as_returned(choice, setting, chance)
    if following_in(choice, setting.arithmetic).weights:
        keep_frozen_in_eval(as_one_module(network))
    start_in_training(network)
    for layer in layers_of(network).values():
        for weight in layer.parameters():  # its memory may be a global's, which every build shares
            weight.data = weight.data.clone()
    return network


def as_returned(
    choice: NetworkChoice, setting: Setting, chance: KeyedDraws | None = None
) -> SplitNetwork:
    reroute_products()
    reroute_layers()
    if is_new := setting.arithmetic > FOURTH.arithmetic:  # a stored job may have flushed them
        numerics.keep_denormals()
    fix = "Fix the function, or `network.options`."
    for name in choice.files:
        file_digest(choice, name)  # first, so that another file is not taken for faulty code
    with watched(choice), blamed(choice, "the function fails", fix):
        function = load_function(choice)
        with chance or KeyedDraws("initial weights", *setting.key):
            network = function(setting, **choice.options)
    if is_new:
        numerics.keep_denormals()  # as loading a library may set the flag too
    if not isinstance(network, SplitNetwork):
        wanted = "`SplitNetwork(model=..., input_shape=...)`"
        raise fault(choice, f"it returns a {type(network).__name__}. Return {wanted}.")
    _check_modules(choice, network)
    if unknown := set(network.optimisers) - {"bottom", "trunk", "head"}:
        raise fault(choice, f"`optimisers` names {min(unknown)!r}. Use bottom, trunk or head.")
    if not isinstance(network.task, Task):
        raise fault(choice, f"`task` is {network.task!r}. Give a `Task`, such as `Findings()`.")
    if not re.fullmatch(r"[A-Za-z]\w{0,30}", getattr(network.task, "metric", ""), re.ASCII):
        raise fault(choice, 'the task has no `metric`. Name it in one word: `metric = "F1"`.')
    if len(network.input_shape) not in (3, 4):
        fix = (
            "Give channels, height and width, with slices or frames second for a volume or a clip."
        )
        raise fault(choice, f"`input_shape` is not the shape of one scan. {fix}")
    return network


def _check_modules(choice: NetworkChoice, network: SplitNetwork) -> None:
    modules = network.parts | ({} if network.model is None else {"model": network.model})
    if [*modules] not in (["model"], ["bottom", "trunk", "head"]):
        raise fault(choice, "give `SplitNetwork` either `model`, or `bottom`, `trunk` and `head`.")
    owners: dict[int, str] = {}
    for name, module in modules.items():
        if not isinstance(module, nn.Module):
            raise fault(choice, f"the {name} is a {type(module).__name__}. Make it an `nn.Module`.")
        if any((p.dtype, p.device.type) != (torch.float32, "cpu") for p in module.parameters()):
            raise fault(
                choice, f"the {name} has weights that are not float32 on the CPU. Convert them."
            )
        if made := [n for n, each in tensors_of(module).items() if not each.is_leaf]:
            try:
                copy.deepcopy(module)
            except RuntimeError:
                raise fault(
                    choice,
                    f"the {name} keeps `{made[0]}`, which is computed from its weights, and so "
                    "cannot be copied. Compute it in `forward`, or use `torch.nn.utils."
                    "parametrizations`, which has a `weight_norm`. After pruning, call "
                    "`prune.remove`.",
                ) from None
        for weight in module.parameters():
            if nn.parameter.is_lazy(weight):
                raise fault(choice, f"the {name} has a lazy layer. Give every layer its sizes.")
            if weight._post_accumulate_grad_hooks:
                problem = f"the {name} uses `register_post_accumulate_grad_hook`, which never runs."
                raise fault(choice, f"{problem} Use `register_hook`, or an optimiser of your own.")
            if (owner := owners.setdefault(id(weight), name)) != name:
                raise fault(
                    choice,
                    f"the {owner} and the {name} share a weight. Give each part its own copy.",
                )


class BuiltNetwork:
    """All that is the same at every party. `bottom` is a hospital's only in a common start."""

    def __init__(self, choice: NetworkChoice, seed: int, findings: int, arithmetic: int) -> None:
        if uses_chains := arithmetic != FIRST.arithmetic:
            kernel()  # which refuses an installation that lacks it
        self.arithmetic, self.uses_chains = arithmetic, uses_chains
        self.choice, self.seed, self.setting = choice, seed, Setting(findings, (seed,), arithmetic)
        self.following = following_in(choice, arithmetic)
        self.of_a_view = LOGITS  # as release 0.3.0 assumed, and as variables require
        if choice.views > 1 and not choice.variables and arithmetic > SECOND.arithmetic:
            one = replace(left_wide(choice), views=1)
            self.of_a_view = BuiltNetwork(one, seed, findings, arithmetic).ending.in_each_mode
        in_three = as_cut(choice, self.setting, of_a_view=self.of_a_view)
        network = as_one_model(in_three, findings) if choice.one_model else in_three
        self.names_in_the_model = _names_in(as_one_module(in_three), nn.ModuleDict(network.parts))
        self.packing, self.narrowing = packing_of(choice), narrow_start(choice, self.setting).plan
        self.input_shape = tuple(network.input_shape)  # of a whole study, as it is packed
        self.task, self.optimisers = network.task, network.optimisers
        self.augment, self.schedule = network.augment, network.schedule
        self._part = functools.partial(
            Part,
            arithmetic=arithmetic,
            is_users=choice.build != STAND_IN,
            follows_modes=self.following.modes,
        )
        self.bottom = self._part("bottom", network.parts["bottom"], is_fixed=choice.one_model)
        self.trunk = self._part("trunk", network.parts["trunk"])
        self.head = self._part("head", network.parts["head"])
        self.parts = (self.bottom, self.trunk, self.head)
        # Whether each hospital has running statistics of its own for the trunk.
        self.has_own_statistics = bool(self.trunk.momenta) and not choice.one_model

        scans = self.made_up_scans(_TRIAL_STUDIES)
        activations, in_bottom = self._try(self.bottom, scans, "`input_shape`")
        features, kept = self._try(self.trunk, as_received(activations), "the bottom's output")
        logits, in_head = self._try(self.head, as_received(features), "the trunk's output")
        if choice.build != STAND_IN:  # whose nodes should start quickly
            self._require_a_gradient(scans)
        if choice.one_model and not self.trunk.trained:
            problem = "`network.one_model` freezes the bottom, and no other weight is trained."
            raise fault(choice, f"{problem} Unfreeze a layer of the trunk or the head.")
        self.logit_shape = tuple(logits.shape[1:])
        is_passed_on = not self.head.initial and logits.flatten().equal(features.flatten())
        self.features_are_outputs = choice.one_model or (
            is_passed_on and logits.shape[1] == features.shape[1]
        )
        self.trained_head = head = self.in_rounds[-1] if choice.one_model else self.head
        made_up = None if choice.build == STAND_IN else self._made_up_for
        self.ending: Ending = Ending(
            self.task, network.loss, head, made_up, choice.outputs, arithmetic, self.trunk
        )
        # Whether the one model tells which classes a label has had. Release 0.3.0 counted them all.
        self.pools_classes = bool(self.ending.are_exclusive) and arithmetic > SECOND.arithmetic
        biases = (name for name in head.trained if name.endswith(".bias"))
        self.offsets = [n for n in biases if head.initial[n].shape == self.logit_shape]
        # A variable shifts the logits of a group of patients, and has as far to go as a bias.
        self.offsets += [name for name in self.head.trained if name.startswith(REGRESSION)]
        # Not the setting's, if that is made up and the head is of a fixed size.
        self.findings = findings if self.fits(findings) else self.logit_shape[0]
        self.label_shape = self.task.label_shape(self.findings, self.input_shape)
        self.activation_shape = tuple(activations.shape[1:])
        self.feature_shape = tuple(features.shape[1:])
        self.payload = Payload(self.activation_shape)  # in release 0.4.0, tensors shared a scale
        if arithmetic > THIRD.arithmetic:
            self.payload = payload_from(choice, network.parts["bottom"], self.activation_shape)
            assert self.payload.study_shape == self.activation_shape
        self.cut_format = self._choose_format()
        self.wire = wire_of(self.cut_format, *self.payload)
        # A late pass reads its activations again, and PyTorch guards only those with a gradient.
        self.trunk.copies_input |= choice.one_model and not self.wire.copied_bytes
        feature_bytes, has_gradient = 4 * math.prod(self.feature_shape), not choice.one_model
        self.cut = replace(self.wire.cut, feature_bytes=feature_bytes, has_gradient=has_gradient)
        self._inner_bytes = {False: _inner_bytes(kept)}  # by whether the pass may be tiled
        is_tiled = self.trunk.first_layer(self.trunk.initial, as_received(activations))
        if is_tiled and self.trunk.copies_input and activations.nbytes in kept:
            kept.remove(activations.nbytes)  # the trial's copy of them
        self._inner_bytes[True] = _inner_bytes(kept)
        # What a hospital holds of one study during a step, with the activations' gradient.
        self.hospital_study_bytes = (sum(in_bottom + in_head) + 2 * activations.nbytes) // len(
            scans
        )

    @functools.cached_property
    def loss(self) -> Loss:
        """Of what the head gives in a step, and of true labels."""
        return self.ending.training_loss()

    def uncut(self, is_pretrained: bool = False) -> SplitNetwork:
        """Builds the network anew, so that it takes whole studies but runs as it was written."""
        network = as_defined(self.choice, self.setting)
        if is_pretrained and network.model is not None and self.choice.weights:
            load_weights(network.model, [], folder_of(self.choice) / self.choice.weights)
        return for_studies(network, self.packing, self.setting.findings, self.of_a_view)

    def left_wide(self) -> "BuiltNetwork":
        """Returns the same network without the projections of `network.cut_kib`."""
        if not self.choice.cut_kib:
            return self
        given = self.seed, self.setting.findings, self.arithmetic
        return BuiltNetwork(left_wide(self.choice), *given)

    def fits(self, findings: int) -> bool:
        return self.logit_shape == self.task.logit_shape(findings, self.input_shape)

    @functools.cached_property
    def in_rounds(self) -> list[Part]:
        """What rounds train: the trunk, and then the network's own head if that has joined it."""
        if not self.choice.one_model:
            return [self.trunk]
        head = [name for name in self.trunk.trained if name.startswith(OF_THE_HEAD)]
        rest = [name for name in self.trunk.trained if name not in head]
        return [self.trunk.training_only(rest, "trunk"), self.trunk.training_only(head, "head")]

    @property
    def has_own_round_optimiser(self) -> bool:
        """Whether a round runs an optimiser that the network has brought."""
        return any(part.name in self.optimisers for part in self.in_rounds)

    @functools.cached_property
    def pretrained(self) -> frozenset[str]:
        """The matrices of the bottom and the trunk that were loaded, and not drawn at random."""
        if self.choice.build == STAND_IN:
            return frozenset()
        setting = dataclasses.replace(self.setting, key=(self.seed + 1,))
        # Projections that are left at zero take no time to fit, and do not count as loaded.
        parts = build_network(self.choice, setting, start=Start(self.narrowing, [])).parts
        other = Part("bottom", parts["bottom"]).initial | Part("trunk", parts["trunk"]).initial
        return loaded_matrices(self.bottom.initial | self.trunk.initial, other)

    def held_bytes(self, studies: int, may_be_tiled: bool = False) -> int:
        """A server's pass `may_be_tiled` unless it computes in bfloat16."""
        # The activations and their gradient are both alive in the last layer's backward pass.
        study_bytes = 2 * 4 * math.prod(self.activation_shape) + self._inner_bytes[may_be_tiled]
        study_bytes += self.wire.copied_bytes
        # A pass may copy each weight, and has a trained one's gradient as a tensor and as bytes.
        trained_bytes = sum(self.trunk.initial[name].nbytes for name in self.trunk.trained)
        return studies * study_bytes + self.trunk.weights_bytes + 2 * trained_bytes

    def bottom_of(self, job: Job, secret: bytes) -> Part:
        return self.bottom if job.has_common_bottom else self.secret_bottom(secret)

    def secret_setting(self, secret: bytes) -> Setting:
        return dataclasses.replace(self.setting, key=(self.seed, secret))

    def secret_bottom(self, secret: bytes) -> Part:
        if self.choice.one_model:
            return self.bottom
        network = build_network(self.choice, self.secret_setting(secret))
        bottom = self._part("bottom", network.parts["bottom"])
        bottom.trained, bottom.keys_draws = self.bottom.trained, self.bottom.keys_draws
        bottom.copies_input = self.bottom.copies_input
        bottom.takes_channels_last = self.bottom.takes_channels_last
        return bottom

    def images(self, scans: Floats) -> Tensor:
        """The bottom's input. Scans of another size are resized; grey ones fill every channel."""
        writable = np.require(scans, requirements=["C", "W"])  # as torch asks, if only to read it
        given = torch.from_numpy(writable).view(
            len(scans), -1, *scans.shape[1 - len(self.input_shape) :]
        )
        if given.shape[2:] != self.input_shape[1:]:
            size = self.input_shape[1:]
            given = nn.functional.interpolate(given, size, mode="bilinear", antialias=True)
        # With one channel either layout is the same memory, but the strides choose the output's.
        shape = (len(scans), *self.input_shape)
        layout = torch.channels_last if len(shape) == 4 else torch.channels_last_3d
        return torch.empty(shape, memory_format=layout).copy_(given)

    def made_up_scans(self, studies: int) -> Tensor:
        return self.images(draws.uniform((studies, *self.input_shape), "made-up scans") - 0.5)

    def made_up_skips(self, part: Part, studies: int) -> Skips:
        """What the part takes from the bottom, beside its input."""
        if part is not self.head or not self.bottom.has_skips:
            return ()
        return self.bottom.skips(self.bottom.initial, self.made_up_scans(studies))

    def _made_up_for(self, part: Part) -> tuple[Tensor, Skips]:
        shape = self.feature_shape if part is self.head else self.activation_shape
        return torch.zeros(_TRIAL_STUDIES, *shape), self.made_up_skips(self.head, _TRIAL_STUDIES)

    def _require_a_gradient(self, scans: Tensor) -> None:
        with (
            blamed(self.choice, "the model fails on a batch", "Fix its `forward`."),
            KeyedDraws("any gradient"),
            torch.enable_grad(),
        ):
            forward = nn.Sequential(layers_of(self.uncut()))
            logits = forward(scans.clone(memory_format=torch.contiguous_format))
        if not logits.requires_grad and any(part.trained for part in self.parts):
            fix = "Compute the logits without `detach()` or `torch.no_grad()`."
            raise fault(self.choice, f"no gradient reaches any weight. {fix}")

    def why_zeros_matter(self) -> str | None:
        """Returns what rules the sparse formats out, if anything does."""
        with blamed(self.choice, "the bottom fails in a step", "Fix its `forward`."):
            return why_zeros_matter(self.bottom, self.made_up_scans(_TRIAL_STUDIES))

    def _choose_format(self) -> CutFormat:
        """It follows from the code, so all parties choose alike. The fingerprint shows if not."""
        asked = self.choice.cut or ("float32" if self.choice.build == STAND_IN else "sparse")
        if self.choice.cut_kib and not self.choice.cut:
            room = (self.choice.cut_kib << 10) - 4 * math.prod(self.feature_shape)
            formats: list[CutFormat] = [asked, "float32", "bfloat16", "int8"]
            asked = next(formats_within(room, self.payload, *formats))
        if not asked.startswith("sparse"):
            return asked
        if (reason := self.why_zeros_matter()) and self.choice.cut:
            raise BadInputError(
                f'`network.cut` cannot be "{asked}": the bottom may need the gradient of '
                f"activations that are zero, because {reason}. End the bottom with a ReLU, or with "
                "a ReLU and pooling by the maximum, or remove the key."
            )
        return "float32" if reason else asked

    def _try(self, part: Part, inputs: Tensor, source: str) -> tuple[Tensor, list[int]]:
        """Returns the output, and the size of each block of memory that autograd kept for it."""
        try:
            tried = self._try_as_it_lies(part, inputs, source)
            with blamed(self.choice, f"the {part.name} cannot score", "Fix its `forward`."):
                part.infer(part.initial, inputs.clone(), self.made_up_skips(part, len(inputs)))
            return tried
        except BadInputError as error:
            if is_passing(error):  # a shortage must not choose the layout, and so the bits
                raise
        part.takes_channels_last = False
        return self._try_as_it_lies(part, inputs, source)

    def _try_as_it_lies(self, part: Part, inputs: Tensor, source: str) -> tuple[Tensor, list[int]]:
        kept: dict[int, int] = {}

        def keep(tensor: Tensor) -> Tensor:
            kept[tensor.untyped_storage().data_ptr()] = tensor.untyped_storage().nbytes()
            return tensor.detach()

        shape = _spelt(inputs.shape[1:])
        problem = f"the {part.name} cannot take {source}, which is {shape} for each study"
        fix = f"Make {source} and the {part.name}'s layers agree: see docs/how-to/networks.md."
        part.keys_draws = part.copies_input = not part.trusts_its_trial
        given = inputs.clone()
        skips = self.made_up_skips(part, len(inputs))
        with (
            blamed(self.choice, problem, fix),
            torch.autograd.graph.saved_tensors_hooks(keep, lambda tensor: tensor),
            KeyedDraws() as chance,
        ):
            forward = part.train(part.initial, given, skips=skips)
        output = forward.output
        part.keys_draws |= chance.has_drawn
        part.note_statistics_left(forward, inputs, skips)
        # A write through `data` leaves the version as it was.
        part.copies_input |= given._version > 0 or not given.equal(inputs)
        is_batch = isinstance(output, Tensor) and output.dim() > 1 and len(output) == len(inputs)
        if not is_batch or output.dtype != torch.float32:
            raise fault(
                self.choice,
                f"the {part.name}'s output is not one float32 tensor with a row for each study. "
                "Return one whose first dimension is the batch.",
            )
        for counted in (inputs if part.copies_input else given, *part.initial.values()):
            kept.pop(counted.untyped_storage().data_ptr(), None)
        return output.detach(), list(kept.values())


def _names_in(model: nn.Module, parts: nn.Module) -> dict[str, str]:
    """Returns the model's own name for each layer and tensor of the parts that it has."""
    own, theirs = ([*e.named_modules(), *tensors_of(e).items()] for e in (model, parts))
    names = {id(each): name for name, each in own}
    return {name: names[id(each)] for name, each in theirs if id(each) in names}


def _inner_bytes(kept: list[int]) -> int:
    """Beside what autograd keeps, a layer's backward pass holds a gradient in and one out."""
    return math.ceil((sum(kept) + 2 * max(kept, default=0)) / _TRIAL_STUDIES)


def network_of(job: Job, findings: int | None = None) -> BuiltNetwork:
    """Raises `BadInputError` if the network cannot be built, or its parts do not fit together."""
    findings = findings or len(job.data.findings)
    choice = msgspec.msgpack.encode(job.network)
    assumed = _findings_of_one_model(job, findings) if job.network.one_model else _MADE_UP_FINDINGS
    network = _built(
        type(job.network), choice, job.seed, findings or assumed, job.versions.arithmetic
    )
    if not findings and not (isinstance(network.task, Findings) and len(network.input_shape) == 3):
        raise fault(
            job.network,
            "synthetic and MedMNIST studies are 2D images with yes-or-no findings, which do not "
            "suit this network. Give the job `data.findings` and `[scans]`: see "
            "docs/how-to/tasks.md.",
        )
    if not network.fits(findings := findings or network.findings):
        wanted = _spelt(network.task.logit_shape(findings, network.input_shape))
        raise fault(
            job.network,
            f"the head gives {_spelt(network.logit_shape)} values for each study, but its task "
            f"needs {wanted}. Give its last layer `setting.findings` outputs.",
        )
    return network


def _findings_of_one_model(job: Job, in_the_studies: int) -> int:
    """Returns the number of findings as the servers know it, which have the head but no studies."""
    if not job.data.npz:
        return len(job.data.findings) or SYNTHETIC_FINDINGS
    if in_the_studies not in (0, job.data.npz_findings):
        raise BadInputError(
            f"{job.data.npz}: with `network.one_model`, the trunk servers must know how many "
            f"findings `data.npz` has. Write `npz_findings = {in_the_studies}` under `[data]`."
        )
    return job.data.npz_findings


@functools.lru_cache(maxsize=4)
def _built(
    kind: type[NetworkChoice], choice: bytes, seed: int, findings: int, arithmetic: int
) -> BuiltNetwork:
    decoded = msgspec.msgpack.decode(choice, type=kind)
    return BuiltNetwork(decoded, seed, findings, arithmetic)


def fault(choice: NetworkChoice, problem_and_fix: str) -> BadInputError:
    return BadInputError(f"`network.build` ({choice.build}): {problem_and_fix}")


@contextlib.contextmanager
def blamed(choice: NetworkChoice, problem: str, fix: str) -> Iterator[None]:
    """Whatever the user's code raises is the user's to fix."""
    try:
        yield
    except BadInputError:
        raise
    except Exception as error:
        cause = f"{type(error).__name__}: {str(error).rstrip('.')}"
        if isinstance(error, FileNotFoundError):
            fix = "Put that file beside the code, and find it from `Path(__file__).parent`."
        raise fault(choice, f"{problem} ({cause}). {fix}") from error


def as_received(output: Tensor) -> Tensor:
    return from_wire(to_wire(output), tuple(output.shape[1:])).requires_grad_()


def _spelt(shape: tuple[int, ...]) -> str:
    return "×".join(map(str, shape))
