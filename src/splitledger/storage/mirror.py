"""The folder of a hospital's mirror, which may be on a share that fails or never answers.

Each call runs on a thread that nothing joins, so a share that hangs cannot keep the process from
ending. The folder that the node file names is never made here: if it is missing, its disk is
probably not mounted, and copies would land on the wrong one.
"""

import asyncio
import threading
from collections.abc import Callable
from concurrent.futures import Future
from pathlib import Path
from typing import TypeVar

from splitledger.storage.files import sync_folder, write_durably

T = TypeVar("T")

_ONE_AT_A_TIME = threading.Lock()  # a write that nobody waits for any more may still hold its draft


class MirrorFolder:
    """Implements `MirrorFiles`. Several hospitals and runs may share a `root`."""

    def __init__(self, root: Path, run: str, hospital: str) -> None:
        self._folder = root / f"{run}.{hospital}"

    async def names(self) -> list[str]:
        def listed() -> list[str]:
            self._folder.mkdir(mode=0o700, exist_ok=True)
            sync_folder(self._folder.parent)
            return [path.name for path in self._folder.iterdir()]

        return await _apart(listed)

    async def read(self, name: str) -> bytes:
        return await _apart((self._folder / name).read_bytes)

    async def write(self, name: str, data: bytes) -> None:
        await _apart(lambda: write_durably(self._folder / name, data))

    async def remove(self, name: str) -> None:
        await _apart(lambda: (self._folder / name).unlink(missing_ok=True))


async def _apart(call: Callable[[], T]) -> T:
    done = Future[T]()
    done.set_running_or_notify_cancel()

    def work() -> None:
        try:
            with _ONE_AT_A_TIME:
                done.set_result(call())
        except Exception as error:
            done.set_exception(error)

    threading.Thread(target=work, name="mirror", daemon=True).start()
    return await asyncio.wrap_future(done)
