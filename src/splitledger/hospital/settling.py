"""Takes the batches that settle a hospital's model through the trunk: see `learning/settling.py`.

These passes go only forward, as those of held-out studies do. They have no lease and change
nothing, and any server gives the same features, so a pass that fails is simply made again.
"""

from dataclasses import dataclass

from splitledger.config.job import Job
from splitledger.hospital.boundary import Parcel
from splitledger.hospital.home import HomeServer
from splitledger.hospital.measuring import Measurement
from splitledger.hospital.passes import pass_each
from splitledger.hospital.traffic import sending_for
from splitledger.protocol.models import HospitalModel
from splitledger.protocol.ports import Workers


@dataclass
class Settler:
    _job: Job
    _model: HospitalModel
    _workers: Workers
    _home: HomeServer

    async def settle(
        self,
        state: bytes,
        version: int,
        batches: list[int],
        statistics: Measurement | bytes | None,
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

        def parcel_of(batch: int) -> Parcel:
            return Parcel.of(settling.activations(batch))

        async def features(batch: int, place: int) -> bytes:
            parcel, turn = await run(parcel_of, batch), place if is_spread else None
            return await self._home.infer(version, parcel, statistics, "settle its model", turn)

        with sending_for("settling"):
            received = await pass_each(settling.batches, features, self._job, has_the_link)
        return await run(settling.finish, received)
