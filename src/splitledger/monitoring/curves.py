"""Scalars in the file format that TensorBoard reads, as tensorboardX encodes them.

Its `SummaryWriter` is not used: after one error of the disk its thread ends, and the next few
scalars block their caller for ever.
"""

import contextlib
import logging
import time
from pathlib import Path

from tensorboardX import RecordWriter
from tensorboardX.proto.event_pb2 import Event

log = logging.getLogger(__name__)


class Curves:
    """Each process has a file of its own, so that a torn record can only be a file's last."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._file: RecordWriter | None = None

    def add(self, step: int, scalars: dict[str, float]) -> None:
        values = [{"tag": tag, "simple_value": value} for tag, value in scalars.items()]
        event = Event(wall_time=time.time(), step=step, summary={"value": values})
        try:
            file = self._opened()
            file.write(event.SerializeToString())
            file.flush()
        except OSError as error:
            log.warning("could not add to the curves: %s", error)

    def close(self) -> None:
        if self._file is not None:
            with contextlib.suppress(OSError):  # of which `add` has warned
                self._file.close()

    def _opened(self) -> RecordWriter:
        if self._file is None:
            self._folder.mkdir(exist_ok=True)
            self._file = RecordWriter(str(self._folder / f"events.out.tfevents.{time.time_ns()}"))
            self._file.write(Event(file_version="brain.Event:2").SerializeToString())
        return self._file
