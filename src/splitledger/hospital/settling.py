"""Takes the batches that settle a hospital's model through the trunk: see `learning/settling.py`.

These passes go only forward, as those of held-out studies do. They have no lease and change
nothing, and any server gives the same features, so a pass that fails is simply made again.

A new settlement has each pass confirmed. One that is made again is confirmed as a whole, since
the log's digest of it nearly always spares the second server.
"""

from collections.abc import Callable
from dataclasses import dataclass

from splitledger.config.job import Job
from splitledger.hospital.boundary import Parcel
from splitledger.hospital.passes import Inference, Statistics, pass_each
from splitledger.hospital.traffic import sending_for
from splitledger.protocol.models import HospitalModel, Settling
from splitledger.protocol.ports import Workers

_PURPOSE = "settle its model"


@dataclass
class Settler:
    _job: Job
    _model: HospitalModel
    _workers: Workers
    _inference: Inference

    async def settle(
        self,
        state: bytes,
        version: int,
        batches: list[int],
        statistics: Statistics,
        *,
        has_the_link: bool = False,
        is_spread: bool = False,
        fits_offsets: bool = True,
    ) -> bytes:
        """Returns the settlement of `state` on this version of the trunk, with its `statistics`.

        If it `has_the_link` to itself, it makes several passes at once.
        `is_spread` shares the passes among the servers, which suits only a version that all hold.
        """
        run = self._workers.run
        settling = await run(self._model.begin_settling, state, batches, fits_offsets)

        async def features(batch: int, place: int) -> bytes:
            parcel, turn = await run(_parcel_of, settling, batch), place if is_spread else 0
            return await self._inference.features(_PURPOSE, version, parcel, statistics, turn)

        with sending_for("settling"):
            received = await pass_each(settling.batches, features, self._job, has_the_link)
        return await run(settling.finish, received)

    async def settle_again(
        self,
        state: bytes,
        version: int,
        batches: list[int],
        statistics: bytes | None,
        is_logged: Callable[[bytes], bool],
        has_the_link: bool,
    ) -> bytes:
        """Returns a snapshot's settlement as the log has it, or else as two servers give it."""
        run, begin = self._workers.run, self._model.begin_settling
        unused = [await run(begin, state, batches, True)]
        if not unused[0].batches:
            return await run(unused[0].finish, [])
        begun: dict[str, tuple[Settling, dict[int, bytes]]] = {}  # so a failure costs only one pass

        async def settle_at(server: str) -> bytes:
            if server not in begun:
                begun[server] = (
                    unused.pop() if unused else await run(begin, state, batches, True),
                    {},
                )
            settling, received = begun[server]

            async def features(batch: int, _: int) -> bytes:
                if batch not in received:
                    given = version, await run(_parcel_of, settling, batch), statistics, server
                    received[batch] = await self._inference.unconfirmed(*given)
                return received[batch]

            in_order = await pass_each(settling.batches, features, self._job, has_the_link)
            del begun[server]
            return await run(settling.finish, in_order)

        with sending_for("settling"):
            return await self._inference.opinions.confirmed(
                _PURPOSE, settle_at, is_logged=is_logged
            )


def _parcel_of(settling: Settling, batch: int) -> Parcel:
    return Parcel.of(settling.activations(batch))
