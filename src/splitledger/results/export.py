"""Joins a hospital's part of a snapshot and the trunk's into one model, in either of two forms.

A `torch.export` program holds its operations as well as its weights, so neither this package nor
the network's own code is needed to load it. Not every network can be made one, but any can be
written as weights, for `splitledger.load_model` and its own code. Each form is read back and
compared with the model before it is handed out.

The trained model is the three parts: the bottom of the hospital's secret build, and the trunk and
the head of the public one. A whole model that is given their tensors may still differ from them.
"""

import contextlib
import dataclasses
import io
import json
import logging
import re
from collections.abc import Callable, Collection, Iterator
from types import FunctionType, ModuleType
from typing import Any, cast

import msgspec
import safetensors.torch
import torch
from torch import Tensor, nn

from splitledger.config.job import Job
from splitledger.config.network import STAND_IN, NetworkChoice
from splitledger.errors import BadInputError
from splitledger.learning.network.building import BuiltNetwork, as_cut, blamed, network_of
from splitledger.learning.network.cutting import InParts
from splitledger.learning.network.definition import SplitNetwork
from splitledger.learning.network.joined import (
    EXPORTED_OFFSETS,
    GIVES_LOGITS,
    HOOKS,
    IN_TURN,
    NARROWING,
    OFFSETS,
    fill,
    joined,
    restored,
    withholding,
)
from splitledger.learning.network.one_model import as_one_model
from splitledger.learning.network.recording import tensors_in
from splitledger.learning.network.torch_draws import DrawsInAnyLayout
from splitledger.learning.network.user_code import folder_of, load_function, sources
from splitledger.learning.network.views import LOGITS
from splitledger.learning.offsets import shifted
from splitledger.learning.packing import Packing
from splitledger.learning.tasks.regression import Regression
from splitledger.learning.tensors import Tensors, decode, tensors_of
from splitledger.learning.trunk import Trunk
from splitledger.results.as_predicted import compare_with_predict, inexact_norms
from splitledger.results.exported import task_in_words
from splitledger.results.model import OwnModel

_MOST_TRIED = 513  # studies in a batch. PyTorch's own limits on a tensor's size lie far above.
WAY_OUT = "`export --out NAME.safetensors` writes its weights instead: see docs/how-to/results.md."


class UnexportableError(BadInputError):
    """The network cannot be made a `torch.export` program."""


def export_warning(job: Job) -> str | None:
    """Tries the untrained network, so that nobody learns of it only after training."""
    if job.network.build == STAND_IN:
        return None
    network = network_of(job)
    try:
        _program(_of_the_parts(network, _untrained(network, b"made up")), job, network, {})
    except UnexportableError as error:
        return f"{error} It can be trained and used with `predict` all the same, and {WAY_OUT}"
    return None


def as_program(model: OwnModel, trunk_part: bytes, as_logits: bool = False) -> bytes:
    about = described(model, as_logits)
    in_turn = inexact_norms(model, weights := _weights(model, trunk_part))
    whole = _of_the_parts(model.network, *_trained(model, weights), in_turn)
    program = _program(withholding(whole, about), model.job, model.network, about)
    compare_with_predict(whole, model, weights)  # only now, as a layer may keep what it has made
    return program


