"""Tries a user's network before it is trained, so that what would spoil a run is found in seconds.

Building it has shown that its parts fit together. This shows that they are pure functions, as
replay needs, that its loss and optimisers work, and that its bottom does not hand on the scans.
"""

import functools
import logging
import random
from collections.abc import Callable, Mapping
from itertools import chain
from typing import Any

import numpy as np
import torch
from msgspec.structs import replace
from torch import Tensor, nn
from torch.utils._pytree import tree_leaves

from splitledger.config.idle_keys import refuse_idle_training
from splitledger.config.job import Job
from splitledger.config.network import STAND_IN, NetworkChoice, left_wide
from splitledger.config.versions import FOURTH, SECOND
from splitledger.learning import draws, optimisers
from splitledger.learning.network.agreement import agreement_checks, require_agreement
from splitledger.learning.network.building import (
    BuiltNetwork,
    as_defined,
    as_received,
    blamed,
    build_network,
    fault,
    network_of,
)
from splitledger.learning.network.check_as_run import checks_as_run
from splitledger.learning.network.check_bfloat16 import check_bfloat16
from splitledger.learning.network.check_task import check_outputs, check_task
from splitledger.learning.network.left_out import check_left_out
from splitledger.learning.network.own_files import files_read, how_to_list
from splitledger.learning.network.parts import Part
from splitledger.learning.network.remembering import kept_by_loss
from splitledger.learning.network.shared_draws import require_no_shared_draw
from splitledger.learning.network.sizes import require_same_calls
from splitledger.learning.network.stateless import kept_by_forward
from splitledger.learning.network.traits import traits_of
from splitledger.learning.studies import Floats
from splitledger.learning.tensors import Tensors, decode, encode
from splitledger.protocol.entries import TRUNK

log = logging.getLogger(__name__)

_PURE = (
    "Draw random numbers from torch's default generator, not from NumPy, `random` or the clock, "
    "and let `forward` change nothing."
)
_SCANS_COMPARED = 16
_PIXELS_FOLLOWED = 64
_STUDIES = 4

Check = Callable[[], object]


def check_network(job: Job, findings: int | None = None, node: str = "") -> None:
    """Raises `BadInputError`, which names the fix. `findings` is made up if not known.

    If `node` is a hospital, its own last batch is tried, and otherwise the shortest of any.
    """
    for check in checks_of(job, findings, node):
        check()


def checks_of(job: Job, findings: int | None = None, node: str = "") -> list[Check]:
    """Builds the network, and returns the pieces of `check_network`.

    No piece needs another to have run, so each may have a process of its own. Only the first that
    fails is sure to name the right cause.
    """
    network = network_of(job, findings)
    if job.privacy.label_epsilon is not None:
        network.task.protection(job.privacy.label_epsilon)
    if job.network.build == STAND_IN:
        return []  # the tests have checked it, and a node should start quickly
    _check_files(job.network)
    refuse_idle_training(job, traits_of(job, findings))
    # The user's code is what is tried, and projections would only hide its faults.
    job = replace(job, network=left_wide(job.network))
    network, fewest = network_of(job, findings), _last_batch(job, node)
    secret_bottom = functools.cache(functools.partial(network.secret_bottom, b"made up"))

    @functools.cache
    def values_after(parts: int) -> Tensor:
        """Returns what so many parts make of some scans, as the next part would receive it."""
        if not parts:
            return network.made_up_scans(_STUDIES)
        part, inputs = network.parts[parts - 1], values_after(parts - 1).detach().clone()
        skips = network.made_up_skips(part, _STUDIES)
        fix = "A part gets only the output of the one before, and no tensor that is in a global."
        with blamed(network.choice, f"the {part.name} fails on a batch of {_STUDIES}", fix):
            return as_received(part.train(part.initial, inputs, "check", skips=skips).output)

    def given(parts: int, check: Callable[..., object], *first: object) -> Check:
        return lambda: check(*first, values_after(parts))

    checks: list[Check] = [lambda: _check_initial_weights(network, secret_bottom())]
    for place, part in enumerate(network.parts):
        checks.append(given(place, _check_short_batch, network, part, fewest))
        checks.append(given(place, _check_pure, network, part))
    for part in network.in_rounds if job.network.one_model else network.parts:
        checks.append(functools.partial(check_optimiser, network, part))
    checks += [
        functools.partial(_check_scores_one_study, network),
        functools.partial(_check_keeps_nothing, network),
    ]
    of_logits = functools.partial(given, len(network.parts))
    checks += [functools.partial(check_outputs, network), of_logits(_check_loss, network)]
    if node != TRUNK or job.numerics.trunk != "portable":  # or every hospital will try the same
        checks += agreement_checks(network, fewest, job.batch_size)
    if not job.has_common_bottom:
        checks.append(lambda: require_no_shared_draw(network, secret_bottom()))
    if (
        node == TRUNK
        and job.numerics.trunk == "bfloat16"
        and network.arithmetic > FOURTH.arithmetic
    ):
        sizes = sorted({fewest, job.batch_size})
        checks += [functools.partial(check_bfloat16, network, studies) for studies in sizes]
    if node != TRUNK:  # a server should start quickly, and every hospital will try this
        checks.append(functools.partial(_check_every_size, network, fewest, job.batch_size))
        if job.network.cut_after:
            checks.append(functools.partial(check_left_out, job, network))
        if job.versions.arithmetic > SECOND.arithmetic:  # a stored job must still resume
            checks += checks_as_run(network)
    checks.append(of_logits(check_task, job, network))
    if job.data.findings and network.task.label_kind != "mask":
        checks.append(of_logits(_check_missing_labels, network))
    return [*checks, functools.partial(_check_scans_stay, network)]


