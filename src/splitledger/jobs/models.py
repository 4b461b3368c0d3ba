"""A hospital's finished models. Each is one sealed file among its credentials and in its mirror.

A *model* is the hospital's part of one snapshot, with the record of all the studies behind those
weights, in however many jobs. The hospital keeps its last model of each job, and each model that a
job which it has approved starts from. That job copies the file, and needs no earlier job again.

A file is written whole or not at all, and nothing is deleted for it. So a hospital that is killed
meanwhile only does the work again, and the kits of release 0.2.0 gain their files in the same way.
"""

import asyncio
import contextlib
import re
from collections.abc import AsyncIterator
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from splitledger.config.timing import FAILING_APART_S
from splitledger.data import sides
from splitledger.errors import BadInputError
from splitledger.hospital.state import HospitalState
from splitledger.identity.credentials import Credentials, write_private
from splitledger.jobs.consent import started_from
from splitledger.jobs.folders import has_mirror_apart, lay_out, mirror_of, policy_of
from splitledger.jobs.queue_replica import QueueReplica
from splitledger.protocol.notices import Inheritance
from splitledger.protocol.ports import DamagedError
from splitledger.protocol.queue import Queued
from splitledger.protocol.steps import private_digest
from splitledger.storage.files import files_in, part_path, read_from_disk
from splitledger.storage.records import RecordImage

_MODEL = re.compile(r"model-[0-9]{1,18}")


class Model(msgspec.Struct, frozen=True, omit_defaults=True):
    weights: bytes
    record: sides.Sides  # with the window through which the job read its scans
    filed: bytes = b""  # the log's digest, if the weights were rebuilt past a wrong step


class _Shelf:
    """Holds a hospital's files of one job: on its own disks and, if asked, in its mirror."""

    def __init__(self, copy: QueueReplica, job: Queued, with_mirror: bool) -> None:
        config = lay_out(copy, job)
        self.own, self.state = Credentials(Path(config.credentials)), Path(config.state)
        self._run, self._has_mirror = job.run, with_mirror and bool(config.mirror)
        self._mirror, self._seals = mirror_of(copy, config)

    def path(self, name: str) -> Path:
        """Returns a place that outlasts the job's whole folder."""
        return self.own.enrolment / f"{self._run}.{name}"

    async def copies(self, name: str, *paths: Path) -> AsyncIterator[bytes]:
        """Yields those of the files that exist, and then the mirror's file of that name."""
        for path in paths:
            if content := await asyncio.to_thread(_read, path):
                yield content
        if mirrored := await self._mirrored(name):
            yield mirrored

    async def record(self, path: Path) -> sides.Sides | None:
        """Returns a whole record of studies, if there is one that is not empty."""
        async for content in self.copies(path.name, path, self.own.spare(path)):
            with contextlib.suppress(BadInputError):  # another copy may be whole
                if (record := sides.decoded(path, content)) != sides.Sides():
                    return record
        return None

    async def model_names(self) -> set[str]:
        own = (
            path.name.partition(".")[2] for path in files_in(self.own.enrolment, f"{self._run}.*")
        )
        return set(filter(_MODEL.fullmatch, [*own, *await self._mirrored_names()]))

    async def model(self, name: str) -> Model | None:
        sealed = await asyncio.to_thread(_read, self.path(name))
        content = self._seals.opened(name, sealed) or await self._mirrored(name)
        return msgspec.msgpack.decode(content, type=Model) if content else None

    async def keep(self, name: str, model: Model) -> None:
        """Writes the model's file wherever it is missing or damaged."""
        content = msgspec.msgpack.encode(model, order="deterministic")
        sealed = self._seals.on(name, content) + content
        await asyncio.to_thread(_keep, self.path(name), sealed)
        if self._has_mirror and await self._mirrored(name) != content:
            await self._mirror.write(name, sealed)

    async def _mirrored_names(self) -> list[str]:
        if not self._has_mirror:
            return []
        # A share may hang. Python 3.11's `wait_for` could drop the cancellation that ends `start`.
        async with asyncio.timeout(FAILING_APART_S):
            return await self._mirror.names()

    async def _mirrored(self, name: str) -> bytes | None:
        is_there = name in await self._mirrored_names()
        return await self._seals.read(self._mirror, name) if is_there else None


