"""Refuses a job that would start from an earlier run's weights, but with other constants.

A snapshot holds parameters and running statistics. Whatever else a network has, such as a random
projection or a frozen norm's buffers, comes from its build. So it follows the job's seed, the
choice of a common start and the file of pretrained weights, and the trained weights fit no other.
All that a build draws comes from one stream, so an edit that draws more or less changes it too.
"""

import contextlib
import functools
import logging
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

import numpy as np
import torch
from msgspec.structs import replace
from torch import Tensor, nn
from torch.nn.modules.batchnorm import _NormBase
from torch.utils._pytree import tree_leaves

from splitledger.config.job import Job
from splitledger.errors import BadInputError, is_passing
from splitledger.learning import draws
from splitledger.learning.network.building import (
    as_defined,
    as_received,
    build_network,
    narrow_start,
    network_of,
)
from splitledger.learning.network.definition import Setting
from splitledger.learning.network.parts import Part
from splitledger.learning.network.user_code import code_digest, own_modules
from splitledger.learning.tasks.regression import Regression
from splitledger.learning.tensors import encode
from splitledger.protocol.steps import digest

_Found = TypeVar("_Found")
_Constants = set[tuple[tuple[int, ...], bytes]]


def require_same_constants(job: Job, earlier: Job, job_file: Path) -> None:
    """It builds this job's code with each of the earlier job's settings in turn."""
    if job.network.one_model != earlier.network.one_model:
        raise BadInputError(
            f"{job_file}: `network.one_model` differs from that of `start.run`, so the head's "
            "weights would have to pass between the hospitals and the servers. Set the key as it "
            "was in that run."
        )
    _require_same_narrowing(job, earlier, job_file)
    others = {
        "seed": replace(job, seed=earlier.seed),
        "privacy.common_start": replace(
            job, privacy=replace(job.privacy, common_start=earlier.privacy.common_start)
        ),
    }
    keys = [key for key, other in others.items() if other != job and _differ(job, other)]
    if _weights_of(job) != _weights_of(earlier) and (job.network.one_model or _has_buffers(job)):
        keys.append("network.weights")
    kind = "its frozen bottom" if job.network.one_model else "buffers"
    if keys:
        raise BadInputError(
            f"{job_file}: `{keys[0]}` differs from that of `start.run`. The network has constants, "
            f"such as {kind}, that follow that key and are in no snapshot, so the earlier weights "
            "would not fit them. Set the key as it was in that run."
        )
    if _has_another_range(job, earlier):
        raise BadInputError(
            f"{job_file}: the task has another `low` or `high` than in `start.run`, so the earlier "
            "weights would give other measurements. Keep that run's task. To train with another "
            "range, export its weights and give them as `network.weights`."
        )
    if _draws_anew(job, earlier):
        raise BadInputError(
            f"{job_file}: `network` draws other constants, such as {kind}, than it did in "
            "`start.run`. They are in no snapshot, so the earlier weights would not fit them. Let "
            "the code and its options draw what they did in that run, and anything new after that."
        )


def _require_same_narrowing(job: Job, earlier: Job, job_file: Path) -> None:
    then = replace(job.network, cut_kib=earlier.network.cut_kib, cut=earlier.network.cut)
    if then == job.network or not (then.cut_kib or job.network.cut_kib):
        return
    network = network_of(job)
    if narrow_start(then, network.setting).plan != network.narrowing:
        key = "cut" if then.cut_kib == job.network.cut_kib else "cut_kib"
        raise BadInputError(
            f"{job_file}: `network.{key}` differs from that of `start.run`, so the earlier weights "
            "would not fit the projections at the cut. Set the key as it was in that run."
        )


def has_drawn_constants(job: Job) -> bool:
    """Returns whether the network's build draws anything at random that no snapshot holds."""
    findings = network_of(job).setting.findings
    return bool(_drawn_among(_constants(job, findings, job.seed), job, findings))


def _drawn_among(own: _Constants, job: Job, findings: int) -> _Constants:
    """Returns those that follow the seed. A serial number differs in every build instead."""
    differing = own - _constants(job, findings, job.seed ^ 1)
    return differing and differing & _constants(job, findings, job.seed)


def _draws_anew(job: Job, earlier: Job) -> bool:
    """Whether a constant has given way to a random one. Any other change may well be meant."""
    findings = network_of(job).setting.findings
    now = _constants(job, findings, job.seed)
    if not (drawn := _drawn_among(now, job, findings)):
        return False
    then = _if_edited(job, earlier, lambda findings: _constants(earlier, findings, job.seed))
    if then is None:
        return False
    return bool({shape for shape, _ in drawn - then} & {shape for shape, _ in then - now})


