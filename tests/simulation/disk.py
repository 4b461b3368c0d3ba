"""Disks with a page cache, and the stores that nodes keep on them.

A write first becomes visible, and later durable. If its process is killed in between, the next
process reads it like any other, and it may still be lost when the power goes. The real stores turn
a torn write into a lost one, by a checksum or a rename, so here it is lost whole.
"""

import asyncio
import contextlib
import enum
import errno
import functools
import os
from collections.abc import Callable, Hashable, Sequence

from blake3 import blake3

from splitledger.protocol.models import Allocate, Buffer
from splitledger.protocol.ports import DamagedError, Row
from splitledger.protocol.steps import Blob, digest
from splitledger.storage.blobs import Draft
from splitledger.system.concurrency import Waits
from tests.simulation.world import Process, World, wake


class Harm(enum.Enum):
    GARBLED = enum.auto()
    MISSING = enum.auto()


Change = dict[Hashable, bytes | None]  # all or nothing; None deletes
Contents = dict[Hashable, bytes | Harm]


class Shelf:
    """What one fsync covers: a database, or a folder."""

    def __init__(self) -> None:
        self.visible: Contents = {}
        self.durable: Contents = {}
        self.lost: Contents = {}  # was durable until a fault took it: no node is to blame
        self.all_lost: list[tuple[Hashable, bytes | Harm]] = []  # a name may be lost twice
        self._unsynced: list[Change] = []

    def change(self, change: Change) -> None:
        _apply(change, self.visible)
        self._unsynced.append(change)

    def sync(self) -> None:
        for change in self._unsynced:
            _apply(change, self.durable)
        self._unsynced.clear()

    def lose_power(self, world: World) -> None:
        kept = world.chance.choice([0, world.chance.randint(0, len(self._unsynced))])
        world.seen["unsynced write lost"] += len(self._unsynced) - kept
        for change in self._unsynced[:kept]:
            _apply(change, self.durable)
        self._unsynced.clear()
        self.visible = dict(self.durable)

    def replace(self, contents: Contents) -> None:
        self.lost |= {key: value for key, value in self.durable.items() if isinstance(value, bytes)}
        self.all_lost += self.durable.items()
        self.visible, self.durable, self._unsynced = dict(contents), dict(contents), []

    def rot(self, key: Hashable) -> None:
        """Under a process that runs on."""
        self.lost[key] = self.durable[key]
        self.visible[key] = self.durable[key] = Harm.GARBLED

    def kept(self, key: Hashable) -> bool:
        return key in self.durable or key in self.lost

    def kept_value(self, value: bytes) -> bool:
        return value in self.durable.values() or value in self.lost.values()

    def whole(self, key: Hashable) -> bool:
        return isinstance(self.durable.get(key), bytes)


def _apply(change: Change, contents: Contents) -> None:
    for key, value in change.items():
        if value is None:
            contents.pop(key, None)
        else:
            contents[key] = value