class Models:
    """With `with_mirror`, each method raises `OSError` if it needs a mirror that is away."""

    def __init__(self, copy: QueueReplica, with_mirror: bool) -> None:
        self._copy, self._with_mirror = copy, with_mirror
        self._name, self._secret = copy.config.name, copy.credentials.secret()

    async def keep_all_of(self, job: Queued, has_left: bool = False) -> None:
        """Seals the models of a job in which the hospital trains no more, and mends their files.

        No history is kept for a hospital that `has_left`, so it then seals every snapshot.
        """
        shelf = self._shelf(job)
        held = await asyncio.to_thread(_parts_in, shelf.state)
        parts = [(snapshot, held[snapshot].filed) for snapshot in sorted(held)]
        wanted = dict(parts if has_left else parts[-1:])
        for heir in self._copy.queue.heirs_of(job):
            start = heir.plan.start
            if start and self._name in start.parts and heir.is_approved_by(self._name):
                wanted[start.snapshot] = start.parts[self._name]
        for snapshot, digest in wanted.items():
            await self._model(job, snapshot, digest)
        for name in await shelf.model_names():
            if model := await shelf.model(name):
                await shelf.keep(name, model)

    async def hand_to(self, job: Queued, needs_record: bool = True) -> bool:
        """Copies what a job starts from into its folder. Returns False if that is not to be had."""
        start, own = job.plan.start, self._shelf(job).own
        assert start
        if not (earlier := self._copy.queue.by_run.get(start.run)):
            return False
        weights, record = None, None
        if digest := start.parts.get(self._name):  # or it begins with a new bottom and head
            if model := await self._model(earlier, start.snapshot, digest):
                weights, record = model.weights, model.record
            elif not (weights := await self._weights(earlier, start.snapshot, digest)):
                return False
        # A job keeps the record that it began with, as its studies were divided by that one.
        record = await self._shelf(job).record(sides.inherited_path(own.folder)) or record
        record = record or await self._record_after(earlier, start.was_trained_by(self._name))
        if record is None and needs_record:
            return False
        # A later job looks past an empty record, and so still refuses.
        content = sides.joined([record] if record else []).encoded()
        await asyncio.to_thread(_keep, sides.inherited_path(own.folder), content)
        if weights:
            await asyncio.to_thread(_keep, own.start, weights)
        return True

    async def _model(self, job: Queued, snapshot: int, digest: bytes) -> Model | None:
        """Returns the model that the log names by this digest, and seals it here if that is new."""
        name = f"model-{snapshot}"
        model = await self._shelf(job).model(name)
        if not (model and digest in (private_digest(self._secret, model.weights), model.filed)):
            weights = await self._weights(job, snapshot, digest)
            if not (weights and (record := await self._record_after(job, has_trained=True))):
                return None
            filed = b"" if private_digest(self._secret, weights) == digest else digest
            model = Model(weights, record.keyed(self._secret), filed)  # which has proved the secret
        await _Shelf(self._copy, job, with_mirror=False).keep(name, model)
        return model

    async def _weights(self, job: Queued, snapshot: int, digest: bytes) -> bytes | None:
        """Returns those with this digest, or else those that were rebuilt past a wrong step."""
        shelf, remade = self._shelf(job), None
        own = (await asyncio.to_thread(_parts_in, shelf.state)).get(snapshot)

        async def candidates() -> AsyncIterator[bytes]:
            async for part in shelf.copies(f"part-{snapshot}", part_path(shelf.state, snapshot)):
                yield part
            for later in map(self._shelf, self._heirs_of(job)):
                path = later.own.start
                async for part in later.copies(path.name, path, later.own.spare(path)):
                    yield part
            async for checkpoint in shelf.copies(f"snapshot-{snapshot}"):
                yield msgspec.msgpack.decode(checkpoint, type=HospitalState).states[-1]

        async for weights in candidates():
            if (found := private_digest(self._secret, weights)) == digest:
                return weights
            remade = weights if own == (digest, found) else remade
        return remade

    async def _record_after(self, job: Queued, has_trained: bool) -> sides.Sides | None:
        """Returns the record of all the studies behind a job's weights, unless some is lost."""
        shelf, start = self._shelf(job), job.plan.start
        for name in await shelf.model_names():
            if model := await shelf.model(name):
                return model.record
        own = await shelf.record(sides.own_path(shelf.own.folder))
        before = await shelf.record(sides.inherited_path(shelf.own.folder))
        before = before or await self._record_of(start)
        if own and before:
            return replace(sides.joined([own, before]), window=own.window)
        for later in map(self._shelf, self._heirs_of(job)):  # each was given that very record
            if record := await later.record(sides.inherited_path(later.own.folder)):
                return record
        return None if has_trained and job.job.data.is_real else before

    async def _record_of(self, start: Inheritance | None) -> sides.Sides | None:
        if start is None:
            return sides.Sides()
        earlier = self._copy.queue.by_run.get(start.run)
        has_trained = start.was_trained_by(self._name)
        return await self._record_after(earlier, has_trained) if earlier else None

    def _heirs_of(self, job: Queued) -> list[Queued]:
        heirs = self._copy.queue.heirs_of(job)
        return [each for each in heirs if each.has_begun and each.is_approved_by(self._name)]

    def _shelf(self, job: Queued) -> _Shelf:
        return _Shelf(self._copy, job, self._with_mirror)


