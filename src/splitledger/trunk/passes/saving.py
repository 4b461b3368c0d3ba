"""Keeps a step's gradient on the disks of several servers, and makes the `Save` that says so."""

from dataclasses import dataclass
from typing import NamedTuple

from splitledger.protocol.entries import Save
from splitledger.protocol.messages import (
    Vote,
)
from splitledger.protocol.models import Gradients
from splitledger.protocol.steps import Blob, Step
from splitledger.trunk.aggregation.versions import Served
from splitledger.trunk.coordination.attachment import Attachment
from splitledger.trunk.passes.admission import Granted
from splitledger.trunk.passes.watch import Watch
from splitledger.trunk.replicas.placement import Replicas
from splitledger.trunk.replicas.teams import ROUNDS_A_TURN


class Kept(NamedTuple):
    """What is left of a pass once its buffers are freed."""

    version: int
    version_steps: int
    gradient: Blob
    gradient_norm: float
    shard: tuple[str, ...]


@dataclass
class Saving:
    _name: str
    _attachment: Attachment
    _replicas: Replicas
    _watch: Watch

    def named(self, step: Step, gradients: Gradients) -> Blob:
        return Blob.gradient(step.id, gradients.trunk_digest)

    async def keep(
        self, granted: Granted, step: Step, served: Served, gradients: Gradients, norm: float
    ) -> Kept:
        blob = self.named(step, gradients)
        serial, turn = granted.channel.peer_serial, served.version // ROUNDS_A_TURN
        # A server that is cut off would otherwise offer a replica to every other in turn.
        async with self._watch.declining("not-ready", lambda: not self._attachment.is_in_touch):
            shard = await self._replicas.keep_gradient(blob, gradients.of_trunk, serial, turn)
        return Kept(served.version, served.steps, blob, norm, shard)

    def save_of(self, granted: Granted, kept: Kept, vote: Vote) -> Save:
        return Save(
            step=vote.step,
            server=self._name,
            shard=kept.shard,
            version=kept.version,
            version_steps=kept.version_steps,
            private_version=vote.private_version,
            trunk_digest=kept.gradient.digest,
            private_digest=vote.private_digest,
            activation_bytes=granted.payloads.received_bytes,
            gradient_bytes=granted.payloads.sent_bytes,
            gradient_norm=kept.gradient_norm,
            signature=vote.signature,
        )
