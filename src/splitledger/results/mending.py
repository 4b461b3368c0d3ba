"""Mends a hospital's model where the snapshot would score it wrongly. Nothing is stored.

A stored job's nodes may have scored otherwise than the model's own `eval`: see `as_written.py`. And
a norm layer of the trunk has no statistics if none of the measured batches ran it. With the trunk
and the training studies at hand, such layers are measured, and the model is then settled again.
What would still rest on such a layer is refused.
"""

import collections
import dataclasses
import logging
from pathlib import Path

import torch

from splitledger.audit.models import open_as_trained, settlement_of
from splitledger.config.job import Job
from splitledger.config.versions import FOURTH
from splitledger.errors import BadInputError, is_passing
from splitledger.identity.credentials import Credentials
from splitledger.learning.hospital import BottomAndHead
from splitledger.learning.measuring import REDRAWS, add_passes, unmeasured
from splitledger.learning.network.building import BuiltNetwork, as_received, network_of
from splitledger.learning.network.torch_draws import KeyedDraws
from splitledger.learning.tensors import Tensors, decode, decode_unaligned, encode
from splitledger.learning.trunk import Trunk
from splitledger.learning.trunk_pass import key_of
from splitledger.results.as_written import for_results
from splitledger.results.model import TrainedModel
from splitledger.results.trunks import Chosen, FromTheDisks

_MOST_BATCHES = 128  # searched for a study that takes a rare way. An export searches them all.
# A layer that a quarter of the passes skip is missed by 8 batches once in 65,000 snapshots.
_TRIALS, _MOST_SKIPS = 32, 8
_EXPORT = "Ask the operator for the trunk, give it to `export --trunk`, and use the exported model."


class UnscorableError(BadInputError):
    """The trunk servers would score the model wrongly, however often they were asked."""


class _AtHand(FromTheDisks):
    """Refuses the scans whose features depend on the statistics of a `blank` layer."""

    def __init__(self, job: Job, part: bytes, blank: list[str]) -> None:
        self._trunk, self._served, self._part, self._blank = Trunk(job), {}, part, blank
        self._others = encode(_shifted(decode_unaligned(part), blank))

    def part(self, chosen: Chosen) -> bytes:
        return self._part

    async def features(self, chosen: Chosen, activations: memoryview) -> bytes:
        found, served = await super().features(chosen, activations), self._served[chosen.number]
        if self._blank and found != self._trunk.infer(served, activations, self._others):
            raise _lacking(self._blank, "A scan runs one of them")
        return found


def mended(model: TrainedModel, part: bytes | None = None) -> tuple[TrainedModel, bytes | None]:
    """Returns the model and the trunk's part, which is given only for an export."""
    is_exported = bool(part)
    job, servers_agree = for_results(model.job, len(model.findings))
    if is_rewritten := job is not model.job:
        network = network_of(job, len(model.findings))
        bottom = network.bottom_of(job, model.secret)
        model = dataclasses.replace(model, job=job, network=network, bottom=bottom)
    has_statistics = model.network.has_own_statistics
    if not part and isinstance(model.trunk, FromTheDisks) and (is_rewritten or has_statistics):
        part = model.trunk.part(model.chosen)
    if not (part or servers_agree):
        raise UnscorableError(
            "An earlier release began this job, so its trunk servers score otherwise than the "
            f"model's own `eval` does. {_EXPORT}"
        )
    if not part:
        is_stored = job.versions.arithmetic <= FOURTH.arithmetic
        if is_stored and has_statistics and (skipped := _often_skipped(model.network)):
            raise UnscorableError(
                f"An earlier release began this job, and training often skips `{skipped[0]}`, so "
                f"the trunk servers may have no statistics for that norm layer. {_EXPORT}"
            )
        return model, part
    blank = _without_statistics(model.network, decode_unaligned(part)) if has_statistics else []
    if not (blank or is_rewritten):
        return model, part
    if site := _site_of(model):
        part, left = _measured(model, site, part, blank, is_exported)
        is_changed, blank = is_rewritten or left != blank, left
        if is_changed and site.settles:
            trunk, batches = Trunk(job), site.last_batches()
            found = settlement_of(site, model.own_part, batches, trunk, trunk.served(part), b"")
            model = dataclasses.replace(model, own_part=site.settled(model.own_part, found))
    trained = {name.rpartition(".")[0] for name in model.network.trunk.trained}
    if is_exported and trained.intersection(blank):
        raise _lacking(blank, "An exported model would score wrongly wherever it ran one")
    if is_exported and blank:  # with no weights of their own, they may never have run at all
        logging.getLogger(__name__).warning(
            "Warning: no training study that %s could try runs these norm layers, so they have no "
            "statistics, and a scan that runs one is scored wrongly: %s.",
            model.config.name,
            ", ".join(f"`{layer}`" for layer in blank),
        )
    return dataclasses.replace(model, trunk=_AtHand(job, part, blank)), part