async def seal_start(copy: QueueReplica, job: Queued) -> bool:
    """Seals the model that a job starts from, and gives it to a mirror, which may be new and empty.

    Returns False if the hospital relies on a backup of its credentials, which would lack the model.
    With a mirror, a model that is lost is copied there once it has been rebuilt.
    """
    start, earlier = job.plan.start, started_from(copy, job)
    is_a_trial = copy.credentials.is_of_a_trial()  # in which one disk stands for all
    if not (start and earlier) or job.is_over or (is_a_trial and copy.config.mirror):
        return True
    wanted = earlier, start.snapshot, start.parts[copy.config.name]
    if has_mirror_apart(copy):
        try:
            if model := await Models(copy, with_mirror=True)._model(*wanted):
                await _Shelf(copy, earlier, with_mirror=True).keep(f"model-{start.snapshot}", model)
            return True
        except OSError as error:
            if not policy_of(copy).has_backup:
                raise BadInputError(
                    f"Job {job.name} is not approved, because the model that it starts from cannot "
                    f"be copied to the mirror {copy.config.mirror}: "
                    f"{str(error) or 'it does not answer'}. Repair the mirror, and approve the job."
                ) from None
    return bool(await Models(copy, with_mirror=False)._model(*wanted)) or is_a_trial


class _Digests(NamedTuple):
    filed: bytes
    own: bytes  # which differs if the part was rebuilt past a wrong step


def _parts_in(state: Path) -> dict[int, _Digests]:
    """Returns each part's digests, by snapshot. An image leaves the folder as it is."""
    with (
        contextlib.suppress(DamagedError, FileNotFoundError),
        contextlib.closing(RecordImage(state)) as records,
    ):
        if stored := records.read("checkpoint", 0):
            last = msgspec.msgpack.decode(stored, type=HospitalState)
            return {n: _Digests(last.remade.get(n, own), own) for n, own in last.parts.items()}
    return {}


def _read(path: Path) -> bytes:
    return read_from_disk(path) if path.exists() else b""


def _keep(path: Path, content: bytes) -> None:
    if _read(path) != content:
        write_private(path, content)
