"""Fits the offsets of a model of release 0.3.0 again, where its loss has misled that release.

That release took every loss for a mean. With a sum, a finding that the last batches happened to
lack got a large offset, and was then hardly ever predicted. A real drift needs an offset just as
large, so only the studies can tell the two apart. The last batches therefore go forward once more,
with their labels protected as in training. Nothing is stored, so the job keeps its bits.
"""

import dataclasses
from collections.abc import Awaitable, Callable
from pathlib import Path

import torch

from splitledger.audit.models import open_as_trained
from splitledger.config.versions import SECOND
from splitledger.errors import BadInputError, is_passing
from splitledger.identity.credentials import Credentials
from splitledger.learning.drift import Metric, checked_offsets
from splitledger.learning.hospital import BottomAndHead
from splitledger.learning.network.joined import OFFSETS
from splitledger.learning.offsets import Scored, slopes_by_study
from splitledger.learning.settling import logits_of
from splitledger.learning.tensors import decode, encode, from_wire
from splitledger.learning.trunk import Trunk
from splitledger.results.mending import mended
from splitledger.results.model import OwnModel, TrainedModel

_LARGEST_TRUSTED = 0.5  # offset, which changes the odds by less than a factor of 1.7
_STEEPEST_MEAN = 1.5  # slope for an absent label at a logit of 0. A mean has 0.5, or 1 for classes.


class UncheckableError(BadInputError):
    """The offsets are in doubt, and the studies that would decide cannot be read."""


async def rechecked(model: TrainedModel, trunk_part: bytes | None = None) -> TrainedModel:
    """Returns the model with sound offsets. Given the `mended` trunk's part, it asks no server."""
    if trunk_part is None:
        model, _ = mended(model)
    if not is_in_doubt(model):
        return model
    if trunk_part is None:
        model.require_every_drop()
    config = model.config
    try:
        credentials, state = Credentials(Path(config.credentials)), Path(config.state)
        site = open_as_trained(BottomAndHead, model.job, config.name, credentials, state)
    except BadInputError as error:
        raise UncheckableError(
            "Release 0.3.0 settled this model with a summed loss, so its probabilities of a rare "
            f"finding may be far too low. Only {config.name}'s training studies can correct that. "
            f"Put them back, or use `calibrate` on an export. {error}"
        ) from None
    trunk = Trunk(model.job)
    served = trunk.served(trunk_part) if trunk_part else None

    async def features(activations: memoryview) -> bytes:
        if served:
            return trunk.infer(served, activations)
        return await model.trunk.features(model.chosen, activations)

    return dataclasses.replace(model, own_part=await fitted_again(model, site, features))


def is_in_doubt(model: OwnModel) -> bool:
    network, job = model.network, model.job
    if job.versions.arithmetic != SECOND.arithmetic or network.task.label_kind != "yes or no":
        return False
    if decode(model.own_part)[OFFSETS].abs().max() <= _LARGEST_TRUSTED:
        return False
    try:
        labels = torch.zeros(job.batch_size, *network.label_shape)
        labels[:, 0] = network.findings > 1  # which is a class as well as a finding
        made_up = Scored(torch.zeros(job.batch_size, *network.logit_shape), labels)
        slopes = slopes_by_study(network.ending.training_loss(), [made_up])
    except Exception as error:  # a user's loss need not take such a batch
        if is_passing(error):
            raise
        return False
    return bool(slopes.max() > _STEEPEST_MEAN)


async def fitted_again(
    model: OwnModel, site: BottomAndHead, features: Callable[[memoryview], Awaitable[bytes]]
) -> bytes:
    """Returns the hospital's part, with the offsets that a new job would have."""
    network, weights, scored = model.network, decode(model.own_part), []
    del weights[OFFSETS]
    bottom, epsilon = network.bottom_of(model.job, model.secret), model.job.privacy.label_epsilon
    for scans, labels in map(site.read, site.last_batches()):
        images = network.images(scans)
        answer = await features(network.wire.pack(bottom.infer(weights, images), with_zeros=True))
        given = from_wire(answer, network.feature_shape), bottom.skips(weights, images)
        scored.append(Scored(logits_of(network, weights, *given), torch.tensor(labels)))
    metric, loss = Metric(network.task, model.findings), network.ending.training_loss(epsilon)
    return encode(weights | {OFFSETS: checked_offsets(metric, loss, scored, epsilon is not None)})