def _lacking(blank: list[str], harm: str) -> BadInputError:
    return BadInputError(
        "None of the hospital's training studies that could be tried runs these norm layers, so "
        f"they have no statistics: {', '.join(f'`{layer}`' for layer in blank)}. {harm}. Put back "
        "any training studies that are missing, or choose another `--snapshot`. Or else train "
        "with GroupNorm or LayerNorm there, which need no statistics."
    )


def _shifted(tensors: Tensors, layers: list[str]) -> Tensors:
    """Returns other means for these norm layers, which show whether a pass reads them."""
    return {f"{layer}.running_mean": tensors[f"{layer}.running_mean"] - 1 for layer in layers}


def _often_skipped(network: BuiltNetwork) -> list[str]:
    """Names the trunk's norm layers that chance keeps out of many passes in training."""
    trunk, first = network.trunk, network.trunk.initial
    inputs = as_received(network.bottom.infer(network.bottom.initial, network.made_up_scans(2)))
    measured = trunk.momenta.keys() - trunk.only_read - trunk.frozen_statistics()
    skips, trying = collections.Counter[str](), trunk.for_a_trial(has_own_kernels=True)
    for trial in range(_TRIALS):
        with torch.no_grad(), KeyedDraws("skips", trial) as chance:
            found = trying.train(first, inputs.clone()).statistics
        if not chance.has_drawn:
            return []
        skips.update(
            {name.rpartition(".")[0] for name in measured if found[name].equal(first[name])}
        )

    def is_used(layer: str) -> bool:
        if skips[layer] < _TRIALS:
            return True
        other = first | _shifted(first, [layer])
        return not trunk.infer(first, inputs).equal(trunk.infer(other, inputs))

    return sorted(layer for layer, count in skips.items() if count > _MOST_SKIPS and is_used(layer))


def _without_statistics(network: BuiltNetwork, tensors: Tensors) -> list[str]:
    first = network.trunk.initial
    return unmeasured(
        {name for name in network.trunk.momenta if tensors[name].equal(first[name])},
        network.trunk,
        first | tensors,
    )


def _site_of(model: TrainedModel) -> BottomAndHead | None:
    config = model.config
    try:
        credentials, state = Credentials(Path(config.credentials)), Path(config.state)
        return open_as_trained(BottomAndHead, model.job, config.name, credentials, state)
    except BadInputError as error:
        if is_passing(error):
            raise
        logging.getLogger(__name__).warning(
            "Warning: the model should be settled again, but its studies cannot be read. %s", error
        )
        return None


def _measured(
    model: TrainedModel, site: BottomAndHead, part: bytes, blank: list[str], tries_all: bool
) -> tuple[bytes, list[str]]:
    """Returns the part with statistics for the `blank` layers, and those that still have none."""
    network, last = model.network, site.last_batches()
    weights, means = network.trunk.initial | decode(Trunk(model.job).served(part)), Tensors()
    wanted = [name for name in network.trunk.momenta if name.rpartition(".")[0] in blank]
    batches = model.job.batches_of(model.config.name)
    batches = batches if tries_all else min(_MOST_BATCHES, batches)
    for tried, batch in enumerate(range(last[-1], last[-1] - batches, -1)):
        if not wanted or (not blank and tried >= site.statistics_batches):
            break
        received = network.wire.unpack(site.begin(model.own_part, batch).activations)
        key = key_of(network, received)
        add_passes(means, network.trunk, weights, received, key, 0 if tried else REDRAWS)
        blank = _without_statistics(network, weights | {name: means[name] for name in wanted})
    return encode(decode_unaligned(part) | {name: means[name] for name in wanted}), blank
