"""The passes that measure the trunk's statistics, beside the bottoms that are run for them."""

import asyncio
from types import SimpleNamespace

import pytest

from splitledger.hospital.measuring import Measurement
from splitledger.protocol.ports import LinkError


class Site:
    """Stands for a hospital's model, workers and boundary. A digest is all the batches so far."""

    def __init__(self, fails_once_at: int | None = None) -> None:
        self.made, self.made_by_each_answer = list[int](), list[int]()
        self._fails_at = fails_once_at
        self.statistics_batches = 4
        self.measurement = Measurement(self, self, self, None, b"state", 1, [2, 3, 4, 5, 6])

    def begin(self, state: bytes, batch: int) -> SimpleNamespace:
        self.made.append(batch)
        return SimpleNamespace(activations=bytes([batch]))

    async def run(self, function, *args):
        return function(*args)

    async def measure(self, server, version, activations, so_far) -> bytes:
        await asyncio.sleep(0.001)
        if activations.data[0] == self._fails_at:
            self._fails_at = None
            raise LinkError("it has hung up")
        self.made_by_each_answer.append(len(self.made))
        return (so_far or b"") + activations.data

    def digest(self) -> bytes | None:
        return asyncio.run(self.measurement.using("trunk-0", lambda d: asyncio.sleep(0, d)))


def test_one_bottom_runs_ahead_of_the_pass_that_is_on_the_wire() -> None:
    site = Site()
    assert site.digest() == site.digest() == bytes([3, 4, 5, 6])
    assert site.made_by_each_answer == [2, 3, 4, 4]


@pytest.mark.parametrize("batch", [3, 5, 6])
def test_after_a_failure_each_batch_still_counts_once_and_in_its_order(batch: int) -> None:
    site = Site(fails_once_at=batch)
    with pytest.raises(LinkError):
        site.digest()
    assert site.digest() == bytes([3, 4, 5, 6])
