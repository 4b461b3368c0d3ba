"""The trunk server's side of a step.

Computing changes nothing: the pass reads one version of the trunk, and leaves a gradient on three
disks. Only then, and only with the hospital's vote, is `Save` proposed. Whatever else happens ends
in `Refuse`, and the log decides between the two.

`train` follows the diagram in `protocol/messages.py` from top to bottom. `lend` runs the same pass
for a hospital that is scoring or rebuilding its weights, and keeps nothing.
"""

import asyncio
import logging
from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

from splitledger.concurrency import both
from splitledger.config.job import batch_size
from splitledger.protocol.entries import Save
from splitledger.protocol.lease import Lease
from splitledger.protocol.messages import (
    ActivationGradient,
    Activations,
    Ask,
    Done,
    FeatureGradient,
    Features,
    Grant,
    Recompute,
    Vote,
)
from splitledger.protocol.models import Buffer, ModelError, TrunkModel, TrunkPass
from splitledger.protocol.points import reach
from splitledger.protocol.ports import (
    Args,
    Channel,
    DeclinedError,
    R,
    Workers,
    declined_if_non_finite,
)
from splitledger.protocol.steps import Blob, Step, digest
from splitledger.trunk.archive import Archive
from splitledger.trunk.grants import Grants
from splitledger.trunk.proposals import Proposals
from splitledger.trunk.replicas import Replicas
from splitledger.trunk.shares import Shares
from splitledger.trunk.versions import Served, Versions

log = logging.getLogger(__name__)


class _Kept(NamedTuple):
    """What is left of a pass once its buffers are freed."""

    version: int
    version_steps: int
    gradient: Blob
    norm: float
    shard: tuple[str, ...]


@dataclass
class Passes:
    _name: str
    _model: TrunkModel
    _archive: Archive
    _grants: Grants
    _versions: Versions
    _replicas: Replicas
    _proposals: Proposals
    _shares: Shares
    _workers: Workers

    async def train(self, channel: Channel, ask: Ask) -> None:
        reach("trunk.asked")
        step, hospital = ask.step, channel.peer
        if step.id.hospital != hospital:
            raise DeclinedError("forbidden")
        await self._shares.entries.until_some_is_left(hospital)  # for the `Refuse` it may cost
        await self._grants.require_caught_up(lambda: self._archive.state.position >= ask.position)
        self._proposals.open(ask)
        try:
            studies = batch_size(self._archive.state.accounts[hospital].studies, step.batch)
            await self._grants.until_due(hospital)
            async with self._grants.room_for(channel, self._model.held_bytes(studies)) as expires_s:
                kept = await self._pass(channel, step, studies)
            reach("trunk.recorded")
            lease = Lease(step, expires_s)
            save = self._save_of(channel, studies, kept, await _receive_vote(channel, lease))
            if not self._archive.state.is_from(hospital, save):
                raise DeclinedError("forbidden")
        except Exception as error:  # of any kind, or the step would stay open for good
            reason = error.reason if isinstance(error, DeclinedError) else "hospital-lost"
            self._shares.entries.spend(hospital)
            self._proposals.refuse(step, reason)
            raise
        self._proposals.save(lease, save)
        # While this conversation lasts, the hospital knows that its step is in good hands.
        await self._proposals.until_decided(step.id)
        if self._archive.state.accounts[hospital].batches.needs(step.batch):  # a false vote, say
            self._shares.entries.spend(hospital)
        await channel.send(Done())

    async def _pass(self, channel: Channel, step: Step, studies: int) -> _Kept:
        """The large buffers are this function's locals, so they are gone before their room is."""
        activations = await self._receive_activations(channel, studies)
        served = self._grants.newest_for(step.id)  # chosen as late as can be, to be the least stale
        trunk_pass = await self._forward(channel, served, activations)
        del activations  # so that going backward frees them
        activation_gradient, gradient = await self._backward(channel, studies, trunk_pass)
        blob = Blob.gradient(step.id, digest(gradient))
        _, shard = await both(
            channel.send(ActivationGradient(served.version, blob.digest), activation_gradient),
            self._replicas.keep_gradient(blob, gradient),
        )
        return _Kept(served.version, served.steps, blob, trunk_pass.gradient_norm, shard)

    def _save_of(self, channel: Channel, studies: int, kept: _Kept, vote: Vote) -> Save:
        features_bytes = studies * self._model.cut.feature_bytes
        return Save(
            step=vote.step,
            server=self._name,
            shard=kept.shard,
            version=kept.version,
            version_steps=kept.version_steps,
            private_version=vote.private_version,
            trunk_digest=kept.gradient.digest,
            private_digest=vote.private_digest,
            activation_bytes=channel.payload_bytes_received - features_bytes,
            gradient_bytes=channel.payload_bytes_sent - features_bytes,
            gradient_norm=kept.norm,
            signature=vote.signature,
        )

    async def recompute(self, channel: Channel, request: Recompute) -> None:
        if channel.peer in self._archive.state.retired:
            raise DeclinedError("fenced")
        await self._grants.require_caught_up(lambda: self._archive.state.version >= request.version)
        async with self._shares.remaking[channel.peer]:
            served = await self._versions.served_at(request.version)
        async with self._grants.room_for(channel, self._model.held_bytes(request.studies)):
            run = self._pass_again if request.backward else self._infer
            await run(channel, served, request.studies)

    async def _pass_again(self, channel: Channel, served: Served, studies: int) -> None:
        activations = await self._receive_activations(channel, studies)
        trunk_pass = await self._forward(channel, served, activations)
        del activations
        activation_gradient, gradient = await self._backward(channel, studies, trunk_pass)
        await channel.send(
            ActivationGradient(served.version, digest(gradient)), activation_gradient
        )

    async def _infer(self, channel: Channel, served: Served, studies: int) -> None:
        activations = await self._receive_activations(channel, studies)
        features = await self._compute(self._model.infer, served.weights, activations)
        await channel.send(Features(), features)

    async def _receive_activations(self, channel: Channel, studies: int) -> Buffer:
        await channel.send(Grant())
        reach("trunk.granted")
        await channel.receive(Activations)
        activations = await channel.receive_payload(studies * self._model.cut.activation_bytes)
        reach("trunk.received")
        return activations

    async def _forward(self, channel: Channel, served: Served, activations: Buffer) -> TrunkPass:
        trunk_pass = await self._compute(self._model.forward, served.weights, activations)
        await channel.send(Features(), trunk_pass.features)
        reach("trunk.forwarded")
        return trunk_pass

    async def _backward(
        self, channel: Channel, studies: int, trunk_pass: TrunkPass
    ) -> tuple[memoryview, bytes]:
        await channel.receive(FeatureGradient)
        feature_gradient = await channel.receive_payload(studies * self._model.cut.feature_bytes)
        gradients = await self._compute(trunk_pass.backward, feature_gradient)
        reach("trunk.backwarded")
        return gradients

    async def _compute(self, function: Callable[[*Args], R], *args: *Args) -> R:
        try:
            with self._grants.computing(), declined_if_non_finite():
                return await self._workers.run(function, *args)
        except ModelError as error:
            log.warning("the trunk fails in a pass (%s)", error)
            raise DeclinedError("model-failed") from None


async def _receive_vote(channel: Channel, lease: Lease) -> Vote:
    try:
        async with asyncio.timeout_at(lease.expires_s):
            vote = await channel.receive(Vote)
    except TimeoutError:
        raise DeclinedError("lease-expired") from None
    if vote.step != lease.step:
        raise DeclinedError("forbidden")
    reach("trunk.voted")
    return vote
