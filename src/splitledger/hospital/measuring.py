"""Has the trunk's running statistics measured on this hospital's own studies.

A few of its trained batches go forward through one version of the trunk, as in a step. The server
keeps the statistics in its memory, and the hospital knows only their digest. So whatever uses them
must go to a server that has measured them itself, and has come to the digest that is confirmed.
"""

import asyncio
import collections
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import TypeVar

from splitledger.hospital.boundary import Boundary, Parcel, begin_pass
from splitledger.hospital.opinions import Opinions
from splitledger.hospital.traffic import sending_for
from splitledger.protocol.models import HospitalModel
from splitledger.protocol.ports import DeclinedError, Workers
from splitledger.system.concurrency import both

T = TypeVar("T")


@dataclass
class Measurement:
    """Of one state of the bottom with one version of the trunk. With no batches it names none."""

    _model: HospitalModel
    _workers: Workers
    _boundary: Boundary
    _opinions: Opinions
    _state: bytes
    _version: int
    _batches: list[int]

    def __post_init__(self) -> None:
        self._batches = self._batches[-self._model.statistics_batches :]
        self._so_far: dict[str, list[bytes]] = {}  # by server, the digest after each batch
        # Several passes may wait for the statistics at once.
        self._measuring = collections.defaultdict[str, asyncio.Lock](asyncio.Lock)  # by server
        self._confirming = asyncio.Lock()
        self._confirmed: bytes | None = None

    async def confirmed(self, is_logged: Callable[[bytes], bool] | None = None) -> bytes | None:
        """Returns their digest. The first call has them measured until that is confirmed."""

        async def measure_at(server: str) -> bytes:
            if len(self._so_far.get(server, ())) == len(self._batches):  # it is asked again
                del self._so_far[server]
            return await self.using(server, lambda named: asyncio.sleep(0, named or b""))

        async with self._confirming:
            if self._batches and not self._confirmed:
                self._confirmed = await self._opinions.confirmed(
                    "measure its running statistics",
                    measure_at,
                    is_logged=is_logged,
                    goes_forward=True,
                )
        return self._confirmed

    async def using(self, server: str, use: Callable[[bytes | None], Awaitable[T]]) -> T:
        """Calls `use` with their digest. After a `LinkError` it can go on from where it was."""
        digests = self._so_far.setdefault(server, [])
        try:
            async with self._measuring[server]:
                with sending_for("settling"):
                    await self._measure_the_rest(server, digests)
            if self._confirmed and digests[-1] != self._confirmed:
                raise DeclinedError("miscomputed")
            return await use(digests[-1] if digests else None)
        except DeclinedError as declined:
            # The server has restarted, or has erred. Another pass may have begun again already.
            are_lost = declined.reason in ("not-found", "miscomputed", "non-finite")
            if are_lost and self._so_far.get(server) is digests:
                del self._so_far[server]
            raise

    async def _measure_the_rest(self, server: str, digests: list[bytes]) -> None:
        """A pass needs the digest of the one before, but its bottom can run meanwhile."""

        async def measure(activations: Parcel) -> None:
            so_far = digests[-1] if digests else None
            digests.append(await self._boundary.measure(server, self._version, activations, so_far))

        if left := self._batches[len(digests) :]:
            activations = await self._workers.run(self._activations, left[0])
            for batch in left[1:]:
                making = self._workers.run(self._activations, batch)
                _, activations = await both(measure(activations), making)
            await measure(activations)

    def _activations(self, batch: int) -> Parcel:
        return begin_pass(self._model, self._state, batch)[1]


Measuring = Callable[[bytes, int, list[int]], Measurement]  # given a state, a version and batches
