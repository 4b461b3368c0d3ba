"""The files in which a hospital tells its own people how it is doing: history, metrics and curves.

The history must have every line. Those that a full disk refuses are held, and `sync` waits until
the disk has taken them. The hospital asks for no news meanwhile, so few are ever held. A loss or a
score that the disk refuses is dropped, with a warning.
"""

import asyncio
import collections
import contextlib
import logging
import os
import time
from pathlib import Path
from typing import Literal

import msgspec

from splitledger.concurrency import Waits
from splitledger.monitoring.curves import Curves
from splitledger.protocol.models import Scores
from splitledger.protocol.steps import digest
from splitledger.storage.files import insist

log = logging.getLogger(__name__)

_MEMO_BYTES = 4096  # written over in place, so that it takes one call and no new space


class DiaryFiles:
    """Implements `Diary`."""

    def __init__(self, state: Path, history: Path, waits: Waits) -> None:
        self._waits = waits
        history.parent.mkdir(parents=True, exist_ok=True)
        self._history = _open_lines(history)
        self._metrics = _open_lines(metrics_path(state))
        self._memo = os.open(state / "memo", os.O_RDWR | os.O_CREAT, 0o644)
        self._curves = Curves(state / "tensorboard")
        self._unwritten = b""  # of the history
        self._newest_memo = b""
        self.told: collections.Counter[str] = collections.Counter()
        self.loss: float | None = None
        self.auroc: float | None = None

    def tell(
        self, step_id: str, event: Literal["submitted", "saved", "refused"], memo: bytes
    ) -> None:
        self.told[event] += 1
        self._unwritten += _line({"time": time.time(), "step_id": step_id, "event": event})
        self._newest_memo = memo
        with contextlib.suppress(OSError):  # `sync` tries again
            self._write_history()

    async def sync(self) -> None:
        async def write() -> None:
            self._write_history()

        if self._unwritten:
            await insist(write, self._waits)
        try:
            await asyncio.to_thread(os.fdatasync, self._history)
        except OSError as error:
            log.warning("could not sync the history: %s", error)

    def memo(self) -> bytes | None:
        sealed = os.pread(self._memo, _MEMO_BYTES, 0)
        memo = sealed[18 : 18 + int.from_bytes(sealed[16:18])]
        return memo if digest(memo) == sealed[:16] else None

    def note_loss(self, index: int, loss: float) -> None:
        _append(self._metrics, {"step": index, "loss": loss})
        self._curves.add(index, {"training/loss": loss})
        self.loss = loss

    def note_scores(self, epochs: int, version: int, final: bool, scores: Scores) -> None:
        line = {"epochs": epochs, "version": version, "final": final, "scores": scores}
        _append(self._metrics, line)
        os.fsync(self._metrics)
        scalars = {"held_out/loss": scores.loss, "held_out/auroc": scores.auroc}
        scalars |= {f"auroc/{finding}": area for finding, area in scores.auroc_by_finding.items()}
        self._curves.add(epochs, {tag: each for tag, each in scalars.items() if each is not None})
        self.auroc = scores.auroc
        auroc = "undefined" if scores.auroc is None else f"{scores.auroc:.3f}"
        log.info("after %d epochs: held-out AUROC %s, loss %.4f", epochs, auroc, scores.loss)

    def close(self) -> None:
        self._curves.close()
        for descriptor in (self._history, self._metrics, self._memo):
            os.close(descriptor)

    def _write_history(self) -> None:
        """The memo last, since after a restart nothing that it covers is told again."""
        while self._unwritten:
            self._unwritten = self._unwritten[os.write(self._history, self._unwritten) :]
        memo = self._newest_memo
        sealed = digest(memo) + len(memo).to_bytes(2) + memo
        try:
            os.pwrite(self._memo, sealed.ljust(_MEMO_BYTES, b"\0"), 0)
        except OSError as error:
            log.warning("could not keep the memo: %s", error)


def metrics_path(state: Path) -> Path:
    return state / "metrics.jsonl"


def _open_lines(path: Path) -> int:
    """Cuts off a last line that a loss of power has torn, which the next would run into."""
    descriptor = os.open(path, os.O_RDWR | os.O_APPEND | os.O_CREAT, 0o644)
    whole_bytes = size_bytes = os.fstat(descriptor).st_size
    while whole_bytes and os.pread(descriptor, 1, whole_bytes - 1) != b"\n":
        whole_bytes -= 1
    if whole_bytes < size_bytes:
        os.ftruncate(descriptor, whole_bytes)
    return descriptor


def _line(fields: dict[str, object]) -> bytes:
    return msgspec.json.encode(fields) + b"\n"


def _append(descriptor: int, fields: dict[str, object]) -> None:
    try:
        os.write(descriptor, _line(fields))
    except OSError as error:
        log.warning("could not write a line: %s", error)
