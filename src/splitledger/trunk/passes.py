"""The trunk server's side of a step.

Computing changes nothing: the pass reads one version of the trunk, and leaves a gradient on three
disks. Only then, and only with the hospital's vote, is `Save` proposed. Whatever else happens ends
in `Refuse`, and the log decides between the two.
"""

import asyncio
from collections.abc import Callable, Coroutine
from typing import Any

from splitledger.concurrency import both, now_s
from splitledger.config.job import batch_size
from splitledger.protocol.entries import Refuse, Save
from splitledger.protocol.lease import Lease
from splitledger.protocol.messages import (
    ActivationGradient,
    Activations,
    Ask,
    Borrow,
    Done,
    FeatureGradient,
    Features,
    Grant,
    Vote,
)
from splitledger.protocol.models import Buffer, TrunkModel, TrunkPass
from splitledger.protocol.points import reach
from splitledger.protocol.ports import (
    Channel,
    DeclinedError,
    LinkError,
    Workers,
    declined_if_non_finite,
)
from splitledger.protocol.steps import Blob, Step, StepId, digest
from splitledger.trunk.archive import Archive
from splitledger.trunk.copies import Copies
from splitledger.trunk.follower import Follower
from splitledger.trunk.grants import Grants
from splitledger.trunk.peers import Peers
from splitledger.trunk.scribe import Scribe
from splitledger.trunk.shares import Shares
from splitledger.trunk.versions import Served, Versions


