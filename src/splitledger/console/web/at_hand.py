"""What only the folder of a `run` shows: the hospitals' losses, scores and bytes, and its size.

Whoever can read that folder has every hospital's records anyway. On separate machines none of this
reaches the console, which then has only the scores that hospitals share.
"""

import collections
import contextlib
import math
import os
from collections.abc import Iterator
from pathlib import Path

import msgspec

from splitledger.config.folder import RunFolder
from splitledger.console.web.overview import Overview, by_epoch
from splitledger.hospital.metrics import Note, metrics_path, notes_in
from splitledger.hospital.traffic import SentBytes

_CURVE_POINTS = 100  # over the steps that the job has planned
_FEWEST_STEPS_A_POINT = 8  # as one batch's loss is mostly noise
_MEASURE_EVERY_S = 30.0


class _Report(msgspec.Struct):
    steps_per_s: float


class AtHand:
    def __init__(self, folder: RunFolder, planned_steps: int) -> None:
        self._folder = folder
        self._width = max(_FEWEST_STEPS_A_POINT, planned_steps // _CURVE_POINTS)
        self._read_bytes = collections.Counter[str]()
        self._losses: dict[int, tuple[int, float, float]] = {}  # count, and sums of step and loss
        self._scores: dict[int, dict[str, float]] = {}  # by epoch
        self._latest: dict[str, float] = {}
        self._sent: dict[str, SentBytes] = {}
        self._size_bytes, self._measured_at = 0, -math.inf

    def add_to(self, overview: Overview) -> None:
        """It blocks. It reads only the lines that have come since it was last called."""
        for hospital in overview.hospitals:
            for note in self._new_notes(hospital.name):
                self._note(hospital.name, note)
            hospital.own_score = self._latest.get(hospital.name)
            sent = SentBytes(self._folder.egress(hospital.name))
            hospital.sent_bytes = self._sent.setdefault(hospital.name, sent).by_purpose()
        if (
            abs(overview.time - self._measured_at) > _MEASURE_EVERY_S
            or overview.phase == "finished"
        ):
            self._size_bytes, self._measured_at = self._size(), overview.time
        overview.mean_steps_per_s = self._reported_speed()
        learning = overview.learning
        learning.is_at_hand, overview.folder_bytes = True, self._size_bytes
        learning.losses = sorted((at / n, loss / n) for n, at, loss in self._losses.values())
        learning.scores = by_epoch(self._scores, [each.name for each in overview.hospitals])

    def _reported_speed(self) -> float | None:
        """The report's is from the hospitals' own histories, and is the one that `run` prints."""
        with contextlib.suppress(OSError, msgspec.DecodeError):
            return msgspec.json.decode(self._folder.report.read_bytes(), type=_Report).steps_per_s
        return None

    def _new_notes(self, hospital: str) -> Iterator[Note]:
        with (
            contextlib.suppress(OSError),
            metrics_path(self._folder.state(hospital)).open("rb") as f,
        ):
            if os.fstat(f.fileno()).st_size >= self._read_bytes[hospital]:  # or it lost its disk
                f.seek(self._read_bytes[hospital])
            start, text = f.tell(), f.read()
            self._read_bytes[hospital] = start + text.rfind(b"\n") + 1
            yield from notes_in(text.split(b"\n")[:-1])

    def _note(self, hospital: str, note: Note) -> None:
        if note.step is not None and note.loss is not None:
            count, steps, losses = self._losses.get(point := note.step // self._width, (0, 0, 0))
            self._losses[point] = count + 1, steps + note.step, losses + note.loss
        elif note.scores and (mean := note.scores.mean) is not None:
            self._scores.setdefault(note.epochs, {})[hospital] = self._latest[hospital] = mean

    def _size(self) -> int:
        size_bytes = 0
        for folder, _, names in os.walk(self._folder.root):
            for name in names:
                with contextlib.suppress(OSError):  # as files come and go
                    size_bytes += Path(folder, name).lstat().st_blocks * 512
        return size_bytes