def own_checks(job: Job, findings: int | None, node: str) -> list[Check]:
    """Returns what a node has left to check, once its machine has passed the checks of no node."""
    if (studies := _last_batch(job, node)) in (_last_batch(job, ""), job.batch_size):
        return []
    return [functools.partial(check_last_batch, network_of(job, findings), node, studies)]


def _last_batch(job: Job, node: str) -> int:
    """Returns the size of a hospital's last batch, or for another node the shortest of any."""
    if job.data.findings:  # only a hospital knows how many it has: see `check_last_batch`
        return min(job.batch_size, _STUDIES)
    sites = [node] if node in job.hospitals else job.hospitals
    return min(job.batch_studies(name, job.batches_of(name) - 1) for name in sites)


def check_last_batch(network: BuiltNetwork, hospital: str, studies: int) -> None:
    """For a hospital whose own studies leave so many over for its last batch."""
    problem = (
        f"it cannot train on a batch of {studies}, which is the size of {hospital}'s last batch"
    )
    fix = "Use GroupNorm instead of BatchNorm, or have that hospital hold out one more study."
    values = network.made_up_scans(studies)
    with blamed(network.choice, problem, fix), torch.no_grad():
        for part in network.parts:
            skips = network.made_up_skips(part, studies)
            values = as_received(part.train(part.initial, values, skips=skips).output)
        if network.choice.build != STAND_IN:
            require_agreement(network.left_wide(), studies)
        if network.choice.cut_after and studies == 1:  # which `check_network` may have left out
            whole, sizes = as_defined(network.choice, network.setting), [network.packing.views]
            require_same_calls(whole, network.choice.cut_after, sizes, training=True)


def _check_files(choice: NetworkChoice) -> None:
    if unlisted := [name for name in files_read(choice) if name not in choice.files]:
        raise fault(choice, how_to_list(choice, unlisted))


def _check_initial_weights(network: BuiltNetwork, secret_bottom: Part) -> None:
    again = BuiltNetwork(network.choice, network.seed, network.setting.findings, network.arithmetic)
    for first, second in zip(network.parts, again.parts, strict=True):
        if encode(first.initial) != encode(second.initial):
            problem = f"the {first.name}'s initial weights differ from one call to the next."
            raise fault(network.choice, f"{problem} {_PURE}")
    if encode(secret_bottom.initial) == encode(network.bottom.initial):
        log.warning(
            "The bottom starts from weights that the trunk servers know too, so they could "
            "reconstruct the scans from its activations."
        )


