"""Mends a hospital's model where the snapshot would score it wrongly. Nothing is stored.

A stored job's nodes may have scored otherwise than the model's own `eval`: see `as_written.py`. And
a norm layer of the trunk has no statistics if none of the measured batches ran it. With the trunk
and the training studies at hand, such layers are measured, and the model is then settled again.
"""

import dataclasses
import logging
from pathlib import Path

from splitledger.audit.models import open_as_trained, settlement_of
from splitledger.config.job import Job
from splitledger.errors import BadInputError, is_passing
from splitledger.identity.credentials import Credentials
from splitledger.learning.hospital import BottomAndHead
from splitledger.learning.measuring import REDRAWS, add_passes, unmeasured
from splitledger.learning.network.building import BuiltNetwork, network_of
from splitledger.learning.tensors import Tensors, decode, decode_unaligned, encode
from splitledger.learning.trunk import Trunk
from splitledger.learning.trunk_pass import key_of
from splitledger.results.as_written import for_results
from splitledger.results.model import TrainedModel
from splitledger.results.trunks import Chosen, FromTheDisks

_MOST_BATCHES = 128  # that are searched for a study which takes a rare way through the trunk


class _AtHand(FromTheDisks):
    def __init__(self, job: Job, part: bytes) -> None:
        self._trunk, self._served, self._part = Trunk(job), {}, part

    def part(self, chosen: Chosen) -> bytes:
        return self._part


def mended(model: TrainedModel, part: bytes | None = None) -> tuple[TrainedModel, bytes | None]:
    """Returns the model and the trunk's part, which is read from the disks if need be."""
    job, servers_agree = for_results(model.job, len(model.findings))
    if is_rewritten := job is not model.job:
        network = network_of(job, len(model.findings))
        bottom = network.bottom_of(job, model.secret)
        model = dataclasses.replace(model, job=job, network=network, bottom=bottom)
    has_statistics = model.network.has_own_statistics
    if not part and isinstance(model.trunk, FromTheDisks) and (is_rewritten or has_statistics):
        part = model.trunk.part(model.chosen)
    if not (part or servers_agree):
        raise BadInputError(
            "An earlier release began this job, so its trunk servers score otherwise than the "
            "model's own `eval` does. Ask the operator for the trunk, give it to `export --trunk`, "
            "and use the exported model."
        )
    if not part:
        return model, part
    blank = _without_statistics(model.network, decode_unaligned(part)) if has_statistics else []
    if not (blank or is_rewritten):
        return model, part
    if site := _site_of(model):
        part, left = _measured(model, site, part, blank)
        is_changed, blank = is_rewritten or left != blank, left
        if is_changed and site.settles:
            trunk, batches = Trunk(job), site.last_batches()
            found = settlement_of(site, model.own_part, batches, trunk, trunk.served(part), b"")
            model = dataclasses.replace(model, own_part=site.settled(model.own_part, found))
    if blank:
        logging.getLogger(__name__).warning(
            "Warning: no training study that %s could try runs these norm layers, so they have no "
            "statistics, and a scan that runs one is scored wrongly: %s.",
            model.config.name,
            ", ".join(f"`{layer}`" for layer in blank),
        )
    return dataclasses.replace(model, trunk=_AtHand(job, part)), part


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
    model: TrainedModel, site: BottomAndHead, part: bytes, blank: list[str]
) -> tuple[bytes, list[str]]:
    """Returns the part with statistics for the `blank` layers, and those that still have none."""
    network, last = model.network, site.last_batches()
    weights, means = network.trunk.initial | decode(Trunk(model.job).served(part)), Tensors()
    wanted = [name for name in network.trunk.momenta if name.rpartition(".")[0] in blank]
    batches = min(_MOST_BATCHES, model.job.batches_of(model.config.name))
    for tried, batch in enumerate(range(last[-1], last[-1] - batches, -1)):
        if not wanted or (not blank and tried >= site.statistics_batches):
            break
        received = network.wire.unpack(site.begin(model.own_part, batch).activations)
        key = key_of(network, received)
        add_passes(means, network.trunk, weights, received, key, 0 if tried else REDRAWS)
        blank = _without_statistics(network, weights | {name: means[name] for name in wanted})
    return encode(decode_unaligned(part) | {name: means[name] for name in wanted}), blank
