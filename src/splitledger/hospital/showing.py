"""Shows a job that a hospital is there while it gets ready, so that it is not retired as absent."""

import asyncio
import contextlib
import os
import signal
from collections.abc import Iterator
from pathlib import Path

from splitledger.concurrency import Waits, every
from splitledger.config.node import NodeConfig
from splitledger.config.timing import SHOWN_APART_S
from splitledger.errors import BadInputError
from splitledger.hospital.boundary import show_itself
from splitledger.hospital.egress import EgressFile
from splitledger.identity.credentials import Credentials
from splitledger.process import dying_with_us
from splitledger.protocol.ports import Egress, LinkError
from splitledger.transport.network import TlsNetwork


async def show_itself_to_all(config: NodeConfig, egress: Egress) -> None:
    async def ask(server: str) -> None:
        with contextlib.suppress(LinkError, TimeoutError):
            await show_itself(config.name, config.run, network, egress, server)

    own = Credentials(Path(config.credentials))
    with contextlib.closing(TlsNetwork(own, config.servers, proxy=config.proxy)) as network:
        await every(map(ask, network.servers))


@contextlib.contextmanager
def showing_itself(config: NodeConfig, secret: bytes, retire_after_s: float) -> Iterator[None]:
    """From a child process. Reading scans forks, and a fork would inherit a thread's locks.

    The child is killed at the end. The egress record bears that as it does any crash. A hospital
    whose last reading failed shows nothing, so that one which keeps failing is retired.
    """

    async def keep_showing() -> None:
        while True:
            await asyncio.sleep(min(SHOWN_APART_S, retire_after_s / 4))
            with (
                contextlib.suppress(OSError, BadInputError),
                contextlib.closing(EgressFile(config.egress_path, secret, Waits())) as egress,
            ):
                await show_itself_to_all(config, egress)

    has_failed = Path(config.credentials, "reading-failed")
    if has_failed.exists():
        yield
        has_failed.unlink(missing_ok=True)
        return
    die_with_us = dying_with_us()
    if not (child := os.fork()):
        try:
            die_with_us()
            asyncio.run(keep_showing())
        finally:
            os._exit(1)  # it must never return into its parent's work
    try:
        yield
    except Exception:
        with contextlib.suppress(OSError):
            has_failed.touch(0o600)
        raise
    finally:
        os.kill(child, signal.SIGKILL)
        os.waitpid(child, 0)