def _check_short_batch(network: BuiltNetwork, part: Part, studies: int, inputs: Tensor) -> None:
    inputs = inputs[torch.arange(studies) % len(inputs)]
    problem = (
        f"the {part.name} cannot train on a batch of {len(inputs)}, which is the size of a site's "
        "last batch"
    )
    with blamed(network.choice, problem, "Use GroupNorm there, or change `studies` by one."):
        skips = network.made_up_skips(part, len(inputs))
        part.train(part.initial, inputs.detach().clone(), skips=skips)


def _check_pure(network: BuiltNetwork, part: Part, inputs: Tensor) -> None:
    skips = network.made_up_skips(part, len(inputs))

    def results(scale: float) -> Tensors:
        given = (inputs.detach() * scale).requires_grad_(part.name != "bottom")
        forward = part.train(part.initial, given, "check", skips=skips)
        wanted = {"inputs": given} if given.requires_grad else {}
        gradients = forward.gradients(forward.output, forward.output.detach(), None, **wanted)
        scored = part.infer(part.initial, inputs.detach() * scale, skips)
        return gradients | {"output": forward.output, "scored": scored}

    def surroundings() -> object:
        buffers = {name: b.tolist() for name, b in part.own_module().named_buffers()}
        generators = random.getstate(), repr(np.random.get_state()), torch.get_rng_state().tolist()
        return generators, encode(part.initial), buffers

    before = surroundings()
    with blamed(network.choice, f"the {part.name} fails in a step", "Fix its `forward`."):
        first, _, second = results(1), results(0.5), results(1)
    if encode(first) != encode(second) or surroundings() != before:
        problem = f"the {part.name} is not deterministic, so a run could not be replayed."
        statistics = "Of running statistics, only those of torch's own norm layers are supported."
        raise fault(network.choice, f"{problem} {_PURE} {statistics}")


def _check_scores_one_study(network: BuiltNetwork) -> None:
    """As `predict` does for one file, and a hospital for a last batch of held-out studies."""
    values = network.made_up_scans(1)
    shapes = network.activation_shape, network.feature_shape, network.logit_shape
    fix = "Keep the batch's dimension: write `flatten(1)` in place of `squeeze()`, for example."
    for part, shape in zip(network.parts, shapes, strict=True):
        with blamed(network.choice, f"the {part.name} cannot score a batch of one study", fix):
            values = part.infer(part.initial, values, network.made_up_skips(part, 1))
        if values.shape != (1, *shape):
            given, wanted = ("×".join(map(str, each)) or 1 for each in (values.shape, (1, *shape)))
            problem = f"the {part.name} gives {given} values for a batch of one study"
            raise fault(network.choice, f"{problem}, and not {wanted}. {fix}")
        values = as_received(values).detach()


def _check_keeps_nothing(network: BuiltNetwork) -> None:
    with blamed(network.choice, "the model fails on a batch", "Fix its `forward`."):
        kept = kept_by_forward(network.uncut, network.made_up_scans(2))
    if kept:
        raise fault(
            network.choice,
            f"`forward` changes {kept}, which would not be saved with a step. Let `forward` change "
            "nothing. Of running statistics, only those of torch's own norm layers are supported.",
        )


def _check_every_size(network: BuiltNetwork, fewest: int, batch_size: int) -> None:
    """A batch of one study, on which BatchNorm may fail, is trained only if it is a last batch."""
    if cut_after := network.choice.cut_after:
        whole, views = as_defined(network.choice, network.setting), network.packing.views
        sizes = range(views, views * batch_size + 1, views)
        with blamed(network.choice, "the model fails on a batch", "Fix its `forward`."):
            require_same_calls(whole, cut_after, {views * fewest, *sizes[1:]}, training=True)
            require_same_calls(whole, cut_after, sizes, training=False)


