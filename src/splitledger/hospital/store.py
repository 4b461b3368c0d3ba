"""What a hospital keeps on its disk: a checkpoint of its standing, and the gradients since.

All of it follows from the hospital's studies, its secret and its feed of facts. The disk only saves
time. So there is one way to recover, whether the disk is current, old, empty or damaged: take what
it has, follow the feed from there, and compute again any gradient that is not found.
"""

import msgspec

from splitledger.config.job import Job
from splitledger.hospital.standing import Standing
from splitledger.protocol.accounts import Batches
from splitledger.protocol.entries import Save, encode
from splitledger.protocol.models import HospitalModel
from splitledger.protocol.ports import Records
from splitledger.protocol.steps import StepId, first_link, private_digest

CHECKPOINT_FACTS = 32


class Store:
    def __init__(
        self, name: str, run: str, job: Job, model: HospitalModel, secret: bytes, records: Records
    ) -> None:
        self._secret = secret
        self._records = records
        if stored := records.read("checkpoint", 0):
            self.standing = msgspec.msgpack.decode(stored, type=Standing)
        else:
            batches = Batches(job.steps_of(name))
            self.standing = Standing(batches, [model.initial_state()], first_link(run))
        self._checkpointed = self.standing.heard

    def digest(self, data: bytes) -> bytes:
        """Keyed by the hospital's secret, so it may leave."""
        return private_digest(self._secret, data)

    async def record(self, step: StepId, gradient: bytes) -> None:
        await self._records.write([("gradients", _key(step.incarnation, step.sequence), gradient)])

    def gradient(self, save: Save) -> bytes | None:
        """None unless the disk has the very gradient that was saved."""
        step = save.step.id
        stored = self._records.read("gradients", _key(step.incarnation, step.sequence))
        return stored if stored and self.digest(stored) == save.private_digest else None

    @property
    def is_checkpoint_due(self) -> bool:
        return self.standing.heard - self._checkpointed >= CHECKPOINT_FACTS

    async def checkpoint(self, snapshot: int | None = None) -> None:
        """The one at a snapshot's marker is kept. Once history is pruned, replay begins there."""
        standing = self.standing
        self._checkpointed = standing.heard
        decided = ("gradients", _key(standing.incarnation, standing.sequence))
        keys = [("checkpoint", 0)] + ([] if snapshot is None else [("markers", snapshot)])
        stored = encode(standing)
        await self._records.write([(*key, stored) for key in keys], drop_below=decided)


def _key(incarnation: int, sequence: int) -> int:
    return incarnation << 32 | sequence