def as_weights(model: OwnModel, trunk_part: bytes, as_logits: bool = False) -> bytes:
    """Of a model that was given whole, they are its `state_dict`, unless its cut was narrowed."""
    choice, weights = model.job.network, _weights(model, trunk_part)
    (trained, offsets), in_turn = _trained(model, weights), inexact_norms(model, weights)
    tensors = _tensors(model, trained, offsets)
    whole = _of_the_parts(model.network, trained, offsets, in_turn)
    compare_with_predict(whole, model, weights)
    recipe = {"build": choice.build, "options": choice.options, "seed": model.job.seed}
    if any(model.network.narrowing):
        recipe |= {NARROWING: model.network.narrowing, "cut_after": choice.cut_after}
        recipe[HOOKS] = model.network.following.weights
    if in_turn:
        recipe[IN_TURN] = in_turn
        logging.getLogger(__name__).warning(
            "Warning: an earlier release trained this model's GroupNorm with inexact sums. Load it "
            "with `splitledger.load_model`, which makes the same sums, and not as a `state_dict`."
        )
    if (outputs := model.network.ending.in_scoring).kind != "logits":
        recipe["head_gives"] = outputs
    if model.network.of_a_view != LOGITS:
        recipe["view_gives"] = model.network.of_a_view
    about = msgspec.json.encode(described(model, as_logits) | recipe).decode()
    fix = (
        "Export it as `model.pt2`, or keep whatever it draws at random in a parameter or a "
        "persistent buffer."
    )
    # Whoever loads a `state_dict` without splitledger builds the model with other random numbers.
    seeds = [model.job.seed, *[model.job.seed ^ 1] * _is_a_state_dict(model, trained)]
    with blamed(choice, "its tensors alone do not give the trained model", fix):
        build = cast(Callable[..., SplitNetwork], load_function(choice))
        for seed in seeds:
            again = restored(build, json.loads(about) | {"seed": seed}, tensors)
            _require_same_logits(again, whole, model.network.made_up_scans(3))
    if (blanks := _blanks(model)) is not None:
        tensors = _tensors(model, *_trained(model, weights, blanks))
    if EXPORTED_OFFSETS in tensors:
        logging.getLogger(__name__).warning(
            "The head does not end with a bias, so the file has the further tensor `%s`, which "
            "must be added to the logits. `splitledger.load_model` does that.",
            EXPORTED_OFFSETS,
        )
    return safetensors.torch.save(tensors, {"about.json": about})


def _weights(model: OwnModel, trunk_part: bytes) -> Tensors:
    """The trunk is as it is served, with its lead: that is what the hospital was scored through."""
    return decode(model.own_part) | decode(Trunk(model.job).served(trunk_part))


def _is_a_state_dict(model: OwnModel, trained: SplitNetwork) -> bool:
    """The model's own tensors would load without its projections, and give wrong answers."""
    return trained.model is not None and not any(model.network.narrowing)


def _tensors(model: OwnModel, trained: SplitNetwork, offsets: Tensor | None) -> Tensors:
    held = tensors_of(nn.ModuleDict(trained.parts))
    if _is_a_state_dict(model, trained):
        common = as_cut(model.job.network, model.network.setting)
        fill(nn.ModuleDict(common.parts), held)  # which are the model's own
        assert common.model is not None
        held = common.model.state_dict()
    if offsets is not None:
        held[EXPORTED_OFFSETS] = offsets
    return {name: each.detach().contiguous().clone() for name, each in held.items()}


def _untrained(network: BuiltNetwork, secret: bytes | None) -> SplitNetwork:
    common = as_cut(network.choice, network.setting, of_a_view=network.of_a_view)
    if secret is None:
        return common
    own = as_cut(network.choice, network.secret_setting(secret))
    return dataclasses.replace(common, bottom=own.bottom)


def _blanks(model: OwnModel) -> Tensor | None:
    """Returns offsets that make an untrained finding NaN, for a model that has no task after it."""
    flags = torch.tensor([each in model.untrained.findings for each in model.findings])
    if not flags.any() or len(flags) != model.network.logit_shape[0]:
        return None
    task, logits = model.network.task, torch.zeros(1, *model.network.logit_shape)
    blanks, wanted = torch.where(flags, torch.nan, 0), task.withhold(task.predict(logits), flags)
    return blanks if task.predict(shifted(logits, blanks)).isnan().equal(wanted.isnan()) else None


def _trained(
    model: OwnModel, weights: Tensors, blanks: Tensor | None = None
) -> tuple[SplitNetwork, Tensor | None]:
    """Returns the network, and the offsets if those must still be added to its logits."""
    network, offsets = _filled(model, weights), weights.get(OFFSETS)
    if blanks is not None:
        offsets = blanks if offsets is None else offsets + blanks
    if offsets is None or not offsets.any():
        return network, None
    # It is sought in a twin, as a layer may merge its weights in `eval`, or keep what it made.
    if (bias := _last_bias(model.network, _filled(model, weights))) is None:
        return network, offsets
    # So the model keeps its own layers, and its `state_dict` its own keys.
    network.parts["head"].get_parameter(bias).detach().add_(offsets)
    return network, None


def _filled(model: OwnModel, weights: Tensors) -> SplitNetwork:
    network = _untrained(model.network, None if model.job.has_common_bottom else model.secret)
    is_one = model.job.network.one_model
    as_trained = as_one_model(network, model.network.findings) if is_one else network
    names = (name for part in model.network.parts for name in part.initial)
    fill(nn.ModuleDict(as_trained.parts), {name: weights[name] for name in names})
    return network


