"""Hands a step's gradient to `groups.py`, and then the `Save` that its vote makes."""

from dataclasses import dataclass
from typing import NamedTuple

from splitledger.protocol.entries import Save
from splitledger.protocol.lease import Lease
from splitledger.protocol.messages import Vote
from splitledger.protocol.models import Gradients
from splitledger.protocol.steps import Blob, Step
from splitledger.trunk.aggregation.versions import Served
from splitledger.trunk.passes.admission import Granted
from splitledger.trunk.passes.gathering import Member
from splitledger.trunk.passes.groups import Groups


class Kept(NamedTuple):
    """What is left of a pass once its buffers are freed."""

    version: int
    version_steps: int
    gradient_norm: float
    member: Member


@dataclass
class Saving:
    _name: str
    _groups: Groups

    def named(self, step: Step, gradients: Gradients) -> Blob:
        return Blob.gradient(step.id, gradients.trunk_digest)

    async def keep(
        self, granted: Granted, step: Step, served: Served, gradients: Gradients, norm: float
    ) -> Kept:
        lease, blob = Lease(step, granted.expires_s), self.named(step, gradients)
        halfway_s = (granted.claim.granted_s + granted.expires_s) / 2
        member = Member(lease, halfway_s, blob, granted.channel.peer_serial)
        await self._groups.keep(member, gradients.of_trunk)
        return Kept(served.version, served.steps, norm, member)

    def save(self, kept: Kept, save: Save) -> None:
        self._groups.save(kept.member, save)

    def save_of(self, granted: Granted, kept: Kept, vote: Vote) -> Save:
        return Save(
            step=vote.step,
            server=self._name,
            shard=(),  # which is filled in once the gradient is stored
            version=kept.version,
            version_steps=kept.version_steps,
            private_version=vote.private_version,
            trunk_digest=kept.member.blob.digest,
            private_digest=vote.private_digest,
            activation_bytes=granted.payloads.received_bytes,
            gradient_bytes=granted.payloads.sent_bytes,
            gradient_norm=kept.gradient_norm,
            signature=vote.signature,
        )
