"""What a hospital concludes from the times of its payloads, when some of those times mislead."""

import asyncio
import random
from types import SimpleNamespace

import pytest

from splitledger.hospital.link import Crossing, Link
from splitledger.hospital.servers import SLOW_STEPS, SLOW_STRIPED_STEPS, Servers
from splitledger.protocol.stripes import Span, arrival_s

PAYLOAD_BYTES, LINK_BYTES_S = 16 << 20, 125e6


async def upload(
    link: Link, most_bytes_s: float = LINK_BYTES_S, share: float = 1.0, down: bool = True
) -> Crossing:
    """Has one payload arrive at this share of its pace, or at this rate if that is less.

    The gradient comes at the link's whole speed if `down`, and otherwise as the payload did.
    """
    link.enqueue(crossing := link.plan(8))
    await link.until_its_turn(crossing)
    bytes_s = min(share * crossing.up_pace.bytes_s or most_bytes_s, most_bytes_s)
    link.note_uploaded(crossing, PAYLOAD_BYTES / bytes_s)
    link.note_downloaded(crossing, PAYLOAD_BYTES / (LINK_BYTES_S if down else bytes_s))
    return crossing


async def warm_link() -> Link:
    link = Link(4, PAYLOAD_BYTES)
    for _ in range(40):
        await upload(link)
    return link


def test_a_late_reader_does_not_find_the_link_quicker() -> None:
    assert arrival_s([Span(250, 0.25, 1.0)] * 4, 4000) == pytest.approx(1.0)


def test_stripes_that_come_one_after_another_are_timed_together() -> None:
    assert arrival_s([Span(0, 0.0, 0.5), Span(0, 0.5, 1.0)], 4000) == 1.0


def test_one_probe_that_seems_to_keep_up_does_not_lead_to_a_bold_one() -> None:
    async def paces() -> list[int]:
        link = await warm_link()
        while not (await upload(link, 2 * LINK_BYTES_S)).up_pace.probe:
            pass
        return [(await upload(link)).up_pace.bytes_s for _ in range(8)]

    assert max(asyncio.run(paces())) < 1.1 * LINK_BYTES_S


def test_a_kernel_that_falls_short_of_every_pace_does_not_hide_the_links_speed() -> None:
    async def pace() -> int:
        link = Link(4, PAYLOAD_BYTES)
        for _ in range(4):  # on new connections
            await upload(link, LINK_BYTES_S / 7)
        return [await upload(link, share=0.96) for _ in range(24)][-1].up_pace.bytes_s

    assert asyncio.run(pace()) > 0.9 * LINK_BYTES_S


def test_a_step_that_asked_long_ago_leaves_at_the_present_pace() -> None:
    async def pace() -> int:
        link = Link(4, PAYLOAD_BYTES)
        await upload(link, LINK_BYTES_S / 5)
        early = link.plan(8)
        for _ in range(4):
            await upload(link)
        link.enqueue(early)
        await link.until_its_turn(early)
        return early.up_pace.bytes_s

    assert asyncio.run(pace()) > 0.9 * LINK_BYTES_S


@pytest.mark.parametrize(
    ("payloads", "took_s", "is_thin"), [(4, 0.6, False), (8, 0.6, True), (1, 3.0, True)]
)
def test_a_few_slow_uploads_do_not_make_a_link_thin(payloads, took_s, is_thin) -> None:
    async def cycle_s() -> float:
        link = await warm_link()
        for _ in range(payloads):
            await upload(link, PAYLOAD_BYTES / took_s)
        return link.plan().cycle_s

    assert (asyncio.run(cycle_s()) > 0.5) == is_thin


@pytest.mark.parametrize(("is_striped", "slow"), [(False, SLOW_STEPS), (True, SLOW_STRIPED_STEPS)])
def test_a_server_is_not_left_because_its_lanes_are_new(is_striped: bool, slow: int) -> None:
    async def steps_there() -> int:
        names = ["trunk-0", "trunk-1"]
        servers = Servers(SimpleNamespace(servers=names), random.Random(0))
        servers.heard(names, [])
        first, steps = servers.choose(), 0
        while not steps or servers.choose() == first:
            servers.vacate(first, (True, False), is_striped)
            steps += 1
        return steps

    assert asyncio.run(steps_there()) == slow


def test_warm_lanes_are_not_given_up_on_a_path_that_is_slow_for_two_seconds_at_a_time() -> None:
    async def chosen() -> set[str]:
        names, used = ["trunk-0", "trunk-1"], set()
        servers = Servers(SimpleNamespace(servers=names), random.Random(0))
        servers.heard(names, [])
        for step in range(400):
            used.add(server := servers.choose())
            servers.vacate(server, (False, step % 40 >= 20), is_striped=True)
        return used

    assert len(asyncio.run(chosen())) == 1


def test_a_link_whose_losses_limit_each_connection_gets_all_stripes_and_their_speed() -> None:
    each_bytes_s = 2.8e6  # as with CUBIC, 20 ms and 0.1% loss

    async def last() -> Crossing:
        link = Link(4, PAYLOAD_BYTES)
        for _ in range(4):
            link.note_ask(crossing := link.plan(8), 0.02)
            crossing = await upload(link, each_bytes_s * max(1, crossing.stripes), down=False)
        return crossing

    crossing = asyncio.run(last())
    assert crossing.stripes == 8 and crossing.up_pace.bytes_s > 7 * each_bytes_s


def test_steps_in_stripes_leave_a_failed_server_together() -> None:
    async def chosen() -> set[str]:
        names = [f"trunk-{number}" for number in range(16)]
        servers = Servers(SimpleNamespace(servers=names), random.Random(0))
        servers.heard(names, [])
        for _ in range(4):
            servers.vacate("trunk-0", (False, False), is_striped=True)
        servers.failed("trunk-0", "it hung up")
        return {servers.choose() for _ in range(4)}

    [server] = asyncio.run(chosen())
    assert server != "trunk-0"


@pytest.mark.parametrize(("stripes", "took_s", "asks"), [(8, 0.1, 4), (8, 0.5, 1), (0, 0.02, 1)])
def test_asks_overlap_on_lanes_unless_the_server_has_kept_one_waiting(stripes, took_s, asks):
    async def most_asks() -> int:
        link = await warm_link()
        for each_s in 0.02, took_s:
            link.note_ask(link.plan(stripes), each_s)
        return link.most_asks

    assert asyncio.run(most_asks()) == asks


def test_a_link_rests_from_probes_after_a_slow_payload_but_not_for_good() -> None:
    async def probes() -> list[bool]:
        link = await warm_link()
        while not (await upload(link, LINK_BYTES_S / 2)).up_pace.probe:
            pass
        return [(await upload(link)).up_pace.probe > 0 for _ in range(20)]

    assert asyncio.run(probes()).index(True) >= 16


def test_a_path_on_which_every_tenth_payload_is_slow_is_still_probed() -> None:
    """Without probes the pace could only sink, as no payload is quicker than its pace."""

    async def probes() -> int:
        link = await warm_link()
        rates = [LINK_BYTES_S / 2, *[LINK_BYTES_S] * 9] * 10
        return sum([(await upload(link, bytes_s)).up_pace.probe > 0 for bytes_s in rates])

    assert 4 <= asyncio.run(probes()) <= 12