def _has_another_range(job: Job, earlier: Job) -> bool:
    now = network_of(job).task
    setting = functools.partial(Setting, arithmetic=job.versions.arithmetic)
    then = _if_edited(job, earlier, lambda n: as_defined(earlier.network, setting(n)).task) or now
    if not (isinstance(now, Regression) and isinstance(then, Regression)):
        return isinstance(now, Regression) or isinstance(then, Regression)
    pairs = [(np.ravel(now.ranges[end]), np.ravel(then.ranges[end])) for end in now.ranges]
    return any(len({1, len(a), len(b)}) > 2 or (a != b).any() for a, b in pairs)


def _if_edited(job: Job, earlier: Job, ask: Callable[[int], _Found]) -> _Found | None:
    """Calls `ask` with the earlier job's code and number of findings, if that code differs."""
    try:
        if code_digest(job.network) == code_digest(earlier.network):
            return None
        findings = len(earlier.data.findings) or network_of(job).setting.findings
        with own_modules(earlier.network.path):  # or it would import this job's helpers
            return ask(findings)
    except BadInputError as error:
        if is_passing(error):
            raise
        words = "Warning: the network's constants cannot be compared with those of `start.run`. %s"
        logging.getLogger(__name__).warning(words, error)
        return None


def _constants(job: Job, findings: int, seed: int) -> _Constants:
    """The shape and the digest of each. They go without names, as a layer may be moved."""
    network = build_network(job.network, Setting(findings, (seed,), job.versions.arithmetic))
    whole = nn.ModuleDict(network.parts) if network.model is None else network.model
    found = set()
    norms = (layer for layer in whole.modules() if isinstance(layer, _NormBase))
    saved = {id(each) for layer in norms for each in (layer.running_mean, layer.running_var)}
    # The one model is exported with the bottom of the build, and not with a snapshot's.
    bottom = network.parts["bottom"].state_dict() if job.network.one_model else {}
    held = [each for layer in whole.modules() for each in _held_by(layer)]
    numbers = (
        [each for each in tree_leaves(value) if type(each) in (int, float)] for value in held
    )
    for each in tree_leaves([bottom, held, [np.array(each) for each in numbers if each]]):
        if id(each) in saved:  # running statistics are in the snapshot
            continue
        if isinstance(each, Tensor) and not (isinstance(each, nn.Parameter) or each.requires_grad):
            each = each.to_dense().to(torch.complex64).numpy(force=True)
        if isinstance(each, np.ndarray) and not each.dtype.hasobject:
            found.add((each.shape, digest(each.tobytes())))
    return found


def _held_by(layer: nn.Module) -> list[object]:
    """Returns its attributes, and what the closures among its functions and hooks have captured."""
    held = [*vars(layer).values()]
    for function in tree_leaves([held, type(layer).forward]):
        for cell in getattr(function, "__closure__", None) or ():
            with contextlib.suppress(ValueError):  # its variable was never set
                held.append(cell.cell_contents)
    return held


def _weights_of(job: Job) -> str | None:
    name = job.network.weights
    return name and job.network.files.get(name)


def _has_buffers(job: Job) -> bool:
    """Of those that a file of weights can set, and a snapshot does not."""
    model = as_defined(job.network, network_of(job).setting).model
    if model is None:
        return False
    layers = (layer for layer in model.modules() if not isinstance(layer, _NormBase))
    buffers = {id(each) for layer in layers for each in layer.buffers(recurse=False)}
    return any(id(each) in buffers for each in model.state_dict(keep_vars=True).values())


def _differ(job: Job, other: Job) -> bool:
    """Whether the same weights give other outputs. A constant may lie anywhere, as in a list."""
    network, inputs = network_of(job), network_of(job).made_up_scans(2)
    bottoms = (encode(network_of(each).bottom.initial) for each in (job, other))
    if job.network.one_model and len(set(bottoms)) > 1:
        return True
    for part, its_twin, common in zip(_parts(job), _parts(other), network.parts, strict=True):
        weights = {name: stirred(name, each) for name, each in part.initial.items()}
        skips = network.made_up_skips(common, len(inputs))
        output, its_twins = (each.infer(weights, inputs, skips) for each in (part, its_twin))
        if not torch.allclose(output, its_twins, atol=0, equal_nan=True):
            return True
        inputs = as_received(common.infer(common.initial, inputs, skips))
    return False


def _parts(job: Job) -> list[Part]:
    network = network_of(job)
    return [network.bottom_of(job, b"made up"), network.trunk, network.head]


def stirred(name: str, weight: Tensor) -> Tensor:
    """A layer that starts at zero would hide all that comes before it."""
    noise = torch.from_numpy(draws.uniform((weight.numel(),), "stirring", name)).view(weight.shape)
    return weight if weight.any() else (noise - 0.5) / 10
