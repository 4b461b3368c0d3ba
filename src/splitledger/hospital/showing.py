"""Shows a job that a hospital is there while it gets ready, so that it is not retired as absent."""

import asyncio
import contextlib
import os
import shutil
import signal
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec

from splitledger.concurrency import Waits, every
from splitledger.config.node import NodeConfig
from splitledger.config.timing import SHOWN_APART_S
from splitledger.errors import BadInputError
from splitledger.hospital.boundary import show_itself
from splitledger.hospital.egress import EgressFile
from splitledger.identity.credentials import Credentials
from splitledger.process import dying_with_us
from splitledger.protocol.ports import Egress, LinkError
from splitledger.storage.files import write_durably
from splitledger.transport.network import TlsNetwork

MOST_UNFINISHED = 3
_FULL_BYTES = 1 << 20


class Readings:
    """Notes how long the hospital has read its scans, in the starts since one last got ready.

    A hospital that fails or is killed in every reading must be retired in the end. So after a few,
    it shows itself only in a reading that has lasted twice as long as any of those.
    """

    def __init__(self, config: NodeConfig) -> None:
        self._note, self._began_s = self._note_of(config), time.monotonic()
        self._earlier_s: list[float] = []
        with contextlib.suppress(OSError, msgspec.DecodeError):
            self._earlier_s = msgspec.json.decode(self._note.read_bytes(), type=list[float])

    def may_show(self) -> bool:
        """It counts this reading as unfinished beforehand, since a kill leaves no time for that."""
        earlier_s, took_s = self._earlier_s, time.monotonic() - self._began_s
        if len(earlier_s) >= MOST_UNFINISHED and took_s <= 2 * max(earlier_s):
            return False
        with contextlib.suppress(OSError):
            longest_s = sorted([*earlier_s, took_s])[-MOST_UNFINISHED:]
            write_durably(self._note, msgspec.json.encode(longest_s))
        return True

    @classmethod
    def forget(cls, config: NodeConfig) -> None:
        with contextlib.suppress(OSError):
            cls._note_of(config).unlink()

    @staticmethod
    def _note_of(config: NodeConfig) -> Path:
        return Path(config.credentials, "unfinished-readings")


async def show_itself_to_all(config: NodeConfig, egress: Egress) -> None:
    async def ask(server: str) -> None:
        with contextlib.suppress(LinkError, TimeoutError):
            await show_itself(config.name, config.run, network, egress, server)

    own = Credentials(Path(config.credentials))
    with contextlib.closing(TlsNetwork(own, config.servers, proxy=config.proxy)) as network:
        await every(map(ask, network.servers))


async def show_itself_if_full(config: NodeConfig, secret: bytes) -> None:
    """Without room to open its records it asks for no news, but it only waits for that room."""
    with contextlib.suppress(OSError, BadInputError):
        if shutil.disk_usage(config.state).free < _FULL_BYTES:
            with contextlib.closing(EgressFile(config.egress_path, secret, Waits())) as egress:
                await show_itself_to_all(config, egress)


@contextlib.contextmanager
def showing_itself(config: NodeConfig, secret: bytes, retire_after_s: float) -> Iterator[None]:
    """From a child process. Reading scans forks, and a fork would inherit a thread's locks.

    The child is killed at the end. The egress record bears that as it does any crash.
    """

    async def keep_showing() -> None:
        readings = Readings(config)
        while True:
            await asyncio.sleep(min(SHOWN_APART_S, retire_after_s / 4))
            if not readings.may_show():
                continue
            with (
                contextlib.suppress(OSError, BadInputError),
                contextlib.closing(EgressFile(config.egress_path, secret, Waits())) as egress,
            ):
                await show_itself_to_all(config, egress)

    die_with_us = dying_with_us()
    if not (child := os.fork()):
        try:
            die_with_us()
            asyncio.run(keep_showing())
        finally:
            os._exit(1)  # it must never return into its parent's work
    try:
        yield
    finally:
        os.kill(child, signal.SIGKILL)
        os.waitpid(child, 0)
