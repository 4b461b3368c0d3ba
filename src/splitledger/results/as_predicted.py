"""Compares what is about to be exported with the parts as `predict` runs them.

The parts have other layouts and kernels than a plain model. Whatever the job adds on purpose is
left out: the noise of `scan_noise`, a cut that rounds, and a trunk in bfloat16.
"""

import copy
import logging
from contextlib import AbstractContextManager, nullcontext

import torch
from torch import Tensor, nn

from splitledger.config.versions import SECOND
from splitledger.learning.network.building import BuiltNetwork, as_received
from splitledger.learning.network.joined import OFFSETS
from splitledger.learning.network.old_sums import GroupNorms
from splitledger.learning.network.torch_draws import DrawsInAnyLayout
from splitledger.learning.offsets import shifted
from splitledger.learning.tensors import Tensors
from splitledger.results.model import OwnModel

_ALLOWED = 1e-3  # of an output, or of the largest one if that is above 1


def inexact_norms(model: OwnModel, weights: Tensors) -> list[int]:
    """Returns the numbers of the calls of `group_norm` in which `predict` adds up inexactly."""
    if model.job.versions.arithmetic > SECOND.arithmetic:
        return []
    _logits(model, weights, _scans(model.network), norms := GroupNorms())
    return norms.inexact


def compare_with_predict(whole: nn.Sequential, model: OwnModel, weights: Tensors) -> None:
    """It only warns, as the hospital might otherwise be left without any model of its own."""
    scans, outputs = _scans(model.network), model.network.ending.in_scoring
    with torch.no_grad(), DrawsInAnyLayout("export"):
        logits = whole[:-1](scans.clone(memory_format=torch.contiguous_format))
    # Probabilities hide a difference where they are sure, but a head may give nothing finer.
    both = logits, _logits(model, weights, scans, nullcontext())
    found, wanted = (outputs.of_logits(each).nan_to_num() for each in both)
    if (difference := (found - wanted).abs().max()) > _ALLOWED * wanted.abs().max().clamp(min=1):
        logging.getLogger(__name__).warning(
            "Warning: on made-up scans, the exported model's %s differ by up to %.2g from those of "
            "`predict`. Before you rely on a threshold from the run, measure the file itself with "
            "`splitledger evaluate MODEL SCANS`.",
            outputs.kind,
            difference,
        )


def _scans(network: BuiltNetwork) -> Tensor:
    """One is mostly background, as real scans are. Errors of rounding add up only there."""
    scans = network.made_up_scans(2)
    views = scans if network.packing.is_plain else scans[:, :-1]
    views[0, :, scans.shape[2] // 4 + 1 :] = -1.7
    return scans


def _logits(
    model: OwnModel, weights: Tensors, scans: Tensor, watching: AbstractContextManager[object]
) -> Tensor:
    network = model.network
    parts = network.bottom_of(model.job, model.secret), network.trunk, network.head
    bottom, trunk, head = map(copy.copy, parts)
    bottom.keys_draws = trunk.keys_draws = head.keys_draws = False  # so both sides draw alike
    with torch.no_grad(), DrawsInAnyLayout("export"), watching:
        activations, *skips = bottom.infer_with_skips(weights, scans)
        features = trunk.infer(weights, as_received(activations))
        outputs = head.infer(weights, as_received(features), skips)
    logits = network.ending.in_scoring.as_logits(outputs)
    return shifted(logits, weights[OFFSETS]) if OFFSETS in weights else logits
