"""Makes the passes that go only forward, with which a hospital settles and scores its model."""

import functools
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from typing import TypeVar

from splitledger.config.job import Job
from splitledger.hospital.boundary import Boundary, Parcel
from splitledger.hospital.measuring import Measurement
from splitledger.hospital.opinions import Opinions
from splitledger.system.concurrency import every, now_s

T = TypeVar("T")
Statistics = Measurement | bytes | None  # that are measured for the purpose, or else are filed


@dataclass
class Inference:
    _boundary: Boundary
    opinions: Opinions

    async def features(
        self, purpose: str, version: int, activations: Parcel, statistics: Statistics, turn: int = 0
    ) -> bytes:
        """Returns the features, once they are confirmed. Every server is sent the same bytes."""
        if isinstance(statistics, Measurement):
            await statistics.confirmed()
        work = functools.partial(self.unconfirmed, version, activations, statistics)
        return await self.opinions.confirmed(purpose, work, turn, goes_forward=True)

    async def unconfirmed(
        self, version: int, activations: Parcel, statistics: Statistics, server: str
    ) -> bytes:
        infer = functools.partial(self._boundary.infer, server, version, activations)
        if isinstance(statistics, Measurement):
            return await statistics.using(server, infer)
        return await infer(statistics)


async def pass_each(
    batches: Sequence[int],
    make_pass: Callable[[int, int], Awaitable[T]],
    job: Job,
    has_the_link: bool,
) -> list[T]:
    """Returns what `make_pass` gives for each batch, in the order of the batches.

    A hospital that `has_the_link` to itself uses all its places in flight. It begins to do so only
    once a pass has been quick, because on a thin link the passes would time each other out.

    `make_pass` is given the batch and the number of its place. Whichever place is free takes the
    next batch. So if each place has a server of its own, a slow server gets few of the passes.
    """
    left, results = enumerate(batches), dict[int, T]()

    async def fill(place: int, until_quick: bool = False) -> None:
        for index, batch in left:
            began_s = now_s()
            results[index] = await make_pass(batch, place)
            if until_quick and (now_s() - began_s) * job.in_flight < job.usual_lease_s:
                return

    await fill(0, until_quick=has_the_link)
    await every(map(fill, range(job.in_flight)))
    return [results[index] for index in range(len(batches))]