class Passes:
    def __init__(
        self,
        model: TrunkModel,
        archive: Archive,
        peers: Peers,
        follower: Follower,
        scribe: Scribe,
        copies: Copies,
        versions: Versions,
        grants: Grants,
        shares: Shares,
        workers: Workers,
        spawn: Callable[[Coroutine[Any, Any, None]], object],
    ) -> None:
        self._model = model
        self._state = archive.state
        self._changed = archive.changed
        self._peers = peers
        self._follower = follower
        self._scribe = scribe
        self._copies = copies
        self._versions = versions
        self._grants = grants
        self._shares = shares
        self._workers = workers
        self._spawn = spawn
        self._open: set[StepId] = set()

    def has_open(self) -> bool:
        return bool(self._open)

    async def train(self, channel: Channel, ask: Ask) -> None:
        reach("trunk.asked")
        step, state = ask.step, self._state
        if step.id.hospital != channel.peer:
            raise DeclinedError("forbidden")
        await self._shares.entries.until_some_is_left(channel.peer)
        await self._require(lambda: state.position >= ask.position)
        if not state.may_grant(step) or step.id in self._open:
            raise DeclinedError("fenced")
        self._open.add(step.id)
        try:
            lease, save = await self._compute(channel, step)
        except LinkError as error:
            reason = error.reason if isinstance(error, DeclinedError) else "hospital-lost"
            self._shares.entries.spend(channel.peer)
            self._spawn(self._decide(Lease(step, now_s()), Refuse(step, reason)))
            raise
        self._spawn(self._decide(lease, save))
        # While this conversation lasts, the hospital knows that its step is in good hands.
        while not await self._changed.until(lambda: state.is_over(step.id), 0.25):
            await self._require(lambda: True)
        await channel.send(Done())

    async def lend(self, channel: Channel, borrow: Borrow) -> None:
        await self._require(lambda: self._state.version >= borrow.version)
        async with self._shares.remaking[channel.peer]:
            served = await self._versions.served_at(borrow.version)
        async with self._grants.room_for(channel, self._model.held_bytes(borrow.studies)):
            await self._lend(channel, borrow, served)

    async def _decide(self, lease: Lease, result: Save | Refuse) -> None:
        state, step = self._state, lease.step.id
        await self._changed.until(lambda: state.at_cursor(step) or state.is_over(step))
        while proposal := lease.proposal(result, state, now_s()):
            if isinstance(proposal, Save):
                await self._scribe.propose(proposal, lease.expires_s)
            else:
                await self._follower.propose(proposal, reached="trunk.proposed")
        reach("trunk.decided")
        self._open.remove(step)
        self._grants.decided(step, was_voted_for=isinstance(result, Save))

    async def _compute(self, channel: Channel, step: Step) -> tuple[Lease, Save]:
        studies = batch_size(self._state.accounts[channel.peer].studies, step.batch)
        await self._grants.until_due(channel.peer)
        async with self._grants.room_for(channel, self._model.held_bytes(studies)) as expires_s:
            served, blob, size, shard = await self._pass(channel, step, studies)
        reach("trunk.recorded")
        try:
            async with asyncio.timeout_at(expires_s):
                vote = await channel.receive(Vote)
        except TimeoutError:
            raise DeclinedError("lease-expired") from None
        if vote.step != step:
            raise DeclinedError("forbidden")
        reach("trunk.voted")
        features_bytes = studies * self._model.cut.feature_bytes
        return Lease(step, expires_s), Save(
            step=step,
            server=self._peers.name,
            shard=shard,
            version=served.version,
            version_steps=served.steps,
            private_version=vote.private_version,
            trunk_digest=blob.digest,
            private_digest=vote.private_digest,
            heard=vote.heard,
            activation_bytes=channel.payload_bytes_received - features_bytes,
            gradient_bytes=channel.payload_bytes_sent - features_bytes,
            size=size,
        )

    async def _pass(
        self, channel: Channel, step: Step, studies: int
    ) -> tuple[Served, Blob, float, tuple[str, ...]]:
        served, trunk_pass = await self._forward(
            channel, studies, lambda: self._grants.newest_for(step.id)
        )
        activation_gradient, gradient = await self._backward(channel, studies, trunk_pass)
        blob = Blob.gradient(step.id, digest(gradient))
        _, shard = await both(
            channel.send(ActivationGradient(), activation_gradient),
            self._copies.keep_gradient(blob, gradient),
        )
        return served, blob, trunk_pass.size, shard

    async def _lend(self, channel: Channel, borrow: Borrow, served: Served) -> None:
        if borrow.backward:
            _, trunk_pass = await self._forward(channel, borrow.studies, lambda: served)
            activation_gradient, own = await self._backward(channel, borrow.studies, trunk_pass)
            await channel.send(ActivationGradient(digest(own)), activation_gradient)
        else:
            activations = await self._receive(channel, borrow.studies)
            with self._grants.computing(), declined_if_non_finite():
                features = await self._workers.run(self._model.infer, served.weights, activations)
            await channel.send(Features(), features)

    async def _receive(self, channel: Channel, studies: int) -> Buffer:
        await channel.send(Grant())
        reach("trunk.granted")
        await channel.receive(Activations)
        activations = await channel.receive_payload(studies * self._model.cut.activation_bytes)
        reach("trunk.received")
        return activations

    async def _forward(
        self, channel: Channel, studies: int, read: Callable[[], Served]
    ) -> tuple[Served, TrunkPass]:
        activations = await self._receive(channel, studies)
        served = read()  # chosen as late as can be, to be the least stale
        with self._grants.computing(), declined_if_non_finite():
            trunk_pass = await self._workers.run(self._model.forward, served.weights, activations)
        await channel.send(Features(), trunk_pass.features)
        reach("trunk.forwarded")
        return served, trunk_pass

    async def _backward(
        self, channel: Channel, studies: int, trunk_pass: TrunkPass
    ) -> tuple[memoryview, bytes]:
        await channel.receive(FeatureGradient)
        feature_gradient = await channel.receive_payload(studies * self._model.cut.feature_bytes)
        with self._grants.computing(), declined_if_non_finite():
            gradients = await self._workers.run(trunk_pass.backward, feature_gradient)
        reach("trunk.backwarded")
        return gradients

    async def _require(self, caught_up: Callable[[], bool]) -> None:
        if not self._follower.ready or not await self._changed.until(caught_up, 1.0):
            raise DeclinedError("not-ready")