def check_optimiser(network: BuiltNetwork, part: Part) -> None:
    if not part.trained or part.name not in network.optimisers:
        return

    last: list[torch.optim.Optimizer] = []

    def factory(weights: list[nn.Parameter]) -> torch.optim.Optimizer:
        last[:] = [network.optimisers[part.name](weights)]
        return last[0]

    def gradients(step: int) -> Tensors:
        return {name: part.initial[name] + step + 1 for name in part.trained}

    def two_steps() -> Tensors:
        state = encode(part.initial)
        for step in range(2):
            tensors = decode(state)
            optimisers.step_with(factory, tensors, gradients(step), 1, part.attributes)
            state = encode(tensors)
        return decode(state)

    fix = (
        "Give a function that returns an optimiser that needs no closure and keeps only tensors, "
        "such as `lambda weights: torch.optim.AdamW(weights, lr=0.001)`."
    )
    ours = _check_repeats(network, f"the {part.name}'s optimiser", fix, two_steps)
    # A node makes the optimiser afresh for each step. Here it is made once, as in plain PyTorch.
    with blamed(network.choice, f"the {part.name}'s optimiser cannot be saved with a step", fix):
        afresh = _left_in(last[0])
        plain = build_network(network.choice, network.setting)
        own = dict(nn.ModuleDict(plain.parts).named_parameters())
        weights = {name: own[name] for name in part.trained}
        if -1 in chain(*(groups := _groups(factory([*weights.values()]), weights))):
            raise ValueError("it has other weights than it was given")
        optimiser = plain.optimisers[part.name]([*weights.values()])
        if _groups(optimiser, weights) != groups:
            raise ValueError(
                "it tells its weights apart by comparing them with the model's, but it is given "
                "copies. Tell them apart by their shapes, or by an attribute that you set on them"
            )
        for step in range(2):
            optimisers.step_once(optimiser, weights, gradients(step))
        for (number, name), values in _left_in(optimiser).items():  # which may count much later
            others = afresh.get((number, name), [])
            if len(values) != len(others) or not all(map(_is_close, values, others)):
                raise ValueError(f"it keeps `{name}`, which is no tensor of its state")
        for name, weight in weights.items():
            if not torch.allclose(weight, ours[name], atol=1e-7, equal_nan=True):
                raise ValueError("it keeps something outside its `state` and its `param_groups`")


def _groups(optimiser: torch.optim.Optimizer, given: Mapping[str, Tensor]) -> list[list[int]]:
    """The place of each of its weights among those that it was given, or -1."""
    places = {id(weight): place for place, weight in enumerate(given.values())}
    groups = (group["params"] for group in optimiser.param_groups)
    return [sorted(places.get(id(each), -1) for each in group) for group in groups]


def _left_in(optimiser: torch.optim.Optimizer) -> dict[tuple[int, str], list[Tensor]]:
    """Its numbers and tensors, but for each weight's own, by their places and names."""
    attributes = {k: v for k, v in vars(optimiser).items() if k not in ("state", "param_groups")}
    places: list[Any] = [attributes, optimiser.state, *optimiser.param_groups]
    return {
        (number, name): [
            torch.as_tensor(each)
            for each in tree_leaves(value)
            if isinstance(each, int | float | Tensor) and not isinstance(each, bool | nn.Parameter)
        ]
        for number, place in enumerate(places)
        for name, value in place.items()
        if isinstance(name, str)
    }


def _is_close(one: Tensor, other: Tensor) -> bool:
    is_alike = (one.shape, one.dtype) == (other.shape, other.dtype)
    return is_alike and torch.allclose(one, other, atol=1e-7, equal_nan=True)


def _check_loss(network: BuiltNetwork, logits: Tensor) -> None:
    labels = torch.tensor(draws.uniform((len(logits), *network.label_shape), "labels")).round()

    def loss() -> Tensors:
        value = network.ending.bare_loss(logits, labels)
        return {"loss": value, "gradient": torch.autograd.grad(value, logits)[0]}

    fix = (
        f"The loss must return one number from logits {[*logits.shape]} and labels "
        f"{[*labels.shape]}, and cannot read what `forward` has left in the model."
    )
    _check_repeats(network, "the loss", fix, loss)
    is_new = network.arithmetic > SECOND.arithmetic  # a stored job must still resume
    if is_new and (kept := kept_by_loss(network.ending.bare_loss, logits, labels)):
        raise fault(
            network.choice,
            f"the loss changes `{kept}` from call to call, which would not be saved with a step. "
            "Let the loss count and add up nothing. To change it after a warm-up, train a second "
            "job with `[start]`.",
        )
    # A sum may begin as `torch.tensor(0.0, requires_grad=True)`, which is new at each call.
    first, second = (_leaves(network.loss(logits, labels)) for _ in range(2))
    if {*map(id, first)} & {*map(id, second)} - {id(logits)}:
        raise fault(
            network.choice,
            "the loss uses weights, but it is differentiated only by the logits, so it would train "
            "none of them. Move its own weights into the head, or freeze them with "
            "`requires_grad_(False)`. To penalise the model's, use an optimiser's `weight_decay`.",
        )


