"""A hospital fills its link, crowds no step out of its lease, and leaves a slow path."""

import asyncio
import collections
from dataclasses import dataclass, field

import pytest
from msgspec.structs import replace

from splitledger.config.job import Job
from splitledger.protocol.messages import Ask
from tests.simulation.machines import Alliance
from tests.simulation.network import End
from tests.simulation.test_slow_passes import finishes, outcomes, running

JOB = Job(studies=(32 * 2000,), trunk_servers=4, lease_s=10.0)
_TICKS = 20  # in which a payload crosses a link that it has to itself


@dataclass
class Link:
    """The payloads of one direction share it equally."""

    alone_s: dict[str, float] = field(default_factory=lambda: {"up": 0.15, "down": 0.15})
    slow_server: str = ""  # to which the path has half the speed
    at_once: collections.Counter[str] = field(default_factory=collections.Counter)
    last_server: str = ""
    overlaps: collections.Counter[str] = field(default_factory=collections.Counter)

    async def cross(self, direction: str, server: str) -> None:
        self.overlaps[direction] += self.at_once[direction]
        self.at_once[direction] += 1
        self.last_server, left = server, float(_TICKS)
        try:
            while left > 0:
                await asyncio.sleep(self.alone_s[direction] / _TICKS)
                left -= 1 / max(self.at_once[direction], 2 if server == self.slow_server else 1)
        finally:
            self.at_once[direction] -= 1


@pytest.fixture
def link(monkeypatch: pytest.MonkeyPatch) -> Link:
    link, receive_payload = Link(), End.receive_payload

    async def over_the_link(end: End, size: int | None = None, into=None) -> memoryview:
        at_server = end.peer.startswith("hospital")
        if at_server and isinstance(end.opening, Ask) and not end.payload_bytes_received:
            await link.cross("up", end.other.peer)
        elif end.other.peer.startswith("hospital") and end.payload_bytes_received:
            await link.cross("down", end.peer)
        return await receive_payload(end, size, into)

    monkeypatch.setattr(End, "receive_payload", over_the_link)
    spawn = Alliance.spawn  # whose clocks would be up to a quarter off
    monkeypatch.setattr(Alliance, "spawn", lambda self, name, host="", _=1: spawn(self, name, host))
    return link


def steps_per_s(alliance: Alliance, for_s: float) -> float:
    saved = outcomes(alliance)["saved"]
    assert not finishes(alliance, for_s) and not alliance.world.failure
    return (outcomes(alliance)["saved"] - saved) / for_s


@pytest.mark.parametrize(
    ("up_s", "down_s", "lease_s"),
    [(0.15, 0.15, 10), (1.4, 1.4, 10), (22, 22, None), (0.5, 3, 10), (3, 0.5, 10)],
    ids=["fast", "thin", "very-thin", "thin-downlink", "thin-uplink"],
)
def test_a_link_is_kept_full_and_no_step_is_refused(
    link: Link, up_s: float, down_s: float, lease_s: float | None
) -> None:
    link.alone_s, step_s = {"up": up_s, "down": down_s}, max(up_s, down_s)
    with running(replace(JOB, lease_s=lease_s)) as alliance:
        steps_per_s(alliance, 3 + 4 * step_s)
        assert steps_per_s(alliance, 30 * step_s) * step_s >= 0.85
        assert outcomes(alliance).keys() == {"saved"}


def test_a_hospital_on_a_thin_link_says_that_it_waits_only_once_a_step_is_late(link: Link) -> None:
    link.alone_s = {"up": 14, "down": 14}
    with running(replace(JOB, lease_s=None)) as alliance:
        [hospital] = alliance.hospitals
        steps_per_s(alliance, 60)
        for _ in range(60):
            steps_per_s(alliance, 1)
            assert not hospital.says()
        link.alone_s = {"up": 100, "down": 100}
        said = []  # in each second, until the step that was under way is saved, after 45 to 56 s
        while len(said) < 50 and not steps_per_s(alliance, 1):
            said.append(hospital.says())
        assert len(said) > 40 and all("a step to be saved" in words for words in said[35:])


def test_downloads_take_turns_on_a_thin_link(link: Link) -> None:
    """On a real link, those that overlap lose packets, and their servers then seem silent."""
    link.alone_s = {"up": 4.5, "down": 5.0}
    with running(replace(JOB, lease_s=None)) as alliance:
        assert steps_per_s(alliance, 200) * 5.0 >= 0.85
    assert not link.overlaps["down"]


def test_a_server_whose_path_falls_to_half_speed_is_left(link: Link) -> None:
    with running(JOB) as alliance:
        steps_per_s(alliance, 5)
        before = steps_per_s(alliance, 10)
        link.slow_server = link.last_server
        steps_per_s(alliance, 10)
        assert steps_per_s(alliance, 10) >= 0.95 * before
        assert link.last_server != link.slow_server


def test_a_link_that_becomes_faster_is_filled_again(link: Link) -> None:
    link.alone_s = {"up": 1.4, "down": 1.4}
    with running(JOB) as alliance:
        steps_per_s(alliance, 30)
        link.alone_s = {"up": 0.15, "down": 0.15}
        steps_per_s(alliance, 10)
        assert steps_per_s(alliance, 10) * 0.15 >= 0.85