class Disk:
    def __init__(self, world: World, sync_s: float) -> None:
        self.world = world
        self.shelves = self.records, self.blobs, self.parts = [Shelf() for _ in range(3)]
        self.settlements = self.blobs  # a hospital's, which has no blobs
        self.slowness = 1.0
        self.failing = 0  # full, or its fsyncs fail
        self.hung = 0  # a mirror's share never answers
        self.starved = 0  # of descriptors or of memory, or its reads give I/O errors
        self.errors: list[Exception] = []  # that this has caused
        self.was_damaged = False
        self.waits = Waits()  # of the process that uses it
        self._sync_s = sync_s

    def delay_s(self) -> float:
        return self.world.about(self._sync_s * self.slowness)

    def may_fail(self, port: str, share: float) -> None:
        """Fails that share of the calls, while the machine is starved."""
        if self.starved and self.world.chance.random() < share:
            self.world.seen[f"passing error in {port}"] += 1
            code = self.world.chance.choice([errno.EMFILE, errno.ENOMEM, errno.EIO, None])
            is_memory = not code or port == "workers"
            self.errors.append(MemoryError() if is_memory else OSError(code, os.strerror(code)))
            raise self.errors[-1]

    async def wait_out_errors(self, port: str) -> None:
        """For the ports that try again by themselves."""
        while self.starved and self.world.chance.random() < 0.3:
            self.world.seen[f"passing error in {port}"] += 1
            await asyncio.sleep(0.5)

    def writing(self) -> contextlib.AbstractContextManager[None]:
        """What `storage.files.insist` says meanwhile."""
        return self.waits.on("its disk to accept a write")

    def lose_power(self) -> None:
        for shelf in self.shelves:
            shelf.lose_power(self.world)

    def image(self) -> list[Contents]:
        return [dict(shelf.visible) for shelf in self.shelves]

    def restore(self, image: list[Contents]) -> None:
        for shelf, contents in zip(self.shelves, image, strict=True):
            shelf.replace(contents)
            self.was_damaged |= any(isinstance(value, Harm) for value in contents.values())

    def damaged_image(self) -> list[Contents]:
        chance, image = self.world.chance, self.image()
        share = chance.choice([0.02, 0.1, 0.5])
        for contents in chance.sample(image, chance.randint(1, len(image))):
            for key in contents:
                if chance.random() < share:
                    contents[key] = chance.choice([Harm.GARBLED, Harm.GARBLED, Harm.MISSING])
        return image


class _Store:
    """Writes as a thread does: one after another, and to the end even if nobody waits any more."""

    def __init__(self, process: Process, disk: Disk, shelf: Shelf) -> None:
        self._process = process
        self._disk = disk
        self._shelf = shelf
        self._queue: list[tuple[Callable[[], Change], asyncio.Future[None]]] = []

    async def _commit(self, change: Callable[[], Change]) -> None:
        written = self._process.create_future()
        self._queue.append((change, written))
        if len(self._queue) == 1:
            self._later(self._write)
        await written

    def _write(self) -> None:
        for change, _ in self._queue:
            self._shelf.change(change())
        self._later(functools.partial(self._sync, len(self._queue)))

    def _sync(self, count: int) -> None:
        self._shelf.sync()
        for _, written in self._queue[:count]:
            wake(written)
        del self._queue[:count]
        if self._queue:
            self._later(self._write)

    def _later(self, step: Callable[[], None]) -> None:
        if (process := self._process).alive:
            process.call_later(self._disk.delay_s() / 2, lambda: process.alive and step())

    async def _insist(self, change: Callable[[], Change]) -> None:
        with self._disk.writing():
            while self._disk.failing:
                self._disk.world.seen["write waited for the disk"] += 1
                await asyncio.sleep(0.5)
            await self._commit(change)


class FakeRecords(_Store):
    def __init__(
        self, process: Process, disk: Disk, on_write: Callable[[Row], None] = lambda _: None
    ) -> None:
        super().__init__(process, disk, disk.records)
        self._on_write = on_write

    def read(self, table: str, key: int) -> bytes | None:
        self._disk.may_fail("records", 0.03)
        value = self._shelf.visible.get((table, key))
        if value is Harm.GARBLED:
            raise DamagedError(f"record {key} of {table} fails its checksum")
        return None if value is Harm.MISSING else value

    def listed(self) -> list[tuple[str, int]]:
        return sorted(key for key, value in self._shelf.visible.items() if value != Harm.MISSING)

    async def write(self, rows: Sequence[Row], drop_below: tuple[str, int] | None = None) -> None:
        def change() -> Change:
            written: Change = {(table, key): value for table, key, value in rows}
            if drop_below:
                keys = [*self._shelf.visible, *written]
                written |= {k: None for k in keys if k[0] == drop_below[0] and k < drop_below}
            return written

        for row in rows:
            self._on_write(row)
        await self._insist(change)


