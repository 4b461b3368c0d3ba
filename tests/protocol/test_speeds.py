"""A sender finds its path's speed, and keeps it whatever else its acknowledgements show."""

import random

import pytest

from splitledger.protocol.pieces import BLOCK_BYTES
from splitledger.protocol.speeds import LEAST_CATCH_UP_S, Look, Speed

LINK_BYTES_S = 125e6


class Path:
    """A link with a queue, to which the sender offers what its pace and `most_bytes_s` allow."""

    def __init__(self, queue_s: float = 0.02, lost_share: float = 0.0, noise: float = 0.0) -> None:
        self.bytes_s, self.most_bytes_s = LINK_BYTES_S, 2 * LINK_BYTES_S
        self.late_share = self.jitter_s = self.swing_s = 0.0  # as on a host that stalls the sender
        self.knows_of_lateness = True
        self.piece_bytes, self._allowed = 0, 0.0  # if given, the sender sends whole pieces
        self._most_s, self._lost_share, self._noise = queue_s, lost_share, noise
        self.speed, self._chance = Speed(), random.Random(0)
        self._at_s = self._queued = self._late = 0.0

    def run(self, for_s: float) -> tuple[float, float]:
        """Returns the shares of the link that were used and dropped."""
        until_s, carried, dropped = self._at_s + for_s, 0.0, 0.0
        while self._at_s < until_s:
            self._at_s += (span_s := self.speed.look_s)
            late_s = self.late_share * span_s
            self._allowed += min(self.speed.pace_bytes_s, self.most_bytes_s) * (span_s - late_s)
            left = self._allowed % self.piece_bytes if self.piece_bytes else 0.0
            self._queued, self._allowed = self._queued + self._allowed - left, left
            self._queued -= (sent := min(self._queued, self.bytes_s * span_s))
            self._queued -= (over := max(0.0, self._queued - self._most_s * self.bytes_s))
            carried, dropped, late = carried + sent, dropped + over, self._late
            self._late = sent * self._noise * self._chance.random()  # acknowledged at the next look
            queue_s = self._queued / self.bytes_s + 0.02 * self._noise * self._chance.random()
            lost = over + sent * self._lost_share
            look = Look(int(sent + late - self._late), int(lost), queue_s + self.jitter_s, 0.02)
            look = look._replace(late_s=late_s * self.knows_of_lateness, jitter_s=self.swing_s)
            self.speed.note(self._at_s, look)
        return carried / (self.bytes_s * for_s), dropped / carried


@pytest.mark.parametrize(
    "how", [{}, {"queue_s": 0.002}, {"lost_share": 0.001}, {"lost_share": 0.02}, {"noise": 0.7}]
)
def test_a_path_is_kept_full_and_seldom_overrun(how: dict) -> None:
    path = Path(**how)
    path.run(5)
    used, dropped = path.run(120)
    assert used > 0.93 and dropped < 0.02


@pytest.mark.parametrize("times", [0.1, 10])
def test_a_path_whose_speed_changes_is_followed(times: float) -> None:
    path = Path()
    path.most_bytes_s = 20 * LINK_BYTES_S
    path.run(5)
    path.bytes_s *= times
    path.run(5)
    used, dropped = path.run(10)
    assert used > 0.93 and dropped < 0.02


@pytest.mark.parametrize("thin_mbit_s", [0.3, 0.8, 1.3, 2.0])
def test_a_path_that_was_very_thin_is_used_again_once_it_has_recovered(thin_mbit_s: float) -> None:
    """Its pieces then arrive within one look each, and further apart than the looks are."""
    path = Path(queue_s=1.0)
    path.piece_bytes, path.speed.payload_bytes = BLOCK_BYTES, 2 << 20
    path.bytes_s, path.most_bytes_s = thin_mbit_s * 1e6 / 8, LINK_BYTES_S / 10
    path.run(120)
    assert path.speed.pace_bytes_s < 2.1 * path.bytes_s
    path.bytes_s = LINK_BYTES_S / 20
    path.run(30)
    assert path.run(60)[0] > 0.9


def test_a_busy_processor_or_small_windows_do_not_lower_the_pace() -> None:
    path = Path(noise=0.7)
    path.run(5)
    path.most_bytes_s = LINK_BYTES_S / 10
    path.run(60)
    path.most_bytes_s = 2 * LINK_BYTES_S
    assert path.run(0.2)[0] > 0.9


def test_a_sender_that_wakes_late_beside_jitter_keeps_its_speed() -> None:
    path = Path()
    path.run(5)
    path.late_share, path.jitter_s = 0.5, 0.01
    path.run(60)
    assert path.speed.bytes_s > 0.9 * LINK_BYTES_S and path.speed.catch_up_s > 0.01


def test_a_rate_that_falls_along_with_the_pace_does_not_drag_it_down() -> None:
    path = Path()
    path.run(5)
    path.late_share, path.jitter_s, path.knows_of_lateness = 0.3, 0.01, False
    assert path.run(120)[0] > 0.6


@pytest.mark.parametrize("knows", ["the jitter", "a likely speed"])
def test_jitter_beside_small_windows_is_not_taken_for_the_paths_speed(knows: str) -> None:
    path = Path()
    path.most_bytes_s, path.jitter_s = LINK_BYTES_S / 10, 0.01
    if knows == "the jitter":
        path.swing_s = 0.005
    else:
        path.speed = Speed(LINK_BYTES_S)
    path.run(0.5)
    path.most_bytes_s = 2 * LINK_BYTES_S
    assert path.run(0.2)[0] > 0.9


def test_no_sender_catches_up_into_a_short_queue() -> None:
    path = Path(queue_s=0.002)
    path.late_share = 0.2
    for _ in range(100):
        path.run(0.1)
        assert path.speed.catch_up_s == LEAST_CATCH_UP_S


@pytest.mark.parametrize(("queue_s", "is_left_to_tcp"), [(0.02, True), (5.0, False)])
def test_a_thin_path_is_left_to_tcp_unless_its_queue_grows_long(queue_s, is_left_to_tcp) -> None:
    path = Path(queue_s, lost_share=0.01)
    path.bytes_s, path.most_bytes_s = LINK_BYTES_S / 40, 1.03 * LINK_BYTES_S / 40
    path.speed.payload_bytes = 16 << 20
    assert path.run(120)[0] > 0.95
    assert (path.speed.full_s < 0) == is_left_to_tcp


def test_probes_through_jitter_are_seldom() -> None:
    path = Path(queue_s=0.05)
    path.run(5)
    path.most_bytes_s, path.jitter_s, path.swing_s = 0.9 * LINK_BYTES_S, 0.007, 0.004
    paces = [path.run(0.05) and path.speed.pace_bytes_s for _ in range(600)]
    assert 0 < sum(pace > 1.3 * LINK_BYTES_S for pace in paces) < 120
