"""A hospital's history on real files, across a loss of power and a full or failing disk."""

import asyncio
import collections
import contextlib
import errno
import json
import os
import random
from collections.abc import AsyncIterator
from pathlib import Path
from unittest import mock

import pytest

from splitledger.config.node import load_node
from splitledger.errors import BadInputError
from splitledger.hospital.history import History
from splitledger.hospital.history_file import HistoryFile, HistoryWriter
from splitledger.hospital.metrics import MetricsFiles, metrics_path
from splitledger.protocol.entries import Joined, Refused, Retired, Saved
from splitledger.protocol.messages import Follow, Item
from splitledger.protocol.models import Measure, Scores
from splitledger.protocol.steps import Step, StepId
from splitledger.system.concurrency import Waits, stop
from tests.protocol.scripts import A, prepare, step

START = StepId(A, 0, 0)


class PowerCutError(Exception):
    pass


class Disk:
    """Stands between the history and the kernel, and knows which bytes a power cut would leave."""

    def __init__(self, patch: pytest.MonkeyPatch, chance: random.Random) -> None:
        self.calls_left = 10**9  # until the process ends
        self.failing = 0.0  # the share of calls that fail
        self.syncs = 0
        self._chance, self._pwrite = chance, os.pwrite
        self._durable: dict[Path, bytearray] = collections.defaultdict(bytearray)
        self._dirty: dict[Path, list[tuple[int, bytes]]] = collections.defaultdict(list)
        patch.setattr(os, "pwrite", self._write)
        patch.setattr(os, "fdatasync", self._sync)
        patch.setattr("splitledger.hospital.history_file.sync_folder", lambda _: None)

    def lose_power(self) -> None:
        """Any unsynced write is kept, lost, or torn."""
        for path in {*self._durable, *self._dirty}:
            for offset, data in self._dirty.pop(path, []):
                kept = self._chance.choice([0, len(data), self._chance.randrange(len(data))])
                self._settle(path, offset, data[:kept])
            path.write_bytes(self._durable[path])

    def _settle(self, path: Path, offset: int, data: bytes) -> None:
        if data:
            durable = self._durable[path]
            durable += bytes(max(0, offset - len(durable)))
            durable[offset : offset + len(data)] = data

    def _call(self, descriptor: int) -> Path:
        self.calls_left -= 1
        if self.calls_left < 0:
            raise PowerCutError
        return Path(f"/proc/self/fd/{descriptor}").readlink()

    def _write(self, descriptor: int, data: bytes, offset: int) -> int:
        path = self._call(descriptor)
        if self._chance.random() < self.failing:
            raise OSError(errno.ENOSPC, "No space left on device")
        if self._chance.random() < self.failing:
            data = data[: 1 + len(data) // 2]
        self._dirty[path].append((offset, data))
        return self._pwrite(descriptor, data, offset)

    def _sync(self, descriptor: int) -> None:
        path = self._call(descriptor)
        self.syncs += 1
        dirty = self._dirty.pop(path, [])
        if self._chance.random() < self.failing:  # Linux then takes those pages for clean
            raise OSError(errno.EIO, "Input/output error")
        for offset, data in dirty:
            self._settle(path, offset, data)


def insisting(call, *arguments):
    while True:
        with contextlib.suppress(OSError):
            return call(*arguments)


def numbered(first: int, end: int) -> bytes:
    return b"".join(b"%999d\n" % number for number in range(first, end))


@pytest.mark.parametrize("failing", [0.0, 0.2])
def test_every_line_is_there_once_wherever_the_power_goes(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, failing: float
) -> None:
    chance, path = random.Random(0), tmp_path / "history.jsonl"
    disk, promised, shown = Disk(monkeypatch, chance), 0, b""
    disk.failing = failing
    for _ in range(300):
        file, disk.calls_left = (
            HistoryFile(path),
            chance.choice([2, 5, 30]) + chance.randrange(-2, 3),
        )
        with contextlib.suppress(PowerCutError):
            count = int(insisting(file.resume) or 0)
            assert path.read_bytes() == numbered(0, count)
            assert count >= promised and path.read_bytes().startswith(shown)
            while True:
                promised, count = count, count + chance.randint(1, 3)
                insisting(file.append, numbered(promised, count), b"%d" % count)
        with monkeypatch.context() as dead:
            dead.setattr(os, "fdatasync", lambda _: None)
            file.close()
        if b"\0" not in (seen := path.read_bytes()):
            shown = max(shown, seen, key=len)  # whoever reads it live is never contradicted
        if chance.random() < 0.6:  # or else it was only killed
            disk.lose_power()
    assert promised > 300


@contextlib.asynccontextmanager
async def started(folder: Path, oldest: StepId = START, run: str = "run") -> AsyncIterator[History]:
    with contextlib.closing(HistoryWriter(folder / "history.jsonl", Waits())) as writer:
        history = History(run, writer)
        await history.resume(oldest)
        writing = asyncio.create_task(history.keep_writing())
        yield history
        await history.sync()
        await stop(writing)


def saved(of: Step) -> Saved:
    return Saved(prepare(of), 0, 1.0, 0.0)


def told(folder: Path) -> list[str]:
    lines = map(json.loads, (folder / "history.jsonl").read_bytes().splitlines())
    return [f"{line['step_id'].rpartition('/')[2]} {line['event']}" for line in lines]


def test_a_feed_that_is_heard_again_gives_each_step_one_outcome(tmp_path: Path) -> None:
    feed = [Joined(A, 1, b"", b"", 64), saved(step(0)), saved(step(1)), Joined(A, 2, b"", b"", 64)]

    async def live() -> None:
        async with started(tmp_path) as history:
            for sequence in range(3):
                history.submitted(step(sequence))
            history.hear(feed[1])
        for _ in range(2):
            async with started(tmp_path) as history:
                for fact in feed:
                    history.hear(fact)

    asyncio.run(live())
    assert told(tmp_path)[3:] == ["0 saved", "1 saved", "2 refused"]


@pytest.mark.parametrize("later", [{"oldest": StepId(A, 1, 1)}, {"run": "another"}])
def test_a_step_whose_outcome_it_will_not_hear_is_not_called_refused(tmp_path: Path, later) -> None:
    async def live() -> None:
        async with started(tmp_path) as history:
            history.submitted(step(0))
        async with started(tmp_path, **later) as history:
            history.hear(Joined(A, 2, b"", b"", 64))

    asyncio.run(live())
    assert told(tmp_path) == ["0 submitted"]


@pytest.mark.parametrize("harm", ["newest", "both", "deleted"])
def test_a_damaged_record_of_progress_gives_no_step_two_outcomes_or_none(tmp_path, harm) -> None:
    progress = tmp_path / "history.progress"
    feed = [saved(step(0)), saved(step(1)), saved(step(2)), Joined(A, 2, b"", b"", 64)]

    async def live() -> None:
        async with started(tmp_path) as history:
            history.submitted(step(0))
            history.submitted(step(1))
            await history.sync()
            history.hear(feed[0])
            history.submitted(step(2))
            history.submitted(step(3))
        slots = bytearray(progress.read_bytes())
        for start in (0,) if harm == "newest" else (0, 1 << 18):
            slots[start + 25] ^= 1
        progress.write_bytes(b"" if harm == "deleted" else slots)
        async with started(tmp_path) as history:
            assert history.left_open(1) == ((step(1),) if harm == "newest" else ())
        async with started(tmp_path) as history:
            for fact in feed:
                history.hear(fact)

    asyncio.run(live())
    outcomes = [line for line in told(tmp_path) if "submitted" not in line]
    assert outcomes == ["0 saved", "1 saved", "2 saved", "3 refused"]


def test_a_history_that_is_behind_the_state_folder_says_so(tmp_path: Path, caplog) -> None:
    async def live() -> None:
        async with started(tmp_path) as history:
            history.submitted(step(0))
        async with started(tmp_path, oldest=StepId(A, 1, 1)):
            pass

    asyncio.run(live())
    assert "the history file is older than the state folder" in caplog.text


def test_an_outcome_and_the_next_submission_share_one_sync(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    disk = Disk(monkeypatch, random.Random(0))

    async def live() -> None:
        async with started(tmp_path) as history:
            for sequence in range(1000):
                history.hear(saved(step(sequence - 1)))
                await asyncio.sleep(0)
                history.submitted(step(sequence))
                await asyncio.gather(history.sync(), history.sync())

    asyncio.run(live())
    assert 1000 < disk.syncs < 1030


def test_a_history_that_was_moved_away_begins_again_without_a_hole(tmp_path: Path) -> None:
    path = tmp_path / "history.jsonl"
    with contextlib.closing(HistoryFile(path)) as file:
        file.resume()
        file.append(numbered(0, 10), b"")
        file.append(numbered(10, 11), b"open")
    path.unlink()
    with contextlib.closing(HistoryFile(path)) as file:
        assert file.resume() == b"open"
        file.append(numbered(11, 12), b"")
    assert path.read_bytes() == numbered(11, 12)


def test_two_processes_cannot_write_one_history(tmp_path: Path) -> None:
    path = tmp_path / "history.jsonl"
    with contextlib.closing(HistoryFile(path)), pytest.raises(BadInputError, match="`history`"):
        HistoryFile(path)


def test_the_history_is_never_in_the_state_folder(tmp_path: Path) -> None:
    path = tmp_path / "node.toml"
    node = f'name="{A}"\nrun="r"\njob="job.toml"\ncredentials="keys"\nstate="state"\nservers={{}}\n'
    path.write_text(node)
    assert load_node(path).history_path == tmp_path / "keys/history.jsonl"
    path.write_text(f'{node}history="state/history.jsonl"')
    with pytest.raises(BadInputError, match="`history` is inside `state`"):
        load_node(path)


@pytest.mark.parametrize("name", ["history.jsonl", "metrics.jsonl"])
def test_a_start_that_fails_does_not_lock_the_next_one_out(tmp_path, monkeypatch, name) -> None:
    """The hospital starts again in the same process, where a lock that was left would last."""
    history, real_open = tmp_path / "history.jsonl", os.open

    def short_of_descriptors(path: Path, *more: int) -> int:
        if Path(path).name == name:
            raise OSError(errno.EMFILE, "Too many open files")
        return real_open(path, *more)

    def start() -> None:
        with contextlib.closing(HistoryWriter(history, Waits())):
            MetricsFiles(tmp_path, Waits()).close()

    with monkeypatch.context() as patch, pytest.raises(OSError, match="Too many"):
        patch.setattr(os, "open", short_of_descriptors)
        start()
    start()


def test_a_join_names_only_the_steps_of_the_self_that_it_fences(tmp_path: Path) -> None:
    async def live() -> None:
        async with started(tmp_path) as history:
            history.submitted(step(0))
            history.submitted(later := step(0, incarnation=2))
            assert history.left_open(2) == (later,)

    asyncio.run(live())


@pytest.mark.parametrize(("run", "place"), [("run", (7, b"seventh")), ("another", (2, b"second"))])
def test_a_server_is_held_to_the_furthest_place_that_this_runs_history_has_seen(run, place) -> None:
    async def live() -> None:
        history = History("run", store := mock.AsyncMock())
        writing = asyncio.create_task(history.keep_writing())
        for position, chain_hash in (7, b"seventh"), (3, b"third"):
            history.note_place(Item(position, chain_hash, Retired(A)))
        history.submitted(step(0))
        await history.sync()
        await stop(writing)
        store.resume.return_value = store.tell.await_args.args[1]
        await (history := History(run, store)).resume(START)
        assert history.vouched(Follow(1, 2, b"second")) == Follow(1, *place)

    asyncio.run(live())


def test_a_refusal_or_a_retirement_closes_a_step_once(tmp_path: Path) -> None:
    async def live() -> None:
        async with started(tmp_path) as history:
            history.submitted(step(0))
            history.submitted(step(1))
        async with started(tmp_path, oldest=step(0).id) as history:
            for fact in *[Refused(step(0), "no-room")] * 2, Retired(A):
                history.hear(fact)

    asyncio.run(live())
    assert told(tmp_path)[2:] == ["0 refused", "1 refused"]


def test_a_score_waits_for_a_full_disk(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    write, rooms_bytes = os.write, [5, 0, 9]  # for a loss, and for two tries at the score

    def filling(descriptor: int, data: bytes) -> int:
        if not data.startswith(b"{") or not rooms_bytes:
            return write(descriptor, data)
        if room_bytes := rooms_bytes.pop(0):
            return write(descriptor, data[:room_bytes])
        raise OSError(errno.ENOSPC, "No space left on device")

    with contextlib.closing(MetricsFiles(tmp_path, Waits())) as files:
        monkeypatch.setattr(os, "write", filling)
        files.note_loss(0, 0.5)
        asyncio.run(files.note_scores(1, 2, True, Scores(0.5, "AUROC", {"a": Measure(0.9, {})})))
    assert json.loads(metrics_path(tmp_path).read_text())["final"]