class FakeBlobFiles(_Store):
    """The `Medium` under a real `BlobStore`."""

    def __init__(
        self, process: Process, disk: Disk, on_drop: Callable[[Blob], None] = lambda _: None
    ) -> None:
        super().__init__(process, disk, disk.blobs)
        self._on_drop = on_drop
        self._drafts: dict[Draft, bytes] = {}

    def found(self) -> list[Blob]:
        return [blob for blob, data in self._shelf.visible.items() if data != Harm.MISSING]

    async def changed(self, blobs: Sequence[Blob]) -> list[Blob]:
        return [each for each in blobs if self._shelf.visible.get(each) in (None, Harm.MISSING)]

    async def read(
        self, blob: Blob, part: slice, allocate: Allocate, so_far: blake3
    ) -> tuple[Buffer, int]:
        await asyncio.sleep(self._disk.delay_s() / 4)
        self._disk.may_fail("blobs", 0.8)
        data = self._shelf.visible.get(blob, Harm.MISSING)
        if data is Harm.MISSING:
            raise FileNotFoundError(f"{blob.kind} {blob.label}")
        if data is Harm.GARBLED:
            self._disk.world.seen["damaged blob read"] += 1
            data = b"garbled"
        so_far.update(data[part])
        (room := allocate(len(data[part])))[:] = data[part]
        return room, len(data)

    async def write(self, draft: Draft, chunk: Buffer, is_last: bool) -> None:
        if not is_last:
            await asyncio.sleep(self._disk.delay_s() / 4)
        draft.fill(chunk)
        blob, content = draft.blob, self._drafts.pop(draft, b"") + chunk
        if self._disk.failing or (is_last and digest(content) != blob.digest):
            await asyncio.sleep(0.001)
            raise OSError(f"cannot write {blob.kind} {blob.label}")
        if is_last:
            await self._commit(lambda: {blob: content})
        else:
            self._drafts[draft] = content

    def discard(self, draft: Draft) -> None:
        self._drafts.pop(draft, None)

    async def remove(self, blobs: Sequence[Blob]) -> None:
        for blob in blobs if self._process.alive else ():
            self._on_drop(blob)
            self._shelf.change({blob: None})
        await asyncio.sleep(0.001)


class FakeParts(_Store):
    def __init__(self, process: Process, disk: Disk, shelf: Shelf | None = None) -> None:
        super().__init__(process, disk, shelf or disk.parts)
        self._shelf.sync()  # as `PartFiles` does

    async def read(self, snapshot: int) -> bytes | None:
        await asyncio.sleep(0.001)
        try:
            self._disk.may_fail("parts", 0.5)
        except OSError:
            return None
        data = self._shelf.visible.get(snapshot)
        return {Harm.GARBLED: b"garbled", Harm.MISSING: None}.get(data, data)

    async def write(self, snapshot: int, data: Buffer) -> None:
        await self._insist(lambda: {snapshot: bytes(data)})


class FakeMirror(_Store):
    """On the `parts` shelf of a disk of its own."""

    def __init__(self, process: Process, disk: Disk) -> None:
        super().__init__(process, disk, disk.parts)

    async def names(self) -> list[str]:
        await self._reach()
        return [name for name, data in self._shelf.visible.items() if data != Harm.MISSING]

    async def read(self, name: str) -> bytes:
        await self._reach()
        data = self._shelf.visible.get(name, Harm.MISSING)
        if data is Harm.MISSING:
            raise FileNotFoundError(name)
        return b"garbled" if data is Harm.GARBLED else data

    async def write(self, name: str, data: bytes) -> None:
        await self._reach()
        await self._commit(lambda: {name: data})

    async def remove(self, name: str) -> None:
        await self._reach()
        if self._process.alive:
            self._shelf.change({name: None})

    async def shares_the_state_disk(self) -> bool:
        return False

    async def _reach(self) -> None:
        await asyncio.sleep(self._disk.delay_s() / 4)
        while self._disk.hung:
            await asyncio.sleep(0.5)
        if self._disk.failing:
            self._disk.world.seen["mirror unreachable"] += 1
            raise OSError(errno.EHOSTDOWN, "the share is gone")
