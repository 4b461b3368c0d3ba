"""Writes a hospital's losses and scores for its own staff, to metrics.jsonl and for TensorBoard.

A score waits until the disk has taken it, as the report would otherwise leave the hospital out.
A loss that the disk does not take is dropped, with a warning. Each line ends with a digest of the
rest, so that a damaged one is never taken for a score.

The weights at a hospital's own epochs' ends are in no snapshot, so their scores cannot be made
again. Nor can any score once the studies have changed. The scores therefore have a *spare* copy
outside the state folder, and each mends the other.
"""

import contextlib
import errno
import logging
import os
from collections.abc import Iterable, Iterator
from pathlib import Path

import msgspec

from splitledger.identity.credentials import write_private
from splitledger.learning.scores import coverage
from splitledger.monitoring.curves import Curves
from splitledger.protocol.models import Scores
from splitledger.protocol.steps import digest
from splitledger.storage.files import insist
from splitledger.system.concurrency import Waits

log = logging.getLogger(__name__)

_BEFORE_DIGEST = b',"digest":"'
_Lines = dict[tuple[bool, int], bytes]  # by whether each is the final one, and by its epochs


class Note(msgspec.Struct):
    """A line of a hospital's metrics: the loss of a step, or scores."""

    step: int | None = None
    loss: float | None = None
    epochs: int = 0
    final: bool = False
    scores: Scores | None = None


_decode = msgspec.json.Decoder(Note).decode


def notes_in(lines: Iterable[bytes]) -> Iterator[Note]:
    """Without those that are torn or damaged."""
    for line in filter(_is_sound, lines):
        with contextlib.suppress(msgspec.DecodeError):  # as a loss that is not a number is null
            yield _decode(line)


def lines_of(state: Path) -> list[bytes]:
    try:
        return metrics_path(state).read_bytes().splitlines()
    except FileNotFoundError:
        return []


class MetricsFiles:
    """Implements `MetricsLog`."""

    def __init__(self, state: Path, waits: Waits, spare: Path | None = None) -> None:
        self._waits, self._spare = waits, spare
        with contextlib.ExitStack() as files:
            self._metrics = _open_lines(metrics_path(state))
            files.callback(os.close, self._metrics)
            notes = notes_in(lines := lines_of(state))  # only now, as a torn line may be cut off
            self._of_epochs = _mend(self._metrics, lines, spare) if spare else {}
            self._curves = files.enter_context(contextlib.closing(Curves(state / "tensorboard")))
            self._files = files.pop_all()
        self._noted = {None if each.final else each.epochs for each in notes if each.step is None}
        self.loss: float | None = None
        self.scores: Scores | None = None

    def has_lost_scores(self, epochs: int | None) -> bool:
        return epochs not in self._noted

    def note_loss(self, index: int, loss: float) -> None:
        try:
            _append_line(self._metrics, _line_of({"step": index, "loss": loss}))
        except OSError as error:
            log.warning("could not write to the metrics file: %s", error)
        self._curves.add(index, {"training/loss": loss})
        self.loss = loss

    async def note_scores(self, epochs: int, version: int, final: bool, scores: Scores) -> None:
        await self._keep({"epochs": epochs, "version": version, "final": final, "scores": scores})
        metric = scores.metric.lower()
        scalars = {"held_out/loss": scores.loss, f"held_out/{metric}": scores.mean}
        scalars |= {f"{metric}/{finding}": each.value for finding, each in scores.measures.items()}
        self._curves.add(epochs, {tag: each for tag, each in scalars.items() if each is not None})
        self.scores = scores
        mean = "undefined" if scores.mean is None else f"{scores.mean:.3f}"
        words = f"{scores.metric} {mean} {coverage(scores.measures)}"
        log.info("after %d epochs: held-out %s, loss %.4f", epochs, words, scores.loss)

    async def note_no_scores(self, epochs: int, final: bool) -> None:
        await self._keep({"epochs": epochs, "final": final, "scores": None})

    async def _keep(self, line: dict[str, object]) -> None:
        async def write() -> None:
            if self._spare and (new := _by_epoch([_line_of(line)])):
                self._of_epochs = _spared(self._spare) | self._of_epochs | new
                write_private(self._spare, _joined(self._of_epochs))
            _append_line(self._metrics, _line_of(line))
            os.fsync(self._metrics)

        await insist(write, self._waits)

    def close(self) -> None:
        self._files.close()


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


def _with_digest(fields: bytes) -> bytes:
    return b'%b%b%b"}' % (fields, _BEFORE_DIGEST, digest(fields)[:8].hex().encode())


def _is_sound(line: bytes) -> bool:
    return line == _with_digest(line.rpartition(_BEFORE_DIGEST)[0])


def _line_of(fields: dict[str, object]) -> bytes:
    return _with_digest(msgspec.json.encode(fields).removesuffix(b"}"))


def _by_epoch(lines: list[bytes]) -> _Lines:
    """Returns the last sound line with scores of each epoch."""
    read = ((note, line) for line in lines if b'"scores"' in line for note in notes_in([line]))
    return {(note.final, note.epochs): line for note, line in read if note.scores}


def _joined(lines: _Lines) -> bytes:
    return b"".join(line + b"\n" for line in lines.values())


def _spared(spare: Path) -> _Lines:
    return _by_epoch(spare.read_bytes().splitlines() if spare.exists() else [])


def merged_spares(*spares: bytes) -> bytes:
    """Returns the sound lines of all these copies. Of one epoch's, the last copy's stands."""
    return _joined(_by_epoch([line for spare in spares for line in spare.splitlines()]))


def mend_scores(state: Path, spare: Path) -> None:
    """For a job that is not trained just now."""
    if spare.exists() or metrics_path(state).exists():
        descriptor = _open_lines(metrics_path(state))
        try:
            _mend(descriptor, lines_of(state), spare)
            os.fsync(descriptor)
        finally:
            os.close(descriptor)


def _mend(descriptor: int, lines: list[bytes], spare: Path) -> _Lines:
    own, spared = _by_epoch(lines), _spared(spare)
    for epoch in sorted(spared.keys() - own.keys()):
        _append_line(descriptor, spared[epoch])
    if (both := spared | own) != spared:
        write_private(spare, _joined(both))
    return both


def _append_line(descriptor: int, line: bytes) -> None:
    """A disk that fills may take only a part of the line, which the next would run into."""
    line += b"\n"
    if (written_bytes := os.write(descriptor, line)) < len(line):
        os.ftruncate(descriptor, os.fstat(descriptor).st_size - written_bytes)
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
