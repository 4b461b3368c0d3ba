"""The bytes and the arithmetic of a step that has been granted, up to its vote."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass, field

from splitledger.config.job import Job
from splitledger.hospital.boundary import Exchange, Parcel, Unfinished
from splitledger.hospital.store import Store
from splitledger.protocol.messages import Submission, Vote
from splitledger.protocol.models import Buffer, HospitalPass
from splitledger.protocol.points import reach
from splitledger.protocol.ports import Workers, declined_if_non_finite
from splitledger.protocol.steps import Step, digest
from splitledger.protocol.verdicts import receipt_for
from splitledger.system.concurrency import now_s, stop


@dataclass
class Work:
    step: Step
    stamp: bytes  # stands for the studies that it reads
    weights: bytes  # the hospital's, when it was submitted
    private_version: int  # how many saved steps those hold
    inputs: Callable[[], bytes] = field(default=bytes, kw_only=True)  # see `Store.vouch`
    loss: float = field(default=0.0, init=False)
    # Of its upload, its download, and its computing here.
    longest_stage_s: float = field(default=0.0, init=False)


@dataclass
class Computing:
    _job: Job
    _workers: Workers
    _store: Store

    async def until_voted(
        self,
        work: Work,
        own: HospitalPass,
        activations: Parcel | Unfinished,
        exchange: Exchange,
    ) -> None:
        step = work.step
        exchange.of_studies(self._job.batch_studies(step.id.hospital, step.batch))
        submission = self._store.signer.signed(Submission(step, self._store.state.position))
        await exchange.upload(activations, submission, self._workers)
        features = await exchange.features()
        of_features = digest(features)  # before a head can change them in place
        with declined_if_non_finite():
            turning_s = now_s()
            feature_gradient = await self._workers.run(own.turn, features)
            head_s = now_s() - turning_s
            activation_gradient = await exchange.turn_back(feature_gradient, own.arriving)
            downloaded_s = now_s()
            if exchange.said.receipt:
                later = await self._workers.run(_digests_of, feature_gradient, activation_gradient)
                if exchange.said.receipt != receipt_for(activations.digest, of_features, *later):
                    await exchange.dispute()
            gradient = await self._workers.run(own.finish, activation_gradient)
        computing_s = head_s + now_s() - downloaded_s
        work.longest_stage_s = max(exchange.upload_s, exchange.download_s, computing_s)
        work.loss = own.loss
        recording = asyncio.create_task(self._record(work, gradient))
        try:  # the vote's line in the egress record is synced meanwhile
            read = exchange.said.version, work.private_version
            voted = self._store.vouch(step, gradient, work.inputs())
            vote = Vote(step, *read, exchange.said.trunk_digest, voted)
            await exchange.vote(self._store.signer.signed(vote), turn=lambda: recording)
        finally:
            await stop(recording)

    async def _record(self, work: Work, gradient: bytes) -> None:
        await self._store.record(work.step.id, gradient, work.stamp)
        reach("hospital.recorded")


def _digests_of(*payloads: Buffer) -> list[bytes]:
    return [digest(each) for each in payloads]
