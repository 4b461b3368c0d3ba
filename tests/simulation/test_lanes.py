"""What becomes of steps whose stripes find no room, find no connection, or are lost."""

import asyncio
import contextlib
from collections.abc import Iterator

import pytest
from msgspec.structs import replace

from splitledger.config.job import Job
from splitledger.config.timing import timing
from splitledger.hospital import link
from splitledger.protocol.messages import Grant, Stripe
from splitledger.protocol.ports import LinkError
from splitledger.trunk.passes import stripes
from tests.simulation import model
from tests.simulation.machines import Alliance
from tests.simulation.network import End, FakeNetwork
from tests.simulation.test_crowding import longest_gap_s
from tests.simulation.test_scheduling import training
from tests.simulation.test_slow_passes import outcomes


@contextlib.contextmanager
def in_stripes(patch: pytest.MonkeyPatch, passes: int = 64) -> Iterator[tuple[Alliance, list[int]]]:
    """Also yields how many stripes each grant has allowed."""
    patch.setattr(link, "STRIPE_WINDOW_BYTES", 1)
    patch.setattr(link, "LEAST_STRIPE_BYTES", 64)
    job = Job(studies=(320_000,), trunk_servers=3, lease_s=30.0, trunk_memory_mib=passes)
    with training(job) as alliance:
        tap, granted = alliance.wires.tap, list[int]()

        def watch(end: End, message: object, payload: bytes) -> None:
            granted.extend([message.stripes] if isinstance(message, Grant) else [])
            tap(end, message, payload)

        alliance.wires.tap = watch
        yield alliance, granted


@pytest.mark.parametrize(("passes", "count"), [(1, 0), (2, 0), (4, 8)])
def test_stripes_never_take_the_room_of_the_first_two_passes(monkeypatch, passes, count) -> None:
    """The oracle adds each stripe's memory to its pass's."""
    with in_stripes(monkeypatch, passes) as (alliance, granted):
        alliance.world.run(lambda: alliance.world.now_s > 6)
        assert max(granted) == granted[-1] == count
        assert outcomes(alliance).keys() == {"saved"}


def test_striped_steps_are_saved_if_no_gradient_comes_back(monkeypatch) -> None:
    backward = model.TrunkHashPass.backward
    monkeypatch.setattr(
        model.TrunkHashPass, "backward", lambda *given: (memoryview(b""), backward(*given)[1])
    )
    for party in model.HospitalHashes, model.TrunkHashes:
        monkeypatch.setattr(party, "cut", replace(model.CUT, has_gradient=False))
    with in_stripes(monkeypatch) as (alliance, granted):
        alliance.world.run(lambda: alliance.world.now_s > 6)
        assert granted.count(8) > 20 and outcomes(alliance).keys() == {"saved"}


def test_lanes_are_renewed_without_a_refusal(monkeypatch) -> None:
    monkeypatch.setattr(stripes, "LANE_S", 0.1)
    with in_stripes(monkeypatch) as (alliance, granted):
        alliance.world.run(lambda: alliance.world.now_s > 10)
        assert granted.count(8) > 40 and outcomes(alliance).keys() == {"saved"}


@pytest.mark.parametrize(("lanes", "count"), [(0, 0), (3, 2)])
def test_a_proxy_that_allows_few_connections_gets_fewer_stripes(monkeypatch, lanes, count) -> None:
    dial = FakeNetwork.dial

    def through_the_proxy(network: FakeNetwork, peer: str, purpose: str = ""):
        if purpose and int(purpose.split()[1]) >= lanes:
            raise LinkError("the proxy opens no tunnel")
        return dial(network, peer, purpose)

    monkeypatch.setattr(FakeNetwork, "dial", through_the_proxy)
    with in_stripes(monkeypatch) as (alliance, granted):
        alliance.world.run(lambda: alliance.world.now_s > 8)
        before = outcomes(alliance)
        alliance.world.run(lambda: alliance.world.now_s > 12)
        assert (outcomes(alliance) - before).keys() == {"saved"}
        assert max(granted) == 8 and granted[-1] == count


def test_so_does_one_at_which_the_lanes_leave_no_room_for_an_ask(monkeypatch) -> None:
    dial, listening = FakeNetwork.dial, list[str]()

    @contextlib.asynccontextmanager
    async def through_the_proxy(network: FakeNetwork, peer: str, purpose: str = ""):
        if network._process.name == "hospital-0" and not purpose and listening.count(peer) > 4:
            await asyncio.sleep(0.1)
            raise LinkError("the proxy opens no tunnel")
        listening.append(name := peer if purpose.startswith("download") else "")
        try:
            async with dial(network, peer, purpose) as channel:
                yield channel
        finally:
            listening.remove(name)

    monkeypatch.setattr(FakeNetwork, "dial", through_the_proxy)
    with in_stripes(monkeypatch) as (alliance, granted):
        assert longest_gap_s(alliance, "hospital-0", from_s=16, until_s=28) < 2
        assert max(granted) == 8 and granted[-1] == 4


def test_a_stripe_that_is_lost_without_a_word_does_not_cost_a_lease(monkeypatch) -> None:
    send, lost = End.send, list[Stripe]()

    async def losing_one(end: End, message, payload=b"") -> None:
        is_upload = isinstance(message, Stripe) and end.peer.startswith("trunk")
        if is_upload and not lost and end.process.world.now_s > 4:
            return lost.append(message)
        return await send(end, message, payload)

    monkeypatch.setattr(End, "send", losing_one)
    with in_stripes(monkeypatch) as (alliance, _):
        gap_s = longest_gap_s(alliance, "hospital-0", from_s=3, until_s=12)
        assert lost and 1 < gap_s < 2 * timing().silence_s + 1
        assert outcomes(alliance).total() - outcomes(alliance)["saved"] == 1
