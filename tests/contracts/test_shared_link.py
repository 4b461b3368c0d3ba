"""A server's link is blamed for a queue only if it is the link that is full."""

import math
from unittest import mock

import pytest

from splitledger.protocol.speeds import Look
from splitledger.transport import link

THIN_BYTES_S, FASTER_BYTES_S, LOOK_S = 2.5e6 / 8, 8e6 / 8, 0.05


@pytest.mark.xfail(strict=True, reason="journal/bugs/slow-sites-make-a-server-pace-a-quick-one.md")
def test_two_thin_paths_with_queues_of_their_own_say_nothing_of_the_link() -> None:
    own = link.Link()
    own.path_to("hospital-0").speed.bytes_s = FASTER_BYTES_S
    own._busy = {own.path_to("hospital-1"), own.path_to("hospital-2")}
    look = Look(int(THIN_BYTES_S * LOOK_S), 0, queue_s=0.2, round_trip_s=0.02, is_busy=True)
    with (
        mock.patch.object(link.Path, "look", return_value=look),
        mock.patch.multiple(link, asyncio=mock.Mock(), time=(clock := mock.Mock())),
    ):
        for number in range(100):
            clock.monotonic.return_value = number * LOOK_S
            own._look()
        assert own.bytes_s == math.inf