def _last_bias(built: BuiltNetwork, network: SplitNetwork) -> str | None:
    """Names the head's weight that is simply added to the logits, if the head has one.

    Each candidate is moved far both ways, which shows any clamp or activation that follows it.
    """
    scans, given = built.made_up_scans(3), built.ending.in_scoring
    before = _logits(whole := _of_the_parts(built, network), scans)
    outputs, head = before.shape[1], network.parts["head"]
    # Probabilities show only those logits that are not too sure, so they need shorter moves too.
    lengths = (100, -100) if given.kind == "logits" else (100, -100, 30, -30, 3, -3)
    moves = [length * (1 + torch.arange(outputs) / outputs) for length in lengths]

    def shown(logits: Tensor) -> Tensor:
        return logits if given.kind == "logits" else given.logarithms(logits).clamp(min=-60)

    def moves_the_logits(bias: Tensor, by: Tensor) -> bool:
        kept = bias.clone()
        bias.add_(by)
        after = _logits(whole, scans)
        bias.copy_(kept)
        return torch.allclose(shown(after), shown(shifted(before, by)), atol=1e-3)

    def is_pooled_later(bias: str) -> bool:
        """A mean of probabilities follows the bias only where they are alike, as for noise."""
        layer, made = head.get_submodule(bias.rpartition(".")[0]), list[Tensor]()
        with layer.register_forward_hook(lambda _, __, output: made.extend(tensors_in(output))):
            _logits(whole, scans)
        return given.kind != "logits" and sum(map(torch.numel, made)) != before.numel()

    for name, bias in head.named_parameters():
        if bias.shape != (outputs,) or is_pooled_later(name):
            continue
        if all(moves_the_logits(bias.detach(), by) for by in moves):
            return name
    return None


def _of_the_parts(
    built: BuiltNetwork,
    network: SplitNetwork,
    offsets: Tensor | None = None,
    in_turn: Collection[int] = (),
) -> nn.Sequential:
    if network.model is not None:
        network = dataclasses.replace(network, model=InParts(**network.parts))
    return joined(network, built.ending.in_scoring, offsets, in_turn)


def _program(whole: nn.Module, job: Job, network: BuiltNetwork, about: dict[str, Any]) -> bytes:
    file = io.BytesIO()
    try:
        with quietly():
            with _lengths_left_open(whole, network.choice):
                program = torch.export.export(
                    whole,
                    (torch.zeros(2, *network.input_shape),),
                    dynamic_shapes=({0: torch.export.Dim.DYNAMIC},),
                )
            program.example_inputs = None  # which would be pickled
            torch.export.save(program, file, extra_files={"about.json": json.dumps(about)})
            loaded = torch.export.load(io.BytesIO(file.getvalue())).module()
            for studies in sorted(_sizes_to_try(program, job.batch_size)):
                _require_alike(loaded, whole, network.made_up_scans(studies))
    except Exception as error:
        raise UnexportableError(
            f"`network.build` ({network.choice.build}) cannot be exported as a plain PyTorch "
            f"program ({cause_of(error)}). To be exported, `forward` must neither branch on its "
            "values nor depend on the batch's size."
        ) from error
    return file.getvalue()


def cause_of(error: Exception) -> str:
    first_line = str(error).strip().partition("\n")[0]
    return f"{type(error).__name__}: {first_line[:200]}".rstrip(".")


def _sizes_to_try(program: torch.export.ExportedProgram, batch_size: int) -> set[int]:
    """Of a branch on the batch's size it keeps one arm, which it then takes for every batch.

    The numbers in what it has assumed show where another arm may begin. The program itself
    refuses a batch that is beyond its upper bound.
    """
    is_bounded = any(each.upper.is_Integer for each in program.range_constraints.values())
    if not ((assumed := getattr(program, "_guards_code", True)) or is_bounded):
        return {1, 3, batch_size}
    named = (int(number) + more for number in re.findall(r"\d+", str(assumed)) for more in (0, 1))
    return {3, *range(1, batch_size + 1), *(size for size in named if 0 < size <= _MOST_TRIED)}