def _leaves(value: Tensor) -> list[Tensor]:
    """All that `backward` would give a gradient."""
    nodes, waiting = set[Any](), [value.grad_fn]
    while waiting:
        if (node := waiting.pop()) and node not in nodes:
            nodes.add(node)
            waiting += (earlier for earlier, _ in node.next_functions)
    return [node.variable for node in nodes if hasattr(node, "variable")]


def _check_missing_labels(network: BuiltNetwork, logits: Tensor) -> None:
    """Only a warning, since an alliance may have every label. Each hospital tries its own."""
    labels = np.zeros((len(logits), *network.label_shape), np.float32)
    labels[0, 0] = np.nan
    if not loss_takes(network, labels):
        log.warning(
            "The loss cannot take a missing label, which is NaN, so a hospital with one empty cell "
            "in its labels will not start. Remove `loss`, or make it skip NaN labels: see "
            "docs/how-to/tasks.md."
        )


def loss_takes(network: BuiltNetwork, labels: Floats) -> bool:
    """Whether it stays finite, and takes no NaN for a label, as `argmax` and `== 1` would."""
    logits = torch.full((len(labels), *network.logit_shape), 0.5, requires_grad=True)

    def gradient(given: Tensor) -> Tensor | None:
        try:
            value = network.loss(logits, given)
            found = torch.autograd.grad(value, logits)[0]
        except Exception:
            return None
        return found if (value + found).isfinite().all() else None

    if (found := gradient(torch.tensor(labels))) is None:
        return False
    if found.shape != labels.shape or not found[torch.tensor(labels).isnan()].any():
        return True
    filled = (gradient(torch.tensor(labels).nan_to_num(label)) for label in (0, 1))
    return not any(each is not None and each.equal(found) for each in filled)


def _check_repeats(
    network: BuiltNetwork, what: str, fix: str, work: Callable[[], Tensors]
) -> Tensors:
    with blamed(network.choice, f"{what} fails", fix):
        first, second = encode(work()), encode(work())
    if first != second:
        raise fault(
            network.choice, f"{what} is not deterministic. It must not draw random numbers."
        )
    return decode(first)


def _check_scans_stay(network: BuiltNetwork) -> None:
    """Follows some pixels through many scans, and looks for an activation that moves as each does.

    That finds a pixel wherever it was put and however it was scaled. It guards against mistakes:
    code that means to hide the scans in its output can, which is why a site approves the code.
    """
    scans = network.made_up_scans(_SCANS_COMPARED) + 0.5  # positive, so a ReLU hides nothing
    followed = draws.permutation(scans[0].numel(), "followed pixels")[:_PIXELS_FOLLOWED]
    pixels = _movements(scans)[:, followed]
    bottom = network.bottom
    with torch.no_grad():
        trained = bottom.train(bottom.initial, scans.clone()).output
    for output in (trained, bottom.infer(bottom.initial, scans)):
        pieces = torch.split(_movements(output), 1 << 14, dim=1)
        likeness = torch.stack([(pixels.T @ piece).abs_().amax(1) for piece in pieces]).amax(0)
        if (likeness > 0.999).sum() > len(followed) / 10:
            raise fault(
                network.choice,
                "the bottom passes pixels on unchanged, or only moved and scaled, so the scans "
                "would leave the hospital. Move a convolution over several pixels into the bottom.",
            )


def _movements(batch: Tensor) -> Tensor:
    """A column for each value, such that the product of two columns is their correlation."""
    values = batch.flatten(1)
    return torch.nn.functional.normalize(values - values.mean(0), dim=0, eps=1e-30)