def _require_alike(copy: nn.Module, original: nn.Module, scans: Tensor) -> None:
    def scored(model: nn.Module) -> Any:
        with torch.no_grad(), torch.random.fork_rng(devices=[]):
            torch.manual_seed(0)  # a network may draw even as it scores
            return model(scans.clone(memory_format=torch.contiguous_format))

    words = f"the copy gives other scores for a batch of {len(scans)}"
    wanted = scored(original)
    allowed = max(1e-4, 1e-5 * float(wanted.nan_to_num().abs().max()))  # a unit may be any
    torch.testing.assert_close(
        scored(copy), wanted, atol=allowed, rtol=0, equal_nan=True, msg=words
    )


def _require_same_logits(copy: nn.Sequential, original: nn.Sequential, scans: Tensor) -> None:
    """Predictions would hide a difference wherever they are sure."""
    wanted = _logits(original, scans)
    if not (_logits(copy, scans) - wanted).norm() <= 1e-4 * wanted.norm() + 1e-6:
        raise ValueError("the copy gives other logits")


def _logits(model: nn.Sequential, scans: Tensor) -> Any:
    with torch.no_grad(), DrawsInAnyLayout("export"):
        return model[:-1](scans.clone(memory_format=torch.contiguous_format))


@contextlib.contextmanager
def _lengths_left_open(model: nn.Module, choice: NetworkChoice) -> Iterator[None]:
    """Python's `len` must give a plain number, which would fix the size of the program's batch.

    So meanwhile the Python modules of the layers and their helpers get one that asks for the shape.
    """

    def length(sized: Any) -> Any:
        return sized.shape[0] if isinstance(sized, Tensor) else len(sized)

    own = {str(path) for _, path in sources(choice)}
    own |= {str(folder_of(choice) / name) for name in choice.files}
    kinds = {kind for layer in model.modules() for kind in type(layer).__mro__}
    theirs = (kind for kind in kinds if not kind.__module__.startswith(("torch.", "splitledger.")))
    waiting = [_globals_of(vars(kind).get("forward")) for kind in theirs]
    with contextlib.ExitStack() as stack:
        while waiting:
            if (names := waiting.pop()) and "len" not in names:
                named = map(_globals_of, [*names.values()])
                waiting += [each for each in named if each.get("__file__") in own]
                names["len"] = length
                stack.callback(names.pop, "len")
        yield


def _globals_of(thing: object) -> dict[str, Any]:
    if isinstance(thing, ModuleType):
        return vars(thing)
    if isinstance(thing, type):
        methods = (getattr(each, "__func__", each) for each in vars(thing).values())
        thing = next((each for each in methods if isinstance(each, FunctionType)), None)
    return thing.__globals__ if isinstance(thing, FunctionType) else {}


@contextlib.contextmanager
def quietly() -> Iterator[None]:
    """When it fails, `torch.export` prints pages of the graph that it had so far."""
    before = logging.root.manager.disable
    logging.disable(logging.CRITICAL)
    try:
        with contextlib.redirect_stderr(io.StringIO()), contextlib.redirect_stdout(io.StringIO()):
            yield
    finally:
        logging.disable(before)


def _packing_in_words(packing: Packing) -> dict[str, object]:
    if packing.is_plain:
        return {}
    return {
        "packing": msgspec.to_builtins(packing),
        "packed_as": "each view's channels, and then one channel whose first values are a flag for "
        "each view and the variables. `splitledger.read_scans` makes it: see docs/how-to/views.md.",
    }


def output_of(model: OwnModel, as_logits: bool) -> str:
    """Returns in words what an export gives for each scan."""
    task = model.network.task
    if not as_logits:
        return task.prediction
    if isinstance(task, Regression):
        raise BadInputError(f"This model gives {task.prediction}, and no logits. Omit `--logits`.")
    return f"the logits behind {task.prediction}"


def described(model: OwnModel, as_logits: bool = False) -> dict[str, object]:
    """Returns what goes into `about.json`."""
    return {
        **model.origin,
        "findings": model.findings,
        **({"untrained": untrained} if (untrained := model.untrained.findings) else {}),
        "input_shape": model.network.input_shape,
        "input": "float32, scans × input_shape; black is -2 and white 2; resized bilinearly with "
        "antialiasing. If it was trained from a Dataset, scaled as that was.",
        **_packing_in_words(model.network.packing),
        "reading": msgspec.to_builtins(model.reading),
        "takes_grey": model.untrained.takes_grey,
        **task_in_words(model.network.task),
        "output": f"for each scan, {output_of(model, as_logits)}",
        **({GIVES_LOGITS: True} if as_logits else {}),
        "scan_noise": model.job.privacy.scan_noise,
    }
